"""Turns plain rows, columns or a mapping of cells into CSV, and refuses any other shape.

The header is line 1, and so the node's line N is row N - 2.
"""

from __future__ import annotations

import csv
import io
import math
import sys
from array import array as Array
from collections.abc import Iterable, KeysView, Mapping, Sequence, Set, Sized
from decimal import Decimal
from itertools import chain
from operator import itemgetter
from typing import Any

from ._errors import InvalidError
from ._spelling import is_a, spell, spell_columns

BOOK = ("cell", "amount")
"""The columns of a book that comes as pairs, a mapping or a series without names."""

_Table = tuple[Sequence[Any], list[list[Any]]]


def encode_rows(data: Any, decimal: str | None) -> tuple[bytes, str | None]:
    """Also gives the decimal mark to read it with, if the text is not left to show that."""
    if not isinstance(data, Iterable):
        raise TypeError(f"expected a path, a file, a frame or rows, not {type(data).__name__}")
    names, columns = _from_mapping(data) if isinstance(data, Mapping) else _from_rows(list(data))
    texts, decimal = spell_columns(columns, decimal)
    out = io.StringIO()
    # In a file of commas, or one that shows no separator, the node takes 1,500 for thousands.
    end = ";\n" if len(names) == 1 else "\n"
    writer = csv.writer(out, delimiter=";", lineterminator=end, quoting=csv.QUOTE_ALL)
    writer.writerow(map(spell_name, names))
    writer.writerows(zip(*texts, strict=True))
    # Its byte-order mark overrides any encoding in a layout. The node refuses a lone surrogate.
    return out.getvalue().encode("utf-8-sig", "surrogatepass"), decimal


def spell_name(name: object) -> str:
    return spell(name) if name is None or isinstance(name, str) else str(name)


def _from_mapping(data: Mapping[Any, Any]) -> _Table:
    """Columns by their names, or amounts by their cells."""
    values = list(data.values())
    kinds = set(map(type, values))
    are_columns = {issubclass(it, Iterable) and not issubclass(it, str | bytes) for it in kinds}
    if are_columns == {False}:
        return BOOK, [list(data), values]
    if False in are_columns:
        raise InvalidError("a mapping has both columns and single values; give each a whole column")
    if any(issubclass(it, Mapping | Set) and not issubclass(it, KeysView) for it in kinds):
        raise InvalidError(
            "a column is a mapping or a set, which puts no value in a row; give the frame itself, "
            'or its to_dict("list")'
        )
    indexes = [column.index for column in values if is_a(column, "pandas", "Series")]
    if not all(index.equals(indexes[0]) for index in indexes):
        raise InvalidError("the columns are series with different indexes; put them in one frame")
    columns = [_listed(column) for column in values]
    if len(set(map(len, columns))) > 1:
        raise InvalidError("the columns are not all of one length")
    if values and not columns[0] and not all(isinstance(column, Sized) for column in values):
        raise InvalidError("the columns are empty, or were read before; a nil return has lists")
    return list(data), columns


def _listed(column: Any) -> list[Any]:
    if isinstance(column, Array | memoryview) and memoryview(column).format[-1] in "ef":
        raise InvalidError("an array of narrow floats may have lost its cents; give one of doubles")
    own = values = list(column.to_pylist() if hasattr(column, "to_pylist") else column)
    # A series widens narrow floats as it gives them out, which hides that they lost their cents.
    if narrow := _narrow_type(column):
        values = [narrow(it) if isinstance(it, float) else it for it in own]
    if not _has_own_null(column):
        return values
    return [Decimal("NaN") if _is_nan(it) else value for it, value in zip(own, values, strict=True)]


def _narrow_type(column: Any) -> Any:
    """NumPy's type for a column's floats, if they are narrower than Python's."""
    numpy = sys.modules.get("numpy")
    if not (numpy and hasattr(column, "to_numpy")):
        return None
    in_pandas = getattr(getattr(column, "dtype", None), "pyarrow_dtype", None)
    # NumPy would get an Arrow dictionary with nulls as objects.
    if (kind := column.type if hasattr(column, "to_pylist") else in_pandas) is not None:
        held = str(getattr(kind, "value_type", kind))
        return {"float": numpy.float32, "halffloat": numpy.float16}.get(held)
    kind = numpy.asarray(column).dtype
    return kind.type if kind.kind == "f" and kind.itemsize < 8 else None


def _has_own_null(column: Any) -> bool:
    """Whether NaN is no blank there."""
    null = getattr(getattr(column, "dtype", None), "na_value", math.nan)
    return hasattr(column, "to_pylist") or is_a(column, "polars", "Series") or not _is_nan(null)


def _is_nan(value: object) -> bool:
    return isinstance(value, float) and math.isnan(value)


def _from_rows(rows: list[Any]) -> _Table:
    """Mappings, rows that name their fields, sequences below a header, or cells with numbers."""
    if not rows:
        raise InvalidError('there are no rows; a nil return is [("cell", "amount")]')
    kinds = set(map(type, rows))
    if all(issubclass(kind, Mapping) for kind in kinds):
        keys = list(dict.fromkeys(chain.from_iterable(rows)))
        return keys, [[row.get(key) for row in rows] for key in keys]
    headers = {None} if kinds <= {tuple, list} else set(map(_names, rows))
    if len(headers) > 1:
        raise InvalidError("the rows do not all have the same names in the same order")
    if len(set(map(len, rows))) > 1:
        raise InvalidError("the rows are not all of one length")
    header, first = headers.pop(), rows[0]
    if header is None and len(first) == len(BOOK) and not isinstance(first[1], str):
        # Another class may have names of its own, and its second column may be no amount.
        if not (kinds <= {tuple, list} or is_a(first, "numpy", "ndarray")):
            raise TypeError(f"a pair is a tuple or a list, not {type(first).__name__}")
        header = BOOK
    rows = rows if kinds <= {tuple, list} else list(map(tuple, rows))
    header = header or rows.pop(0)
    return header, [list(map(itemgetter(at), rows)) for at in range(len(first))]


def _names(row: Any) -> tuple[Any, ...] | None:
    """The names of a row's fields, unless it is a bare sequence."""
    if is_a(row, "numpy", "void") or is_a(row, "numpy", "ndarray"):
        names: tuple[str, ...] | None = row.dtype.names
        return names
    if not isinstance(row, str | bytes | bytearray | Mapping):
        # Those of named tuples, and of Spark's rows.
        for attribute in ("_fields", "__fields__"):
            if hasattr(row, attribute):
                return tuple(getattr(row, attribute))
        if hasattr(row, "cursor_description"):
            return tuple(column[0] for column in row.cursor_description)
        if hasattr(row, "keys"):
            return tuple(row.keys())
        if isinstance(row, Sequence):
            return None
    raise TypeError(
        f"all rows are mappings, or all are sequences of values, and one is {type(row).__name__}; "
        "give several files one by one"
    )
