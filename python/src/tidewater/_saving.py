"""Saving files, and verifying them."""

from __future__ import annotations

import json
import os
import re
import sys
import uuid
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

from . import _program
from ._errors import TidewaterError

StrPath: TypeAlias = "str | os.PathLike[str]"


def _write_to_stream(path: Path, content: bytes) -> bool:
    """A pipe or a device cannot be replaced, nor a log that standard output is appended to."""
    for descriptor, stream in ((1, sys.stdout), (2, sys.stderr)):
        try:
            is_it = os.path.samestat(path.stat(), os.fstat(descriptor))
        except OSError:
            continue
        if is_it:
            stream.flush()
            with open(descriptor, "wb", closefd=False) as file:
                file.write(content)
            return True
    if path.exists() and not path.is_file():
        path.write_bytes(content)
        return True
    return False


def save(path: StrPath, content: bytes, *, private: bool) -> None:
    """Replaces a file atomically and durably, and makes its folder if need be."""
    if _write_to_stream(Path(path), content):
        return
    target = Path(path).resolve()
    lasting = next(parent for parent in target.parents if parent.exists())
    target.parent.mkdir(0o700 if private else 0o777, parents=True, exist_ok=True)
    draft, mode = target.with_name(f".{uuid.uuid4().hex}"), 0o600 if private else 0o666
    try:
        with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(target)
    finally:
        draft.unlink(missing_ok=True)
    for parent in target.parents[: target.parents.index(lasting) + 1]:
        sync_folder(parent)


def sync_folder(path: Path) -> None:
    """Makes the names in a folder durable."""
    folder = os.open(path, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


class Part(NamedTuple):
    """A file of a result."""

    name: str
    content: bytes
    private: bool


def replace_result(
    folder: Path, session: str, parts: Sequence[Part], books: Sequence[str] = ()
) -> None:
    """Puts a session's files in a folder, in place of those of any other session.

    The certificate must be the last, so that a folder which is left half written has none. A table
    may have the same name as one of the user's `books`, which stay.
    """
    spared = {os.path.realpath(book) for book in books}
    for path in (folder / part.name for part in parts):
        if os.path.realpath(path) in spared:
            raise TidewaterError(f"{path} is the book, and would be overwritten; save elsewhere")
    overwritten = {part.name for part in parts} - {"certificate.json"}
    for name in _files_of_another(folder, session):
        is_book = os.path.realpath(folder / name) in spared
        if name not in overwritten and "/" not in name and not is_book:
            (folder / name).unlink(missing_ok=True)
    keeps_private = _has_labels_beyond(folder, parts)
    for part in parts:
        if not (keeps_private and part.private):
            save(folder / part.name, part.content, private=part.private)


def lacks_keys(table: bytes) -> bool:
    """Whether a table's CSV has positions in place of its secret keys."""
    return b"secret position" in table.partition(b"\n")[0]


def _has_labels_beyond(folder: Path, parts: Sequence[Part]) -> bool:
    """Whether the folder has the same result, with secret keys that these private tables lack."""
    bare = [folder / part.name for part in parts if part.private and lacks_keys(part.content)]
    with suppress(OSError, ValueError, LookupError, TypeError):
        saved, new = (folder / parts[-1].name).read_bytes(), parts[-1].content
        if bare and json.loads(saved)["statement"] == json.loads(new)["statement"]:
            return any(not lacks_keys(path.read_bytes()) for path in bare)
    return False


def replace_terms(folder: Path, files: dict[str, str]) -> None:
    """Puts a program and its tables in a folder, in place of those that its hidden list names."""
    files = {Path(name).name: text for name, text in files.items()}
    with suppress(FileNotFoundError, ValueError, TypeError):
        for name in json.loads((folder / ".terms").read_bytes()):
            if name not in files and "/" not in name:
                (folder / name).unlink(missing_ok=True)
    save(folder / ".terms", json.dumps(list(files)).encode(), private=False)
    for name, text in files.items():
        save(folder / name, text.encode(), private=False)


def _files_of_another(folder: Path, session: str) -> list[str]:
    """Another session's receipt, report and result, and none of the user's files."""

    def is_meant(saved: dict[str, Any]) -> bool:
        """The session may be named as NAME@ROSTER."""
        signed = saved.get("summary", saved)
        name = signed["name"] if "summary" in saved else signed["statement"]["session"]
        bare, _, digits = session.rpartition("@")
        return bool(name == session or (name == bare and signed["roster"].startswith(digits)))

    files = []
    # The file that names the session goes last.
    for names in (["certificate.json"], ["receipt.json"], ["report.csv", "report.json"]):
        with suppress(OSError, ValueError, LookupError, TypeError):
            if not is_meant(dict(json.loads((folder / names[-1]).read_bytes()))):
                files += names
    with suppress(OSError, ValueError, LookupError, TypeError):
        evidence = json.loads((folder / "evidence.json").read_bytes())
        if not is_meant(dict(evidence["certificate"])):
            files += [f"{table}.csv" for table in _tables(evidence)]
            files += ["private.json", "evidence.json"]
    return files


def _tables(evidence: dict[str, Any]) -> list[str]:
    """The names that the node gives a result's tables."""
    outputs, source = evidence["outcome"]["outputs"], evidence["proposal"]["job"]["source"]
    is_query = not re.search(r"\binput\s+\w", re.sub("#.*", "", source))
    kinds = dict.fromkeys((it["name"].partition(".")[0], *it["axes"]) for it in outputs)
    own = {"filers' seats": "filers", "night contributors": "nights"}
    tables = ["contributors", *(own[name] for name, *_ in kinds if name in own)]
    if is_query:
        # Its nights' contributors are its only ones.
        tables = ["contributors"]
    for name in (name for name, *_ in kinds if name not in own):
        while name in tables:
            name += "_"
        tables.append(name)
    return tables


def verify(
    path: StrPath,
    *options: str,
    roster: StrPath,
    history: StrPath | None = None,
    book: StrPath | None = None,
    chain: bool = False,
) -> dict[str, Any]:
    """Verifies a receipt, a book's proof, a certificate or a result's folder, offline.

    It runs `tidewater verify`, with any further `options`.
    With `chain`, the path is a folder of results, of which none may be missing or replaced.
    """
    given = _program.options(roster=roster, history=history, book=book)
    subject = _program.options(chain=path) if chain else ["--", os.fspath(path)]
    return _program.run("verify", *given, *options, *subject)
