"""Turns a frame into Parquet. The header is line 1, and so the node's line N is row N - 2."""

from __future__ import annotations

import io
import math
from collections.abc import Iterator, Sized
from typing import Any, Protocol

from ._errors import InvalidError
from ._rows import BOOK, spell_name
from ._spelling import is_a, spell, spell_columns, unreadable

# Extensions of Arrow's whose values Parquet keeps. Others would be read as what stores them.
_EXTENSIONS = ("arrow.uuid", "arrow.json")


class ArrowFrame(Protocol):
    """A table of Polars, PyArrow, DuckDB or any library that has Arrow's stream interface."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


def is_frame(data: object) -> bool:
    is_pandas = is_a(data, "pandas", "Series") or is_a(data, "pandas", "DataFrame")
    return is_pandas or hasattr(data, "__arrow_c_stream__")


def encode_frame(data: Any, decimal: str | None) -> tuple[bytes, str | None]:
    """Also gives the decimal mark to read it with, if the text is not left to show that."""
    arrow, content = _arrow(), io.BytesIO()
    if is_a(data, "pandas", "Series"):
        if data.index.names == [None] and data.index.inferred_type == "integer" and len(data):
            raise InvalidError(
                "the series' index has integers and no name, so it may only number the rows; give "
                'the frame, or if they are cells, series.rename_axis("cell")'
            )
        series = data.rename_axis(BOOK[0]) if data.index.names == [None] else data
        data = series.to_frame(BOOK[1] if series.name is None else series.name)
    try:
        if is_a(data, "pandas", "DataFrame"):
            data, decimal = _from_pandas(data, decimal)
        table = arrow.table(data)
        if not table.num_rows and not isinstance(data, Sized):
            raise InvalidError("the stream is empty, or was read before; a nil return is a table")
        while any(arrow.types.is_struct(kind) for kind in table.schema.types):
            table = table.flatten()
        table = arrow.table([_storable(own) for own in table.columns], names=table.column_names)
        arrow.parquet.write_table(
            table, content, use_dictionary=False, write_statistics=False, write_page_checksum=True
        )
    except (arrow.ArrowException, UnicodeError) as cause:
        # Its message may quote a value.
        raise InvalidError(
            f"the frame is no table, or has a column that Arrow cannot write "
            f"({type(cause).__name__}); give only columns of text, numbers and dates"
        ) from None
    return content.getvalue(), decimal


def values_of(data: Any, column: str) -> Iterator[object]:
    """The values of a pandas frame's column, in any letter case, or of its index."""
    if is_a(data, "pandas", "DataFrame"):
        for name, own in _columns(data):
            if name.lower() == column.lower():
                yield from own.dropna()


def _arrow() -> Any:
    try:
        import pyarrow.parquet
    except ImportError as cause:
        raise ImportError("a frame needs pyarrow; install tidewater-client[arrow]") from cause
    return pyarrow


def _storable(column: Any) -> Any:
    """A column in a type of which Parquet loses nothing."""
    arrow, kind = _arrow(), column.type
    if arrow.types.is_dictionary(kind):
        held = arrow.large_string() if str(kind.value_type) == "string_view" else kind.value_type
        chunks = [chunk.dictionary.cast(held).take(chunk.indices) for chunk in column.chunks]
        return _storable(arrow.chunked_array(chunks, held))
    # Parquet would keep only UTC, which may be another day.
    if arrow.types.is_timestamp(kind) and kind.tz:
        return column.cast(arrow.string())
    if arrow.types.is_duration(kind):
        return arrow.repeat(unreadable("a duration"), len(column))
    if isinstance(kind, arrow.BaseExtensionType) and kind.extension_name not in _EXTENSIONS:
        return arrow.repeat(unreadable(f"a value of the type {kind.extension_name}"), len(column))
    return column


def _columns(frame: Any) -> Iterator[tuple[str, Any]]:
    """With each level of the index, unless it numbers the rows or repeats a column."""
    for at, name in enumerate(frame.index.names):
        level = frame.index.get_level_values(at)
        is_last = at == frame.index.nlevels - 1
        if name is None and is_last and level.inferred_type in ("integer", "empty"):
            continue
        if not any(own == name and _is_same(level, it) for own, it in frame.items()):
            yield spell_name(name), level.to_series()
    for name, column in frame.items():
        yield spell_name(name), column


def _is_same(level: Any, column: Any) -> bool:
    return list(map(spell, level)) == list(map(spell, column))


def _from_pandas(frame: Any, decimal: str | None) -> tuple[Any, str | None]:
    arrow, named = _arrow(), list(_columns(frame))
    arrays = [_typed(column) for _, column in named]
    others = {at: column for at, (_, column) in enumerate(named) if arrays[at] is None}
    values = [own.astype(object).tolist() for own in others.values()]
    texts, decimal = spell_columns(values, decimal)
    for at, spelled in zip(others, texts, strict=True):
        arrays[at] = arrow.array(spelled, "string")
    return arrow.table(arrays, names=[name for name, _ in named]), decimal


def _typed(column: Any) -> Any:
    """A column as Arrow's, or `None` if it holds text or objects."""
    arrow, kind = _arrow(), column.dtype
    # Categories and sparse columns have their values' type within their own.
    held = kind.categories.dtype if kind.name == "category" else getattr(kind, "subtype", kind)
    if held.kind == "f" and not kind.name.startswith("interval"):
        # A type that has a null of its own does not use NaN for one.
        if hasattr(column.array, "__arrow_array__"):
            return arrow.array(column)
        floats = column.to_numpy(dtype=f"float{8 * held.itemsize}", na_value=math.nan)
        return arrow.array(floats, from_pandas=True)
    if hasattr(kind, "pyarrow_dtype"):
        if arrow.types.is_dictionary(kind.pyarrow_dtype):
            has_floats = arrow.types.is_floating(kind.pyarrow_dtype.value_type)
            return arrow.array(column) if has_floats else None
        return None if kind.kind in "SU" else arrow.array(column)
    is_plain = held is kind and kind.kind in "iubM" and not getattr(kind, "tz", None)
    return arrow.array(column) if is_plain else None
