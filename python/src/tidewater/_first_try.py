"""When a job first tried to send a keyed book.

A node that is down cannot note that, and would take the job's next run for the newest request. So
the time stays in the user's state folder until a node has answered.
"""

from __future__ import annotations

import hashlib
import json
import os
import time
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from ._errors import InvalidError, RefusedError
from ._saving import save


@contextmanager
def first_try(node: str, path: str, key: str) -> Iterator[float]:
    """Gives the seconds since an earlier run tried this key, or 0."""
    try:
        state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
        name = hashlib.sha256(json.dumps([node, path, key]).encode()).hexdigest()
        note = state / "tidewater" / name
        if not note.exists():
            save(note, repr(time.time()).encode(), private=True)
        age = max(time.time() - float(note.read_text()), 0)
    except (OSError, RuntimeError, ValueError) as cause:
        warnings.warn(
            f"this try cannot be noted ({cause}), so if it fails, a later run could undo a "
            "correction; set XDG_STATE_HOME to a folder that this user can write",
            stacklevel=2,
        )
        note, age = None, 0
    is_heard = False
    try:
        yield age
        is_heard = True
    except (InvalidError, RefusedError) as refusal:
        is_heard = getattr(refusal, "code", "") not in ("unauthorized", "forbidden")
        raise
    finally:
        if note and is_heard:
            with suppress(OSError):
                note.unlink()
