"""Filers and readers, who have a key and no node. Each call runs one command on this machine."""

from __future__ import annotations

import json
import math
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path
from typing import Any, Unpack

from . import _program
from ._errors import InvalidError, TidewaterError
from ._files import BookReading, Data, load_book
from ._saving import StrPath
from ._tables import Table
from ._values import Result, Totals, read_rows, read_table, read_totals

Via = str | Sequence[str] | None
Floor = str | int | Decimal


@dataclass(frozen=True)
class Filing:
    """A filer's book that the consortium has accepted. The highest revision counts."""

    session: str
    revision: int
    totals: tuple[Totals, ...]
    counted: bool
    """Whether the night has its result, with this book in it."""
    evidence: dict[str, Any] = field(repr=False)
    """A quorum's signatures: the proof if it is counted, or else the receipt."""


@dataclass(frozen=True)
class FilerReport:
    """What a night tells its filers. With a book beside it, it is as secret as that."""

    session: str
    revision: int
    """The revision that counted."""
    table: Table | None = field(repr=False)
    """The clearing job's breaches, and each group and cell in which the book has a position."""
    tables: dict[str, Table] = field(repr=False)
    """Every reported table, whole."""
    warnings: dict[str, str] = field(default_factory=dict, repr=False)
    """It has `set-aside` if rows of the given book were."""


class _Outsider:
    def __init__(
        self,
        folder: StrPath,
        via: Via = None,
        *,
        ca: StrPath | None = None,
        proxy: str | None = None,
    ) -> None:
        """Names a folder, and members' listeners. `ca` is a PEM file to trust for those.

        `proxy` is the URL of a proxy to reach them through, or `"none"`. Without it, `HTTPS_PROXY`
        and `NO_PROXY` apply.
        """
        self.folder = Path(folder)
        self._via = via
        self._ca = ca
        self._proxy = proxy

    def _run(self, command: str, *subject: str, sent: Any = None, **named: Any) -> dict[str, Any]:
        options = _program.options(folder=self.folder, ca=self._ca, **named)
        arguments = [*command.split(), *options, "--", *subject]
        return _program.run(*arguments, sent=sent, proxy=self._proxy)

    def _asking(self, via: Via, timeout: float | None) -> dict[str, Any]:
        seconds = None if timeout is None or math.isinf(timeout) else math.ceil(max(timeout, 0))
        return {"via": _urls(via or self._via), "timeout": seconds}


def _urls(via: Via) -> list[str]:
    return [via] if isinstance(via, str) else list(via or ())


def _floors(given: Floor | Sequence[Floor] | None) -> list[str]:
    floors = [given] if isinstance(given, str | int | Decimal) else given or []
    return [f"{floor:f}" if isinstance(floor, Decimal) else str(floor) for floor in floors]


def _book(
    tables: tuple[Data, ...], reading: BookReading, rejects: StrPath | None = None
) -> dict[str, Any]:
    """A book goes through a pipe, so no frame touches the disk."""
    files = [file.as_json() for file in load_book(tables, reading, rejects)]
    checked = {"layout": reading.get("layout"), "unknown": reading.get("unknown")}
    return {"sent": files, "json_files": True, "rejects": rejects, **checked}


def _filing(answer: dict[str, Any]) -> Filing:
    proof, totals = answer["proof"], read_totals(answer)
    evidence = proof or answer["receipt"]
    return Filing(answer["session"], answer["revision"], totals, bool(proof), evidence)


class Filer(_Outsider):
    """A filer's folder, which `Filer.create` or `tidewater filer init` has made."""

    @classmethod
    def create(
        cls,
        folder: StrPath,
        name: str,
        *,
        roster: str,
        prefix: str,
        layout: StrPath | None = None,
        disclose: str | None = None,
        program: StrPath | None = None,
        keep: str | None = None,
        concentrated_above: Floor | None = None,
        via: Via = None,
    ) -> str:
        """Makes the folder, and returns the filer's key for the register.

        The folder remembers the listeners in `via`, and `night` learns the others from those.
        """
        pins = {"roster": roster, "prefix": prefix, "disclose": disclose, "program": program}
        saved = {"layout": layout, "keep": keep, "via": _urls(via)}
        floor = _floors(concentrated_above)
        made = cls(folder)._run("filer init", name, concentrated_above=floor, **saved, **pins)
        return str(made["key"])

    def allow(
        self,
        readers: StrPath | None = None,
        *,
        keep: str | None = None,
        concentrated_above: Floor | Sequence[Floor] | None = None,
    ) -> None:
        """Names the readers that may get more than the public result, by their list.

        `keep` is the longest that a night may be kept, such as `7d` or `none`. That allows every
        query in that time, and its readers. `concentrated_above` is the floor, `"none"`, or a list
        of those.
        """
        floors = _floors(concentrated_above)
        self._run("filer allow", readers=readers, keep=keep, concentrated_above=floors)

    def terms(
        self,
        session: str,
        *,
        out: StrPath | None = None,
        via: Via = None,
        timeout: float | None = None,
    ) -> dict[str, Any]:
        """What a night reveals, and its cut-off. `out` is a folder for its program and tables."""
        return self._run("filer terms", session, out=out, **self._asking(via, timeout))

    def check(
        self,
        book: Data,
        *more: Data,
        session: str,
        via: Via = None,
        timeout: float | None = None,
        rejects: StrPath | None = None,
        **reading: Unpack[BookReading],
    ) -> tuple[Totals, ...]:
        """Checks a book against a night's terms, and returns its totals. Nothing is shared."""
        given = _book((book, *more), reading, rejects) | self._asking(via, timeout)
        return read_totals(self._run("filer check", "-", session=session, **given))

    def submit(
        self,
        book: Data,
        *more: Data,
        session: str,
        revision: int = 1,
        via: Via = None,
        timeout: float | None = None,
        rejects: StrPath | None = None,
        **reading: Unpack[BookReading],
    ) -> Filing:
        """Files a book, and waits for its receipt. A correction needs a higher `revision`.

        It is safe to repeat. Once the night has its result, a repeat proves that the book counted.
        """
        given = _book((book, *more), reading, rejects) | self._asking(via, timeout)
        answer = self._run("filer submit", "-", session=session, revision=revision, **given)
        return _filing(answer)

    def night(
        self,
        book: Data,
        *more: Data,
        out: StrPath,
        session: str | None = None,
        revision: int = 1,
        via: Via = None,
        timeout: float | None = None,
        rejects: StrPath | None = None,
        **reading: Unpack[BookReading],
    ) -> Filing:
        """The daily job: files for today's night, and returns only once this book has counted.

        The folder `out` gets the receipt, the proof and any report. It is safe to repeat.
        """
        named = {"out": out, "session": session, "revision": revision} | self._asking(via, timeout)
        try:
            given = _book((book, *more), reading, rejects)
        except (OSError, InvalidError):
            # Without a book, the command only takes the last night's files out of the folder.
            with suppress(TidewaterError, TimeoutError):
                self._run(
                    "filer night", "-", json_files=True, layout=reading.get("layout"), **named
                )
            raise
        return _filing(self._run("filer night", "-", **named, **given))

    def report(
        self,
        session: str,
        *book: Data,
        via: Via = None,
        timeout: float | None = None,
        **reading: Unpack[BookReading],
    ) -> FilerReport:
        """Waits for a night's result, and sets its report beside the book that counted."""
        given = self._asking(via, timeout) | (_book(book, reading) | {"book": "-"} if book else {})
        answer = self._run("filer report", session, wait=True, columns=True, **given)
        rows = None if answer["rows"] is None else read_rows(answer["rows"], without="change")
        warnings = {it["kind"]: it["text"] for it in answer.get("warnings", ())}
        return FilerReport(session, answer["revision"], rows, _tables(answer), warnings)


class Reader(_Outsider):
    """A reader's folder, which `Reader.create` or `tidewater reader init` has made."""

    @classmethod
    def create(cls, folder: StrPath, name: str, *, roster: str) -> str:
        """Makes the folder, and returns the reader's key for the list of readers."""
        return str(cls(folder)._run("reader init", name, roster=roster)["key"])

    def fetch(
        self, session: str, *, out: StrPath, via: Via = None, timeout: float | None = None
    ) -> Result:
        """Waits for a result and this reader's own outputs, and saves them in the folder `out`."""
        asking = self._asking(via, timeout)
        answer = self._run("reader fetch", session, out=out, wait=True, columns=True, **asking)
        certificate = json.loads(Path(out, "certificate.json").read_bytes())
        warnings = {}
        if answer["missing_night"]:
            warnings["missing-night"] = "A kept night was missing, so what depends on it is blank."
        if dealers := ", ".join(answer["false_dealers"]):
            warnings["false-dealers"] = f"{dealers} dealt a false pad. The tables are exact."
        return Result(session, _tables(answer), certificate, warnings)


def _tables(answer: dict[str, Any]) -> dict[str, Table]:
    return {name: read_table(columns) for name, columns in answer["columns"].items()}
