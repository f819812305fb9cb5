"""The daily job. It takes the steps of `tidewater night`, and leaves the same folder."""

from __future__ import annotations

import json
import math
import os
import re
import time
import uuid
import warnings
from collections.abc import Callable
from contextlib import suppress
from copy import copy
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar
from urllib.parse import quote

from ._daily import Diary, OutFolder
from ._errors import InvalidError, RefusedError, TidewaterError
from ._files import File
from ._http import RETRY_S, Line, persist
from ._saving import Part, StrPath, lacks_keys, replace_result, save, sync_folder
from ._sending import Sending
from ._values import Night, Report, Submission, read_report

if TYPE_CHECKING:
    from ._client import Client

T = TypeVar("T")


class DailyJob:
    """Each step asks the node where things stand, so the job may be run again at any point."""

    def __init__(
        self,
        node: Client,
        out: Path,
        revision: int,
        rejects: StrPath | None,
        timeout: float | None,
    ) -> None:
        self.node, self.out = node, out
        self.files: list[File] = []
        self.revision, self.rejects = revision, rejects
        self.began = time.monotonic()
        self.deadline = self.began + (math.inf if timeout is None else timeout)

    def run(self, prefix: str, session: str | None, load: Callable[[], list[File]]) -> Night:
        try:
            return self.attempt(prefix, session, load)
        except RefusedError as refusal:
            # A token may end before or while the job waits, which says nothing of the book.
            if refusal.code in ("unauthorized", "forbidden"):
                raise TidewaterError(str(refusal)) from refusal
            raise

    def attempt(self, prefix: str, session: str | None, load: Callable[[], list[File]]) -> Night:
        try:
            self.files = load()
        finally:
            # A book that has yet to arrive must not leave the last night in the folder.
            diary = Diary(self.out, prefix, self.revision, self.files)
            name = session or diary.night(lambda ago_s: self.tonight(prefix, ago_s))
            self.folder = OutFolder(self.out, name, self.files)
        with diary.running(name):
            return self.see_through(name)

    def see_through(self, name: str) -> Night:
        sending = Sending(_key(self.out), self.out / f".filed-{name}-{self.revision}")
        try:
            submission, receipt = self.count(name, sending)
        except RefusedError as refusal:
            with suppress(RefusedError, TimeoutError, ConnectionError):
                if self.phase(name) not in ("approving", "open"):
                    self.save(name, sending, None, has_counted=False)
                    if self.folder.is_held():
                        refusal.add_note(f"The night's result is saved in {self.out}.")
            raise
        try:
            report = self.save(name, sending, receipt, has_counted=True)
        except RefusedError as refusal:
            counted = f"revision {self.revision} of the book for {name} counted"
            raise TidewaterError(f"{counted}: {refusal}") from refusal
        if not self.folder.is_held():
            taken = (
                f"the files of {name} are not in {self.out}, which another night's job has taken"
            )
            warnings.warn(taken, stacklevel=1)
        if report.contribution != "counted":
            raise RefusedError(report.contribution, f"{name}: {report.notes[0]}")
        return Night(name, submission, report)

    def tonight(self, prefix: str, ago_s: int) -> dict[str, Any]:
        def ask(line: Line, _: float) -> dict[str, Any]:
            query = f"{quote(prefix, safe='')}?ago_s={ago_s + int(time.monotonic() - self.began)}"
            return dict(line.ask("GET", f"/v1/tonight/{query}"))

        return self.node._line.insist(ask, self.left())

    def left(self) -> float:
        return max(self.deadline - time.monotonic(), 0)

    def hurried(self) -> Client:
        """The client, which gives up on a silent node soon after the job's timeout."""
        node = copy(self.node)
        node._line = node._line.within(self.left())
        return node

    def get(self, path: str) -> dict[str, Any]:
        return self.node._patiently(path, self.left())

    def insist(self, step: Callable[[], T]) -> T:
        """Takes a step, again and again while the node is away."""
        return persist(lambda _: [step()], self.left())[0]

    def count(self, name: str, sending: Sending) -> tuple[Submission, object]:
        """Files the book, and waits until the result counts it. Gives any receipt too.

        The book is sent again whenever its verdict says so.
        """
        node = self.node

        def attempt(_: float) -> tuple[Submission, object] | None:
            saved, verdict = node._file(
                name, self.files, self.revision, sending, self.left(), self.rejects
            )
            if verdict["next"] != "resend":
                filed = node._conclude(name, self.revision, saved, verdict)
                receipt = verdict["submission"]["receipt"]
                self.folder.write(lambda: self.save_receipt(filed, receipt))
                verdict = node._follow(name, saved, "result", self.left())
            if verdict["next"] == "resend":
                time.sleep(RETRY_S)
                return None
            counted = node._conclude(name, self.revision, saved, verdict)
            try:
                node.wait(name, timeout=self.left())
            except RefusedError as refusal:
                if refusal.code != "not-found":
                    raise TidewaterError(f"the book for {name} counted: {refusal}") from refusal
                # The node has been restored since, and does not know the session yet.
                time.sleep(RETRY_S)
                return None
            return replace(counted, later=None), verdict["submission"]["receipt"]

        return persist(attempt, self.left())

    def save_receipt(self, filed: Submission, receipt: object) -> None:
        path, saved = self.out / "receipt.json", self.revision
        with suppress(FileNotFoundError, ValueError, LookupError, TypeError):
            saved = int(json.loads(path.read_bytes())["statement"]["revision"])
        if receipt is None and saved < self.revision:
            # The certificate stands for it.
            path.unlink()
        elif receipt is not None and filed.later is None and saved <= self.revision:
            save(path, _pretty(receipt), private=False)

    def phase(self, name: str) -> str | None:
        running = self.get(f"/v1/sessions/{quote(name, safe='')}").get("running")
        return str(running["phase"]) if running else None

    def save_tables(self, name: str, path: str) -> str | None:
        """Rows by secret key get the book's keys. It says why if they cannot."""
        node, unlabelled = self.hurried(), None

        def is_unlabelled(table: str) -> bool:
            return lacks_keys(node._line.fetch("GET", f"{path}/tables/{quote(table)}"))

        def write(own: str, parts: list[Part]) -> None:
            self.folder.write(lambda: replace_result(self.out, own, parts, self.folder.books))

        try:
            if any(map(is_unlabelled, node.summary(name)["private_tables"])):
                node._save_result(name, {"files": [file.as_json() for file in self.files]}, write)
                return None
        except InvalidError as error:
            unlabelled = f"the rows by secret key have no labels: {error}"
        except RefusedError:
            # The night has no such tables, and the saving below says why.
            pass
        node._save_result(name, None, write)
        return unlabelled

    def save(self, name: str, sending: Sending, receipt: object, *, has_counted: bool) -> Report:
        self.node.wait(name, timeout=self.left())
        sending.forget()
        path = f"/v1/results/{quote(name, safe='')}"
        unlabelled = self.insist(lambda: self.save_tables(name, path))
        summary, report, rows = self.get(path), self.get(f"{path}/report"), None
        # A program's own table has the first claim on the name.
        if summary["has_report"] and "report" not in summary["tables"]:
            rows = self.insist(lambda: self.hurried()._line.fetch("GET", f"{path}/report.csv"))

        def write() -> None:
            # Another night's job may have taken it away meanwhile.
            if receipt is not None:
                save(self.out / "receipt.json", _pretty(receipt), private=False)
            _save_report(self.out, report, rows)

        self.folder.write(write)
        if unlabelled and has_counted:
            raise TidewaterError(f"the book for {name} counted: {unlabelled}")
        if unlabelled:
            # A later revision with other keys has counted.
            warnings.warn(unlabelled, stacklevel=1)
        return read_report(report)


def _save_report(folder: Path, report: dict[str, Any], rows: bytes | None) -> None:
    """Saves a report and its rows. It first adds all that the folder's own says beyond them."""
    fuller, path, news = _fuller_report(folder, report), folder / "report.csv", []
    if fuller:
        news = _warnings_beyond(report, fuller)
        notes = [warning["text"] for warning in news] + fuller["notes"]
        report |= fuller | {"warnings": news + fuller["warnings"], "notes": notes}
    if rows is not None:
        if fuller and path.exists():
            rows = _with_warnings(path.read_bytes(), rows, news)
        save(path, rows, private=True)
    save(folder / "report.json", _pretty(report), private=True)


def _fuller_report(folder: Path, fresh: dict[str, Any]) -> dict[str, Any] | None:
    """The saved report of the same night, if it has what the node has since lost with its disk."""

    def known(report: dict[str, Any]) -> set[str]:
        parts = {"own": (report["tally"] or {}).get("own"), "previous": report["previous"]}
        return {name for name, part in parts.items() if part is not None}

    with suppress(OSError, ValueError, LookupError, TypeError):
        saved = dict(json.loads((folder / "report.json").read_bytes()))
        return saved if known(saved) - known(fresh) or _warnings_beyond(saved, fresh) else None
    return None


def _warnings_beyond(report: dict[str, Any], other: dict[str, Any]) -> list[Any]:
    """Those whose kinds another report lacks. `damaged-notes` only says that some may be lost."""
    known = {warning["kind"] for warning in other["warnings"]} | {"damaged-notes"}
    return [warning for warning in report["warnings"] if warning["kind"] not in known]


def _with_warnings(saved: bytes, fresh: bytes, news: list[Any]) -> bytes:
    """A saved report's CSV, with the rows that these warnings have in a fresh one."""
    rows = saved.splitlines(keepends=True)
    for start in (f"warning,{warning['kind']},".encode() for warning in news):
        if not any(row.startswith(start) for row in rows):
            rows[1:1] = [row for row in fresh.splitlines(keepends=True) if row.startswith(start)]
    return b"".join(rows)


def _pretty(value: object) -> bytes:
    return f"{json.dumps(value, indent=2)}\n".encode()


def _key(folder: Path) -> str:
    """The folder's key, with which a node that has lost its disk still knows the book again.

    Two first jobs may each add one. The file is only ever appended to, so both then take the first.
    """
    path = folder / ".key"
    while True:
        with suppress(FileNotFoundError):
            if saved := re.search(rb"(?m)^\s*([0-9a-fA-F]{32})\s*$", path.read_bytes()):
                return saved[1].decode()
        folder.mkdir(0o700, parents=True, exist_ok=True)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        with os.fdopen(descriptor, "wb", 0) as file:
            file.write(f"\n{uuid.uuid4().hex}\n".encode())
            os.fsync(file.fileno())
        for entered in (folder, folder.resolve().parent):
            # The job may not be allowed to read the folder above.
            with suppress(OSError):
                sync_folder(entered)
