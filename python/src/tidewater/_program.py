"""Running the program `tidewater`: the wheel's own, or else the one on `PATH`."""

from __future__ import annotations

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from ._errors import (
    InvalidError,
    NotYetError,
    RefusedError,
    TakenError,
    TidewaterError,
    UnavailableError,
    UnsoundError,
)

_ERRORS: dict[str, type[Exception]] = {
    "invalid": InvalidError,
    "unavailable": UnavailableError,
    "not-yet": NotYetError,
    "timeout": TimeoutError,
    "unsound": UnsoundError,
}


def path() -> str:
    """The wheel's newest release, which hands a folder of the one before to that."""
    held = Path(__file__).parent.glob("lib/*/tidewater")
    return str(max(held, key=lambda it: int(it.parent.name), default="tidewater"))


def options(**named: Any) -> list[str]:
    """Keywords as options. A list repeats its option, and `None` or `False` leaves it out."""
    return [
        f"--{name.replace('_', '-')}" + ("" if value is True else f"={_word(value)}")
        for name, given in named.items()
        for value in (given if isinstance(given, list) else [given])
        if value is not None and value is not False
    ]


def _word(value: Any) -> str:
    return str(os.fspath(value) if isinstance(value, os.PathLike) else value)


def run(*arguments: str, sent: Any = None, proxy: str | None = None) -> dict[str, Any]:
    """A command's answer.

    Other users can read the arguments. So a book goes in `sent`, and the proxy, whose address may
    hold a password, goes in the environment. The command ends if this process does.
    """
    own = {"TIDEWATER_CALLER": str(os.getpid())} | (
        {} if proxy is None else {"TIDEWATER_PROXY": proxy}
    )
    try:
        done = subprocess.run(
            [path(), "--json", *arguments],
            input=json.dumps(sent).encode(),
            capture_output=True,
            env=os.environ | own,
        )
    except FileNotFoundError:
        cause = "this needs the outsiders' wheel, or the program `tidewater` on PATH"
        raise TidewaterError(cause) from None
    if done.returncode == 0:
        return dict(json.loads(done.stdout))
    said = done.stderr.decode(errors="replace").strip()
    try:
        failure = json.loads(said.rpartition("\n")[2])
    except ValueError:
        # Faulty arguments are refused in plain text.
        kind = InvalidError if done.returncode == 2 else TidewaterError
        raise kind(said or f"`tidewater` ended with {done.returncode}") from None
    error, message = failure["error"], failure["message"]
    if error == "taken":
        raise TakenError(message, failure["revision"])
    if error in ("refused", "outdated"):
        raise RefusedError(error, message)
    raise _ERRORS.get(error, TidewaterError)(message)
