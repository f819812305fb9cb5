"""A file for the node, and the options for reading it."""

from __future__ import annotations

import base64
import operator
import os
import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import date as Day
from decimal import Decimal
from pathlib import Path
from typing import IO, Any, Literal, TypeAlias, TypedDict

from ._errors import InvalidError
from ._frames import ArrowFrame, encode_frame, is_frame, values_of
from ._rows import encode_rows
from ._spelling import spell_amount, spell_option

Data: TypeAlias = (
    "str | os.PathLike[str] | bytes | IO[Any] | ArrowFrame | Mapping[str, Any] | Iterable[Any]"
)
"""A path, a file's content, an open file, a pandas or Arrow-compatible frame, or plain rows."""

# The node's own limit. Checking it here spares reading and sending a file that it would refuse.
MAX_FILE_BYTES = 256 << 20
_FIGURES = ("layout", "expect_rows", "expect_net", "expect_gross")
# A layout's line that starts with `#+` has true names.
_COMMENT = re.compile(r"\s*#(?!\+)")
# The bytes that every encoding reads alike.
_PLAIN = b"\t\n\r" + bytes(range(ord(" "), ord("~") + 1))


class Reading(TypedDict, total=False):
    """The options for reading a file, which are those of the command line."""

    columns: Mapping[str, str] | None
    """Takes a column from another, as in `{"amount": "AmountUSD"}`. `"A+B"` joins two with `/`,
    and `"A-B"` is their difference."""
    where: Mapping[str, object] | None
    """Keeps only the rows that have these values."""
    ignore: Sequence[str] | None
    """Columns that have no bearing on the sums. `""` stands for those without a name."""
    round: Literal["half_even", "half_up", "floor", "ceiling"] | None
    """Allows exponents and extra places, and rounds each entry once."""
    decimal: Literal["point", "comma"] | None
    date_order: Literal["dmy", "mdy", "ymd"] | None
    """The order of day, month and year in a date such as `01/02/2030`."""
    encoding: str | None
    sheet: str | None
    symbol: str | None
    """The currency's sign or code that amounts may carry, such as `$`."""
    footer: Literal["refuse", "skip"] | None
    """What becomes of the lines after the table's last row."""
    subtotals: Literal["refuse", "none"] | None
    """With `none`, a row that says `Total`, or is the sum of its neighbours, is like any other."""
    splits: Literal["refuse", "none"] | None
    """With `none`, two fields such as `1,234` are never one number that lacks its quotes."""


class BookReading(Reading, total=False):
    """Those options, and the ones that only a book has."""

    layout: str | os.PathLike[str] | None
    """A file that `tidewater layout new` made, in place of the standing order's layout."""
    negate: Mapping[str, object] | None
    """Reverses the sign of the rows that have a value or any in a list: `{"side": "Short"}`."""
    keep_sign: Mapping[str, object] | None
    """The other values that this column may have."""
    constant: Mapping[str, object] | None
    """The value that every row must have, as in `{"currency": "USD"}`."""
    date: str | None
    """The column in which every row must have the night's date."""
    unknown: Literal["refuse", "set-aside"] | None
    """What becomes of a row whose cell the catalogue lacks."""
    expect_rows: int | None
    """Refuses the book unless it has this many rows."""
    expect_net: Decimal | int | str | None
    """Refuses the book unless its amounts add up to this."""
    expect_gross: Decimal | int | str | None
    """Refuses the book unless the sizes of its cells add up to this."""
    expect_date: Day | str | None
    """The book's date, if it is not the one in the session's name."""
    unusual: bool
    """Files the book although its gross is outside its layout's range."""


@dataclass(frozen=True)
class File:
    name: str
    content: bytes = field(repr=False)
    options: dict[str, Any]

    def as_json(self) -> dict[str, Any]:
        # Only the node knows the order's layout, and so the encoding.
        if "encoding" not in self.options and not self.content.translate(None, _PLAIN):
            return {"name": self.name, "text": self.content.decode(), **self.options}
        return {
            "name": self.name,
            "base64": base64.b64encode(self.content).decode(),
            **self.options,
        }

    def has_figures(self) -> bool:
        """Whether its options tell the book's size."""
        return any(name in self.options for name in _FIGURES)

    def as_query(self) -> list[tuple[str, str]]:
        query = [("file", self.name)]
        for option, given in self.options.items():
            if isinstance(given, dict):
                name = "column" if option == "columns" else option
                query += [(name, f"{key}={it}") for key, own in given.items() for it in _all(own)]
            else:
                query += [(option, "true" if it is True else it) for it in _all(given)]
        return query


def _all(given: Any) -> list[Any]:
    return list(given) if isinstance(given, list | tuple | set | frozenset) else [given]


def layout_text(path: str | os.PathLike[str]) -> str:
    """A layout without its comments, so that it fits in a query."""
    try:
        # The node ends no line at a form feed or U+2028, as `splitlines` would.
        lines = Path(path).read_text("utf-8-sig").removesuffix("\n").split("\n")
    except UnicodeDecodeError:
        raise InvalidError(f"{os.fspath(path)}: is not UTF-8 text") from None
    return "".join("\n" if _COMMENT.match(line) else f"{line}\n" for line in lines)


def load(data: Data, reading: Reading, *, rejects: bool = False) -> File:
    if unknown := reading.keys() - BookReading.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {unknown.pop()!r}")
    # A control total of zero is still a control total.
    options: dict[str, Any] = {
        name: value
        for name, value in {**reading, "rejects": rejects}.items()
        if value or (name.startswith("expect_") and value is not None)
    }
    if "unusual" in options:
        options["unusual"] = str(options["unusual"]).lower() == "true"
    if "expect_rows" in options:
        options["expect_rows"] = operator.index(options["expect_rows"])
    for name in options.keys() & {"expect_net", "expect_gross"}:
        options[name] = spell_amount(name, options[name])
    if isinstance(options.get("expect_date"), Day):
        options["expect_date"] = f"{options['expect_date']:%Y-%m-%d}"
    for name in options.keys() & {"columns", "where", "constant"}:
        options[name] = {
            key: spell_option(it, values_of(data, key)) for key, it in options[name].items()
        }
    for name in options.keys() & {"negate", "keep_sign"}:
        options[name] = {
            key: [spell_option(it, values_of(data, key)) for it in _all(own)]
            for key, own in options[name].items()
        }
    if (ignored := reading.get("ignore")) is not None:
        options["ignore"] = [ignored] if isinstance(ignored, str) else list(ignored)
    if "layout" in options:
        options["layout"] = layout_text(options["layout"])
    file = _open(data, options)
    if len(file.content) > MAX_FILE_BYTES:
        raise InvalidError(f"{file.name}: is over the limit of {MAX_FILE_BYTES >> 20} MiB")
    return file


def load_book(
    tables: tuple[Data, ...], reading: BookReading, rejects: str | os.PathLike[str] | None
) -> list[File]:
    """A stream can be read only once, and a book may have to be sent again."""
    files = [load(table, reading, rejects=rejects is not None) for table in tables]
    paths = [Path(t).resolve() for t in tables if isinstance(t, str | os.PathLike)]
    if rejects is not None and Path(rejects).resolve() in paths:
        raise InvalidError("rejects would overwrite a file of the book")
    return files


def _open(data: Any, options: dict[str, Any]) -> File:
    if isinstance(data, str | os.PathLike):
        with Path(data).open("rb") as stream:
            return File(os.fspath(data), stream.read(MAX_FILE_BYTES + 1), options)
    if isinstance(data, bytes | bytearray | memoryview):
        return File("the file", bytes(data), options)
    if hasattr(type(data), "readline"):
        content = data.read()
        # Its byte-order mark overrides any encoding in a layout.
        file = _open(content.encode("utf-8-sig") if isinstance(content, str) else content, options)
        # Its folders' names may hold columns.
        name = getattr(data, "name", None)
        return (
            replace(file, name=os.fsdecode(name)) if isinstance(name, str | os.PathLike) else file
        )
    encode = encode_frame if is_frame(data) else encode_rows
    content, decimal = encode(data, options.get("decimal"))
    return File("the frame", content, options | ({"decimal": decimal} if decimal else {}))
