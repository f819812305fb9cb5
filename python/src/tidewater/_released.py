"""Stands in for the verdict that a node of release 6 does not give.

A job's host may have this package for weeks before the consortium switches to its release.
"""

from typing import Any

from ._errors import RefusedError
from ._http import Line


def verdict_of_release_6(
    line: Line, session: str, saved: dict[str, Any], until: str, timeout: float | None
) -> dict[str, Any]:
    """`session` is the session's path. Whatever is unclear is left to the answer to a repeat."""
    unknown = {"verdict": "unknown", "next": "resend"}
    try:
        if until == "result":
            line.poll(f"{session}?until=delivered&", lambda said: "delivered" in said, timeout)
        own = line.poll(
            f"{session}/submissions/{saved['version']}?",
            lambda own: own["id"] != saved["id"] or own["state"] != "dealing",
            timeout,
        )
        if until == "result" and own["receipt"]:
            book = line.insist(lambda line, _: line.ask("GET", f"{session}/book"), timeout)
            own = book["counted"]
    except RefusedError as refusal:
        if refusal.code == "not-found" or until == "result":
            return unknown
        raise
    if not own or own["id"] != saved["id"] or own["state"] not in ("accepted", "late"):
        return unknown
    verdict: dict[str, Any] = {"verdict": "pending", "reason": "result", "refusal": None}
    if own["state"] == "late":
        refusal_of_late = {"message": "the book missed the cut-off, or its night ended first"}
        verdict = {"verdict": "not-counted", "reason": "late", "refusal": refusal_of_late}
    return verdict | {"next": "stop", "submission": own}
