"""What a session computes."""

from __future__ import annotations

from collections.abc import Sequence
from decimal import Decimal
from typing import Any, Literal

from ._files import Data, Reading, load
from ._saving import StrPath


class Job(Reading, total=False):
    """A session's job beside its catalogue, and how the catalogue or tables are read."""

    disclose: Literal["alerts", "groups", "cells"]
    """What the clearing job reveals: `groups` by default."""
    concentrated_above: str | int | Decimal
    """An amount or `none`. A thinly held group gets `concentrated` only for a position above it."""
    currency: str
    """The currency of its limits and books, such as `USD`. A new series needs one."""
    window_mib: int
    """The MiB of stock that it makes ahead if it is cold: 352 by default."""
    allow_lookalikes: bool
    """Lets its groups that only look alike, such as `acme` and `Acme`, count as two."""
    register: Data
    """The clearing job's filers, with the columns `filer,key`."""
    filer_report: Literal["none", "alerts", "public"]
    """What it reports to each counted filer: `none` by default."""
    readers: Data
    """Who may fetch the result without a node, with the columns `reader,key,gets`."""
    keep: str
    """For how long the clearing job's nets and positions stay on shares, such as `7d`."""
    program: StrPath
    """A program's file, to run instead of the clearing job."""
    tables: Sequence[Data]
    """Its axes, maps and parameters."""
    read: str | Sequence[str]
    """The nights that its `kept` lines read."""
    read_last: int
    """Or so many of a series' newest nights."""
    of: str
    """That series' prefix: by default, the session's own."""
    proposal: str
    """The digest of terms that another member has approved."""
    interrupted: str
    """A session that an upgrade interrupted, to run again. Submit its book anew."""


def _nights(job: Job) -> list[str] | dict[str, Any]:
    """Takes the nights that it reads out of a job."""
    if "read" in job and "read_last" in job:
        raise TypeError("give read or read_last, and not both")
    if "read_last" in job:
        return {"last": job.pop("read_last"), "of": job.pop("of", None)}
    if "of" in job:
        raise TypeError("of goes with read_last")
    names = job.pop("read", ())
    return [names] if isinstance(names, str) else list(names)


def describe_night(catalogue: Data | None, job: Job) -> dict[str, Any]:
    """The API's form of a session's job. With none, that is the job of the session's series."""
    return describe_job(catalogue, job) if catalogue is not None or job else {"order": ""}


def describe_tables(catalogue: Data | None, job: Job) -> dict[str, Any]:
    """The same for a publication, which has tables and none of a series' other terms."""
    of_tables = {"currency", "register", "program", "tables", *Reading.__annotations__}
    if terms := job.keys() - of_tables:
        raise TypeError(f"a publication takes no keyword argument {min(terms)!r}")
    return describe_job(catalogue, job)


def describe_job(catalogue: Data | None, job: Job, *, published: bool = False) -> dict[str, Any]:
    """The API's form of a job. One whose tables are `published` needs no catalogue."""
    kinds = [kind for kind in ("program", "proposal", "interrupted") if kind in job]
    is_clearing = catalogue is not None or (published and not kinds)
    if len(kinds) + is_clearing != 1:
        raise TypeError("give one of a catalogue, a program or a proposal")
    job = job.copy()
    ignored: Reading = {"ignore": job["ignore"]} if "ignore" in job else {}
    others: dict[str, Any] = {}
    if "readers" in job and (is_clearing or "program" in job):
        others["readers"] = load(job.pop("readers"), ignored).as_json()
    if read := _nights(job):
        if "program" not in job:
            raise TypeError("only a program reads kept nights")
        others["read"] = read
    if is_clearing:
        level = job.pop("disclose", "groups")
        if "currency" in job:
            others["currency"] = job.pop("currency")
        if "concentrated_above" in job:
            floor = job.pop("concentrated_above")
            plain = f"{floor:f}" if isinstance(floor, Decimal) else str(floor)
            others["concentrated_above"] = plain
        if "filer_report" in job:
            others["filer_report"] = job.pop("filer_report")
        if "keep" in job:
            others["keep"] = job.pop("keep")
        if "window_mib" in job:
            others["window_mib"] = job.pop("window_mib")
        if job.pop("allow_lookalikes", False) is True:
            others["allow_lookalikes"] = True
        if "register" in job:
            others["register"] = load(job.pop("register"), ignored).as_json()
        if catalogue is not None:
            others["catalogue"] = load(catalogue, job).as_json()
        elif job:
            raise TypeError(f"{min(job)} goes with a catalogue")
        return {"clearing": {"disclose": level} | others}
    if "register" in job or "currency" in job:
        raise TypeError("a register or a currency goes with a catalogue")
    if "concentrated_above" in job:
        raise TypeError("concentrated_above goes with a catalogue")
    if "window_mib" in job:
        raise TypeError("a window goes with a catalogue")
    if "allow_lookalikes" in job:
        raise TypeError("allow_lookalikes goes with a catalogue; a program says `allow lookalikes`")
    if "filer_report" in job:
        raise TypeError("filer_report goes with a catalogue; a program says `to filers`")
    if "keep" in job:
        raise TypeError("keep goes with a catalogue; a program says `keep for`")
    if "program" in job:
        source, tables = load(job.pop("program"), {}).as_json(), job.pop("tables", ())
        if stray := job.keys() - Reading.__annotations__.keys():
            raise TypeError(f"a program takes no keyword argument {min(stray)!r}")
        custom = {"source": source, "tables": [load(t, job).as_json() for t in tables]}
        return {"custom": custom | others}
    if len(job) > 1:
        raise TypeError(f"{kinds[0]} takes no other part of a job")
    return (
        {"proposed": job["proposal"]} if "proposal" in job else {"interrupted": job["interrupted"]}
    )
