"""Turns a path or a pandas frame into the bytes of a CSV file."""

from __future__ import annotations

import base64
import csv
import io
import math
import operator
import os
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import date, datetime, time
from decimal import Decimal
from itertools import chain
from numbers import Integral, Real
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, SupportsFloat, TypeAlias, TypedDict

from ._errors import InvalidError

if TYPE_CHECKING:
    import pandas

Data: TypeAlias = "str | os.PathLike[str] | pandas.DataFrame"

# The node's own limit. Checking it here spares reading and sending a file that it would refuse.
MAX_FILE_BYTES = 256 << 20
# NumPy's, pandas' and Arrow's names for the floats that are narrower than Python's.
_NARROW_FLOATS = {
    **dict.fromkeys(["float32", "Float32", "float[pyarrow]"], "float32"),
    **dict.fromkeys(["float16", "halffloat[pyarrow]"], "float16"),
}
# From these sizes on, neighbouring floats are more than a cent apart.
_COARSE_FROM = {"float32": 2**17, "float16": 2**4}


class Reading(TypedDict, total=False):
    """The options for reading a file, which are those of the command line."""

    columns: Mapping[str, str] | None
    """Takes a column from another, as in `{"amount": "AmountUSD"}`. `"A+B"` joins two with `/`."""
    where: Mapping[str, object] | None
    """Keeps only the rows that have these values."""
    ignore: Sequence[str] | None
    """Columns that look like a currency, a reporting date or a side, and may differ anyway."""
    round: Literal["half_even", "half_up", "floor", "ceiling"] | None
    """Allows floats, exponents and extra places, and rounds each entry once."""
    decimal: Literal["point", "comma"] | None
    encoding: str | None
    sheet: str | None


class BookReading(Reading, total=False):
    """Those options, and the ones that only a book has."""

    negate: Mapping[str, object] | None
    """Reverses the sign of the rows that have this value, as in `{"side": "Short"}`."""
    unknown: Literal["refuse", "set-aside"] | None
    """What becomes of a row whose cell the catalogue lacks."""
    expect_rows: int | None
    """Refuses the book unless it has this many rows."""
    expect_net: Decimal | int | str | None
    """Refuses the book unless its amounts add up to this."""
    unusual: bool
    """Files the book although it is very unlike the bank's last counted one."""


@dataclass(frozen=True)
class File:
    name: str
    content: bytes = field(repr=False)
    options: dict[str, Any]

    def as_json(self) -> dict[str, Any]:
        if "encoding" not in self.options and self.content.isascii():
            return {"name": self.name, "text": self.content.decode(), **self.options}
        return {
            "name": self.name,
            "base64": base64.b64encode(self.content).decode(),
            **self.options,
        }

    def as_query(self) -> list[tuple[str, str]]:
        options = dict(self.options)
        return [
            ("file", self.name),
            *(("column", f"{name}={other}") for name, other in options.pop("columns", {}).items()),
            *(("where", f"{name}={value}") for name, value in options.pop("where", {}).items()),
            *(("negate", f"{name}={side}") for name, side in options.pop("negate", {}).items()),
            *(("ignore", name) for name in options.pop("ignore", [])),
            *((name, "true" if value is True else value) for name, value in options.items()),
        ]


def load(data: Data, reading: Reading, *, rejects: bool = False) -> File:
    if unknown := reading.keys() - BookReading.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {unknown.pop()!r}")
    # A control total of zero is still a control total.
    options: dict[str, Any] = {
        name: value
        for name, value in {**reading, "rejects": rejects}.items()
        if value or (name.startswith("expect_") and value is not None)
    }
    if "expect_rows" in options:
        options["expect_rows"] = operator.index(options["expect_rows"])
    if isinstance(options.get("expect_net"), float):
        raise InvalidError("expect_net is a float; give it as a str, int or Decimal")
    if "expect_net" in options:
        options["expect_net"] = _spell(options["expect_net"], "expect_net", floats=False)
    for name in options.keys() & {"columns", "where", "negate"}:
        options[name] = {
            column: _spell_option(value, data, column) for column, value in options[name].items()
        }
    if isinstance(options.get("ignore"), str):
        options["ignore"] = [options["ignore"]]
    if isinstance(data, str | os.PathLike):
        with Path(data).open("rb") as stream:
            file = File(os.fspath(data), stream.read(MAX_FILE_BYTES + 1), options)
    elif not hasattr(data, "columns"):
        raise TypeError(f"expected a path or a pandas frame, not {type(data).__name__}")
    elif options.get("decimal") == "comma":
        raise InvalidError("a frame's numbers take a decimal point; convert them to Decimal")
    else:
        options.pop("encoding", None)
        content = _to_csv(data, floats="round" in options)
        file = File("the frame", content, options | {"decimal": "point"})
    if len(file.content) > MAX_FILE_BYTES:
        raise InvalidError(f"{file.name}: is over the limit of {MAX_FILE_BYTES >> 20} MiB")
    return file


def _to_csv(frame: pandas.DataFrame, *, floats: bool) -> bytes:
    """The header is line 1, so the node's line N is the frame's row N - 2."""
    if any(name is not None and name not in frame.columns for name in frame.index.names):
        frame = frame.reset_index()
    columns = []
    for name, column in frame.items():
        if floats and (narrow := _narrow_float(column.dtype)):
            numbers = column.to_numpy(dtype=narrow, na_value=math.nan)
            columns.append([_spell_narrow(v, _COARSE_FROM[narrow]) for v in numbers])
            continue
        values = column.astype(object).where(column.notna(), "").tolist()
        if _are_days(values):
            values = [v.date() if isinstance(v, datetime) else v for v in values]
        columns.append([v if type(v) is str else _spell(v, str(name), floats) for v in values])
    text = io.StringIO()
    csv.writer(text).writerow(frame.columns)
    # Quotes show that 1 and 234.50 in two columns are no 1,234.50.
    writer = csv.writer(text, quoting=csv.QUOTE_ALL)
    writer.writerows(zip(*columns, strict=True))
    return text.getvalue().encode()


def _narrow_float(dtype: Any) -> str | None:
    """Categories and sparse columns have their values' type within their own."""
    held = dtype.categories.dtype if dtype.name == "category" else getattr(dtype, "subtype", dtype)
    return _NARROW_FLOATS.get(held.name)


def _spell_narrow(number: SupportsFloat, coarse_from: int) -> str:
    """Widened, a narrow float's 0.1 would be 0.10000000149, so it takes its shortest spelling.

    That of a large one would drop digits which it does hold, as in 1234567.25.
    """
    if math.isnan(wide := float(number)):
        return ""
    return str(number if abs(wide) < coarse_from else wide)


def _spell_option(value: object, data: Data, column: str) -> str:
    """A value to be looked for is spelled as a frame's own are."""
    if isinstance(value, Decimal):
        return _spell(value, column, floats=False)
    held = [] if isinstance(value, str) else _values(data, column)
    if isinstance(value, datetime):
        zones = (own.tzinfo for own in held if isinstance(own, datetime) and own.tzinfo)
        if value.tzinfo and (zone := next(zones, None)):
            value = value.astimezone(zone)
        # Beside other times, midnight is one snapshot of its day.
        if _are_days(held) and value.time() == time():
            return str(value.date())
    elif isinstance(value, Real):
        value = next((own for own in held if isinstance(own, Real) and own == value), value)
    return str(value)


def _values(data: Data, column: str) -> list[object]:
    """The values of a frame's column, in any letter case, or of its index."""
    if isinstance(data, str | os.PathLike) or not hasattr(data, "columns"):
        return []
    levels = ((name, data.index.get_level_values(at)) for at, name in enumerate(data.index.names))
    found: Iterable[tuple[object, Any]] = chain(data.items(), levels)
    own = next((own for name, own in found if str(name).lower() == column.lower()), None)
    return [] if own is None else list(own.dropna())


def _are_days(values: Sequence[object]) -> bool:
    """Whether their times are all midnight, in one zone. Otherwise a zone tells moments apart."""
    moments = [value for value in values if isinstance(value, datetime)]
    are_midnights = all(moment.time() == time() for moment in moments)
    has_dates = any(isinstance(value, date) for value in values)
    return has_dates and are_midnights and len({str(moment.tzinfo) for moment in moments}) <= 1


def _spell(value: object, column: str, floats: bool) -> str:
    if isinstance(value, Decimal):
        # Its zeros stay, since `1.10` and `1.1` are two identifiers.
        return f"{value:f}" if abs(value.adjusted()) < 100 else str(value)
    if isinstance(value, datetime) and not value.tzinfo and value.time() == time():
        return str(value.date())
    if isinstance(value, str | Integral | date) or (floats and isinstance(value, float)):
        return str(value)
    raise InvalidError(
        f"the frame's column {column!r} holds {type(value).__name__} values, and only str, int "
        "and Decimal are exact; read it with dtype=str, convert it, leave it out, or give round="
    )
