"""Which night a run of the daily job is for, and the folder for its files.

The files and their rules are those of the command's, which `crates/commands/src/daily` explains.
"""

import fcntl
import hashlib
import json
import os
import re
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from ._errors import InvalidError, RefusedError
from ._files import File
from ._saving import replace_result, save

HALF_DAY_S = 12 * 3600
SOON_S = (HALF_DAY_S, 4 * 3600)
UNFINISHED_S = (20 * 3600, HALF_DAY_S)


@contextmanager
def _lock(folder: Path) -> Iterator[None]:
    """Makes a folder if need be, and keeps other runs out of it."""
    folder.mkdir(0o700, parents=True, exist_ok=True)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        # Some network file systems lock no folders. A job there must still file its book.
        with suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


class OutFolder:
    """A folder that holds one night's files, which a run takes from any other night."""

    def __init__(self, path: Path, night: str, files: Sequence[File]) -> None:
        self.path, self.night, self.books = path, night, [file.name for file in files]
        with _lock(path):
            self._take()

    def write(self, step: Callable[[], object]) -> None:
        """Saves files of this night, unless a later night's job has taken the folder since."""
        with _lock(self.path):
            own, other = ((_date(name), name) for name in (self.night, self._holder()))
            if not own[0] or other <= own:
                self._take()
                step()

    def is_held(self) -> bool:
        return self._holder() == self.night

    def _holder(self) -> str:
        with suppress(OSError, ValueError):
            return (self.path / ".session").read_text()
        return ""

    def _take(self) -> None:
        replace_result(self.path, self.night, [], self.books)
        if not self.is_held():
            save(self.path / ".session", self.night.encode(), private=True)


def _date(name: str) -> str:
    found = re.search(r"\d{4}-\d\d-\d\d(?!\d)", name)
    return found[0] if found else ""


class Diary:
    """Keeps a retry or a correction that comes after midnight out of the next night."""

    def __init__(self, folder: Path, prefix: str, revision: int, files: Sequence[File]) -> None:
        self.folder, self.prefix, self.revision = folder, prefix, revision
        each = b"".join(hashlib.sha256(file.content).digest() for file in files)
        self.book = hashlib.sha256(each).hexdigest() if files else None

    def night(self, ask: Callable[[int], dict[str, Any]]) -> str:
        """The run's night. `ask` gives the node's word on a job which began so long ago."""
        now_s = int(time.time())
        with self._entries() as entries:
            book, since_s = entries["searching"] or (None, now_s)
            ago_s = now_s - since_s if book == self.book else 0
            ago_s = ago_s if 0 <= ago_s < HALF_DAY_S else 0
            entries["searching"] = [self.book, now_s - ago_s] if self.book else None
        try:
            today = ask(ago_s)
        except (RefusedError, InvalidError) as refusal:
            with self._entries() as entries:
                entries["searching"], job = None, entries["last"]
            # Today has no night that the book could be meant for.
            is_own = job and job["book"] == self.book and not job["has_ended"]
            if is_own and isinstance(refusal, RefusedError):
                return str(job["night"])
            raise
        with self._entries() as entries:
            entries["searching"] = None
            return self._choose(entries, today) if self.book else str(today["name"])

    @contextmanager
    def running(self, night: str) -> Iterator[None]:
        """Takes note of how a run for this night ends."""
        try:
            yield
        except (RefusedError, InvalidError):
            self._end(night)
            raise
        self._end(night)

    def _end(self, night: str) -> None:
        # A note that is not made only makes the next run more careful.
        with suppress(OSError), self._entries() as entries:
            job = entries["last"]
            if job and job["night"] == night and job["revision"] <= self.revision:
                job["has_ended"] = True

    def _choose(self, entries: dict[str, Any], today: dict[str, Any]) -> str:
        night, unix_s = str(today["name"]), today.get("now_unix_s") or int(time.time())
        books = today.get("earlier")
        if books and (not entries["last"] or entries["last"]["night"] < books["name"]):
            known = {"night": books["name"], "runs_unix_s": books["came_unix_s"], "has_ended": True}
            entries["last"] = known | {"revision": 0, "book": None, "held_up": None}
        job, own = entries["last"], {"revision": self.revision, "book": self.book}
        if job and job["night"] == night:
            job["runs_unix_s"][1] = unix_s
            if self.revision >= job["revision"]:
                job.update(own, has_ended=False)
            return night
        if job and job["night"] < night and job["held_up"] in (None, night):
            earlier, goes_on, is_same = job["night"], not job["has_ended"], job["book"] == self.book

            def is_within(limits: tuple[int, int]) -> bool:
                runs = zip(job["runs_unix_s"], limits, strict=True)
                return any(unix_s < run_s + limit for run_s, limit in runs)

            if is_same and is_within(SOON_S) and goes_on:
                return str(earlier)
            if is_within(SOON_S) or (goes_on and (is_same or is_within(UNFINISHED_S))):
                job["held_up"] = night
                raise InvalidError(
                    f"today's night is {night}, but this may be a retry or a correction of the job "
                    f"for {earlier}, so nothing was sent. Give `session={earlier!r}` or "
                    f"`session={night!r}`"
                )
        begun = {"night": night, "runs_unix_s": [unix_s] * 2, "has_ended": False, "held_up": None}
        entries["last"] = begun | own
        return night

    @contextmanager
    def _entries(self) -> Iterator[dict[str, Any]]:
        path = self.folder / ".job"
        with _lock(self.folder):
            entries: dict[str, Any] = {"last": None, "searching": None}
            with suppress(OSError, ValueError, TypeError):
                entries |= json.loads(path.read_bytes())
            job = entries["last"]
            if job and not re.match(rf"{re.escape(self.prefix)}-\d{{4}}-", job["night"]):
                entries["last"] = None
            before = json.dumps(entries)
            try:
                yield entries
            finally:
                if (after := json.dumps(entries)) != before:
                    save(path, after.encode(), private=True)
