"""What the API answers. Nothing else is a success, as a proxy may have given it."""

import json
import re
from contextlib import suppress

from ._errors import TidewaterError

_SESSION, _RESULT = "/v1/sessions/[^/]+", "/v1/results/[^/]+"

NOTHING = (
    "DELETE .*|POST /v1/records.*|POST /v1/series/.*/review"
    f"|POST {_SESSION}/(cutoff|extend|cancel|abandon|forget)"
)
"""The requests that get 204. All others get 200."""

FILES = {
    "GET /v1/records/[^/]+": "application/octet-stream",
    rf"GET {_RESULT}/(tables/[^/]+|report\.csv)": "text/csv",
    rf"GET {_RESULT}/report\.xlsx": "application/vnd.openxmlformats",
    f"GET {_RESULT}/(columns|evidence|report)": "application/json",
}
"""The media types of the answers that are no JSON, or too large to parse twice."""

LISTS = "GET /v1/(decisions|schedules|kept|results|records|tokens|audit)"

FIELDS = {
    "GET /v1/status": {"readiness"},
    "POST /v1/(preview|sessions|schedule/preview)": {"explanation"},
    "(GET|PUT) /v1/schedule": {"timetable"},
    "GET /v1/series/[^/]+|POST /v1/series/[^/]+/publications": {"agreed"},
    "GET /v1/series/[^/]+/publications/[^/]+": {"differences"},
    "GET /v1/tonight/[^/]+": {"name"},
    "POST /v1/tokens": {"grant"},
    f"GET {_SESSION}": {"running", "delivered"},
    f"POST {_SESSION}/terms": {"rivals"},
    f"POST {_SESSION}/check": {"totals"},
    f"POST {_SESSION}/submissions": {"book"},
    f"GET {_SESSION}/submissions/[^/]+": {"version"},
    f"GET {_SESSION}/book": {"note"},
    f"GET {_SESSION}/book/order": {"revision"},
    f"GET {_SESSION}/proof": {"posting"},
    f"GET {_RESULT}": {"tables"},
    f"GET {_RESULT}/certificate": {"signatures"},
}
"""An object that answers such a request has one of these."""


def check(request: str, status: int, kind: str, content: bytes) -> None:
    """Raises unless this is the answer to `request`, which is a method and a path."""
    if not _is_described(request.partition("?")[0], status, kind, content):
        raise TidewaterError(
            f"the answer is not a Tidewater node's: it is HTTP {status}, with {kind or 'no type'}; "
            "check any proxy in front of the node"
        )


def _is_described(request: str, status: int, kind: str, content: bytes) -> bool:
    if re.fullmatch(NOTHING, request):
        return status == 204
    if status != 200:
        return False
    for pattern, media_type in FILES.items():
        if re.fullmatch(pattern, request):
            return kind.startswith(media_type) and bool(content)
    with suppress(ValueError):
        answer = json.loads(content)
        if answer is None:
            return request == "GET /v1/schedule"
        if re.fullmatch(LISTS, request):
            return isinstance(answer, list)
        wanted = (fields for pattern, fields in FIELDS.items() if re.fullmatch(pattern, request))
        return isinstance(answer, dict) and all(fields & answer.keys() for fields in wanted)
    return False
