"""What the node answers."""

from __future__ import annotations

from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, Literal

from ._tables import Column, Table

# A report's columns, and the decimal places of those that hold numbers.
_REPORT_COLUMNS = {
    "level": None,
    "group": None,
    "cell": None,
    "breach": 0,
    "change": None,
    "concentrated": 0,
    "limit": 2,
    "own": 2,
    "use_percent": 1,
    "net": 2,
    "share_percent": 1,
    "net_hidden": None,
}


@dataclass(frozen=True)
class SetAside:
    """The totals of the rows whose cells the catalogue lacks."""

    rows: int = field(repr=False)
    net: Decimal = field(repr=False)
    gross: Decimal = field(repr=False)


@dataclass(frozen=True)
class Totals:
    """One input's control totals. They are secret, so `repr` leaves them out of logs."""

    input: str
    rows: int = field(repr=False)
    entries: int = field(repr=False)
    """The entries that are not zero, once rows have been added up."""
    net: Decimal = field(repr=False)
    gross: Decimal = field(repr=False)
    left_out: int = field(default=0, repr=False)
    """The other rows, which `where` left out."""
    set_aside: SetAside | None = field(default=None, repr=False)
    """Present with `unknown="set-aside"`, and if rows were set aside for their secret keys."""
    sheets: tuple[str, ...] = field(default=(), repr=False)
    """The sheets that were read, of any workbooks."""
    unread_sheets: tuple[str, ...] = field(default=(), repr=False)
    """Their other sheets that have rows or are hidden."""
    passed_over: int = field(default=0, repr=False)
    """The titles above a header and the notices below a table, in lines."""
    warnings: tuple[str, ...] = field(default=(), repr=False)
    """The lines that were set aside for their secret keys, and why."""


@dataclass(frozen=True)
class Submission:
    """A book that the consortium has accepted. Of a bank's revisions, the highest counts."""

    version: int
    """The node's count of its dealings."""
    totals: tuple[Totals, ...]
    receipt: dict[str, Any] = field(repr=False)
    """A quorum's signatures. Saved as JSON, it is what `tidewater verify` takes.

    If the night's roster ended before this node had a receipt, it is the result's certificate.
    """
    later: int | None = None
    """The version that corrects it, if one has been submitted since."""
    revision: int = 1


@dataclass(frozen=True)
class Result:
    """A session's certified result. `result["groups"]` is one of its tables."""

    session: str
    tables: dict[str, Table]
    certificate: dict[str, Any] = field(repr=False)
    """A quorum's signatures. Saved as JSON, it is what `tidewater verify` takes."""
    warnings: dict[str, str] = field(default_factory=dict, repr=False, compare=False)
    """Why it may not show what its holder thinks it does, by kind, such as `not-counted`."""

    def __getitem__(self, name: str) -> Table:
        return self.tables[name]


@dataclass(frozen=True)
class Report:
    """What a night means for this bank. It is as secret as a book."""

    session: str
    contribution: Literal["counted", "out-of-range", "absent"]
    previous: str | None
    """The night that it is compared with."""
    notes: list[str] = field(repr=False)
    """The warnings, who was not counted, and why values are blank."""
    tally: dict[str, int | None] | None = field(repr=False)
    """The counts of breaches, in a clearing job. Its `own` is None if positions are unknown."""
    table: Table = field(repr=False)
    """Its rows. In a trend they are all the nights', with the column `night`."""
    warnings: dict[str, str] = field(default_factory=dict, repr=False)
    """Why it may not show what the bank thinks it does, by kind, such as `set-aside`."""
    earlier: tuple[Report, ...] = field(default=(), repr=False)
    """In a trend, the nights before it, newest first."""


@dataclass(frozen=True)
class Night:
    """A night that counted the book."""

    session: str
    submission: Submission
    report: Report


def read_totals(check: dict[str, Any]) -> tuple[Totals, ...]:
    return tuple(
        Totals(
            t["input"],
            t["rows"],
            t["entries"],
            Decimal(t["net"]),
            Decimal(t["gross"]),
            t["left_out"],
            _read_set_aside(t["set_aside"]) if "set_aside" in t else None,
            tuple(t.get("sheets", ())),
            tuple(t.get("unread_sheets", ())),
            t.get("passed_over", 0),
            tuple(t.get("warnings", ())),
        )
        for t in check["totals"]
    )


def _read_set_aside(aside: dict[str, Any]) -> SetAside:
    return SetAside(aside["rows"], Decimal(aside["net"]), Decimal(aside["gross"]))


def read_table(columns: list[dict[str, Any]]) -> Table:
    return Table([Column(own["name"], own["places"], own["values"]) for own in columns])


def read_rows(
    rows: list[dict[str, Any]], *, beside: str | None = None, without: str | None = None
) -> Table:
    """A report's rows, with one more column of text, or one fewer."""

    def column(name: str, places: int | None) -> Column:
        values = (row[name] for row in rows)
        return Column(name, places, [str(int(v)) if isinstance(v, bool) else v for v in values])

    columns = ({beside: None} if beside else {}) | _REPORT_COLUMNS
    return Table([column(name, places) for name, places in columns.items() if name != without])


def read_report(report: dict[str, Any], *, is_trend: bool = False) -> Report:
    nights = [report, *report.get("earlier", ())]
    rows = [{"night": it["summary"]["name"], **row} for it in nights for row in it["rows"]]
    return Report(
        report["summary"]["name"],
        report["contribution"],
        report["previous"],
        report["notes"],
        report["tally"],
        read_rows(rows, beside="night" if is_trend else None),
        {warning["kind"]: warning["text"] for warning in report["warnings"]},
        tuple(map(read_report, nights[1:])),
    )
