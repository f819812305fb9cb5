"""When a job first tried to send a keyed book.

A node that is down cannot note that, and one that loses its disk forgets it. Either would take the
job's next run for the newest request. So the time stays in the user's state folder until the book's
fate is known. A book whose note cannot be kept or trusted is not sent.
"""

from __future__ import annotations

import hashlib
import json
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from ._errors import InvalidError, RefusedError
from ._saving import save

# How far two readings of the time of one boot may differ.
_SLACK_S = 2


def _note(node: str, path: str, key: str) -> Path:
    state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    return state / "tidewater" / hashlib.sha256(json.dumps([node, path, key]).encode()).hexdigest()


def forget(node: str, path: str, key: str) -> None:
    """The book's fate is known. A note that stays only repeats what the node knows."""
    with suppress(OSError, RuntimeError):
        _note(node, path, key).unlink()


@contextmanager
def first_try(node: str, path: str, key: str) -> Iterator[float]:
    """Gives the seconds since an earlier run tried this key, or 0. A refusal ends the note."""
    try:
        note = _note(node, path, key)
        now = time.time()
        boot = now - time.monotonic()
        # Another run removes the note once it has its answer, so it is not read back.
        try:
            first, first_boot = map(float, note.read_text().split())
        except FileNotFoundError:
            first, first_boot = now, boot
            save(note, f"{now} {boot}".encode(), private=True)
    except (OSError, RuntimeError, ValueError) as cause:
        raise InvalidError(
            f"nothing was sent, as this try cannot be noted ({cause}), and a later run could undo "
            "a correction; set XDG_STATE_HOME to a folder that this user can write"
        ) from cause
    # It must be the same boot by the same clock, or a later one.
    if abs(boot - first_boot) > _SLACK_S and boot < first:
        raise RefusedError(
            "conflict",
            "nothing was sent, as the clock was set since this key's first try, so it could undo "
            "a correction; if this is the final book, submit it without a key",
        )
    try:
        yield max(now - first, 0)
    except (InvalidError, RefusedError) as refusal:
        if getattr(refusal, "code", "") not in ("unauthorized", "forbidden"):
            forget(node, path, key)
        raise
