"""Turns a frame into Parquet, and plain rows into CSV.

Only the node knows which columns are read, so no value is refused here. The header is line 1, and
so the node's line N is row N - 2.
"""

from __future__ import annotations

import csv
import io
import math
import sys
from collections.abc import Iterable, Mapping, Sequence
from datetime import date, datetime, time
from decimal import Decimal
from itertools import chain
from operator import itemgetter
from typing import Any, Protocol

from ._errors import InvalidError

# From this size on, neighbouring floats are more than a cent apart.
_COARSE = 2**46
# The columns of a book that comes as pairs, a mapping or a series without names.
_BOOK = ["cell", "amount"]


class ArrowFrame(Protocol):
    """A table of Polars, PyArrow, DuckDB or any library that has Arrow's stream interface."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


def encode(data: Any) -> bytes:
    if _is_pandas(data, "Series"):
        series = data.rename_axis(_BOOK[0]) if data.index.names == [None] else data
        data = series.to_frame(_BOOK[1] if series.name is None else series.name)
    if _is_pandas(data, "DataFrame"):
        return _parquet(_from_pandas(data))
    if hasattr(data, "__arrow_c_stream__"):
        return _parquet(_arrow().table(data))
    if isinstance(data, Mapping):
        if any(isinstance(own, str) or not isinstance(own, Iterable) for own in data.values()):
            return _csv(_BOOK, [data.keys(), data.values()])
        return _csv(data.keys(), data.values())
    if isinstance(data, Iterable):
        return _from_rows(list(data))
    raise TypeError(f"expected a path, a file, a frame or rows, not {type(data).__name__}")


def _is_pandas(data: object, kind: str) -> bool:
    return isinstance(data, getattr(sys.modules.get("pandas"), kind, ()))


def _arrow() -> Any:
    try:
        import pyarrow.parquet
    except ImportError as cause:
        raise ImportError("a frame needs pyarrow; install tidewater-client[arrow]") from cause
    return pyarrow


def _parquet(table: Any) -> bytes:
    arrow = _arrow()
    for place, field in enumerate(table.schema):
        # Parquet would keep only UTC, which may be another day.
        if arrow.types.is_timestamp(field.type) and field.type.tz:
            table = table.set_column(place, field.name, table[place].cast(arrow.string()))
        elif arrow.types.is_dictionary(field.type) and field.type.value_type == "string_view":
            plain = arrow.dictionary(field.type.index_type, arrow.large_string())
            table = table.set_column(place, field.name, table[place].cast(plain))
        elif arrow.types.is_float16(field.type):
            table = table.set_column(place, field.name, table[place].cast(arrow.float32()))
    content = io.BytesIO()
    arrow.parquet.write_table(
        table, content, use_dictionary=False, write_statistics=False, write_page_checksum=True
    )
    return content.getvalue()


def _from_pandas(frame: Any) -> Any:
    if any(name is not None and name not in frame.columns for name in frame.index.names):
        frame = frame.reset_index()
    columns = [_column(column) for _, column in frame.items()]
    return _arrow().table(columns, names=[str(name) for name in frame.columns])


def _column(column: Any) -> Any:
    arrow, kind = _arrow(), column.dtype
    # Categories and sparse columns have their values' type within their own.
    held = kind.categories.dtype if kind.name == "category" else getattr(kind, "subtype", kind)
    if held.kind == "f":
        width = "float32" if held.itemsize < 8 else "float64"
        return arrow.array(column.to_numpy(dtype=width, na_value=math.nan), from_pandas=True)
    is_plain = held is kind and kind.kind in "iubM" and not getattr(kind, "tz", None)
    if is_plain or kind.name in ("str", "string") or hasattr(kind, "pyarrow_dtype"):
        return arrow.array(column)
    return arrow.array(_spelled(column.astype(object).where(column.notna(), "").tolist()), "string")


def _from_rows(rows: list[Any]) -> bytes:
    """Mappings, named tuples, sequences below a header, or cells with their numbers."""
    if not rows:
        raise InvalidError('there are no rows; a nil return is [("cell", "amount")]')
    first = rows[0]
    if isinstance(first, Mapping):
        names = dict.fromkeys(chain.from_iterable(rows))
        return _csv(names, ([row.get(name) for row in rows] for name in names))
    if isinstance(first, str | bytes):
        raise TypeError("a row is a mapping or a sequence of values; give several files one by one")
    if len(set(map(len, rows))) > 1:
        raise InvalidError("the rows are not all of one length")
    is_pair = len(first) == len(_BOOK) and not isinstance(first[1], str)
    header = getattr(first, "_fields", _BOOK if is_pair else None) or rows.pop(0)
    return _csv(header, (map(itemgetter(at), rows) for at in range(len(first))))


def _csv(names: Iterable[Any], columns: Iterable[Iterable[Any]]) -> bytes:
    text = io.StringIO()
    # Quotes show that 1 and 234.50 in two columns are no 1,234.50.
    writer = csv.writer(text, quoting=csv.QUOTE_ALL)
    writer.writerow(names)
    writer.writerows(zip(*(_spelled(list(column)) for column in columns), strict=True))
    # Its byte-order mark overrides any encoding in a layout.
    return text.getvalue().encode("utf-8-sig")


def _spelled(values: list[Any]) -> list[str]:
    """A column of one usual type is spelled without a call for each value."""
    kinds = set(map(type, values))
    if kinds <= {str, int, Decimal}:
        texts = list(map(str, values))
        if Decimal not in kinds or "E" not in "".join(texts):
            return texts
    if kinds == {float} and sum(map(abs, values)) < _COARSE:
        return [text.removesuffix(".0") for text in map(repr, values)]
    if _are_days(values):
        values = [it.date() if isinstance(it, datetime) else it for it in values]
    return list(map(spell, values))


def spell(value: object) -> str:
    if isinstance(value, str):
        return str(value)
    if isinstance(value, Decimal):
        # Its zeros stay, since `1.10` and `1.1` are two identifiers.
        return f"{value:f}" if abs(value.adjusted()) < 100 else str(value)
    if isinstance(value, float):
        if abs(value) >= _COARSE:
            # It may have lost its cents. An exponent is refused unless it may be rounded.
            return f"{Decimal(repr(float(value))):e}"
        return "" if math.isnan(value) else repr(float(value)).removesuffix(".0")
    if isinstance(value, datetime) and not value.tzinfo and value.time() == time():
        return str(value.date())
    return "" if value is None else str(value)


def spell_option(value: object, data: object, column: str) -> str:
    """A value to be looked for is spelled as a frame's own are."""
    if not isinstance(value, datetime):
        return spell(value)
    held = _values(data, column)
    zones = (own.tzinfo for own in held if isinstance(own, datetime) and own.tzinfo)
    if value.tzinfo and (zone := next(zones, None)):
        value = value.astimezone(zone)
    # Beside other times, midnight is one snapshot of its day.
    return str(value.date() if _are_days(held) and value.time() == time() else value)


def _values(data: Any, column: str) -> list[object]:
    """The values of a pandas frame's column, in any letter case, or of its index."""
    if not _is_pandas(data, "DataFrame"):
        return []
    levels = ((name, data.index.get_level_values(at)) for at, name in enumerate(data.index.names))
    found: Iterable[tuple[object, Any]] = chain(data.items(), levels)
    own = next((own for name, own in found if str(name).lower() == column.lower()), None)
    return [] if own is None else list(own.dropna())


def _are_days(values: Sequence[object]) -> bool:
    """Whether their times are all midnight, in one zone. Otherwise a zone tells moments apart."""
    if not any(issubclass(kind, date) for kind in set(map(type, values))):
        return False
    moments = [value for value in values if isinstance(value, datetime)]
    are_midnights = all(moment.time() == time() for moment in moments)
    return are_midnights and len({str(moment.tzinfo) for moment in moments}) <= 1
