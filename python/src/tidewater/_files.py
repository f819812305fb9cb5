"""Turns a path or a pandas frame into the bytes of a CSV file."""

from __future__ import annotations

import csv
import io
import os
from dataclasses import dataclass, field
from decimal import Decimal
from numbers import Integral
from pathlib import Path
from typing import TYPE_CHECKING, Literal, TypeAlias

from ._errors import InvalidError

if TYPE_CHECKING:
    import pandas

Data: TypeAlias = "str | os.PathLike[str] | pandas.DataFrame"
DecimalMark: TypeAlias = Literal["point", "comma"]

# The node's own limit. Checking it here spares reading and sending a file that it would refuse.
MAX_FILE_BYTES = 256 << 20


@dataclass(frozen=True)
class File:
    name: str
    content: bytes = field(repr=False)
    decimal: DecimalMark | None

    def as_json(self) -> dict[str, str | None]:
        try:
            text = self.content.decode()
        except UnicodeDecodeError:
            raise InvalidError(f"{self.name}: this is not UTF-8 text; save it as UTF-8") from None
        return {"name": self.name, "text": text, "decimal": self.decimal}


def load(data: Data, decimal: DecimalMark | None) -> File:
    if isinstance(data, str | os.PathLike):
        with Path(data).open("rb") as stream:
            file = File(os.fspath(data), stream.read(MAX_FILE_BYTES + 1), decimal)
    elif not hasattr(data, "columns"):
        raise TypeError(f"expected a path or a pandas frame, not {type(data).__name__}")
    elif decimal == "comma":
        raise InvalidError("a frame's numbers take a decimal point; convert them to Decimal")
    else:
        file = File("the frame", _to_csv(data), "point")
    if len(file.content) > MAX_FILE_BYTES:
        raise InvalidError(f"{file.name}: is over the limit of {MAX_FILE_BYTES >> 20} MiB")
    return file


def _to_csv(frame: pandas.DataFrame) -> bytes:
    """The header is line 1, so the node's line N is the frame's row N - 2."""
    if any(name is not None and name not in frame.columns for name in frame.index.names):
        frame = frame.reset_index()
    columns = []
    for name, column in frame.items():
        values = column.astype(object).where(column.notna(), "").tolist()
        columns.append([v if type(v) is str else _exact(v, str(name)) for v in values])
    text = io.StringIO()
    writer = csv.writer(text)
    writer.writerow(frame.columns)
    writer.writerows(zip(*columns, strict=True))
    return text.getvalue().encode()


def _exact(value: object, column: str) -> str:
    if isinstance(value, Decimal):
        digits = str(value)
        if "E" in digits and abs(value.adjusted()) < 100:
            digits = f"{value:f}"
        # Arithmetic leaves zeros such as those of 1.2500, which would pass for decimal places.
        return digits.rstrip("0").rstrip(".") if "." in digits and "E" not in digits else digits
    if isinstance(value, str | Integral):
        return str(value)
    raise InvalidError(
        f"the frame's column {column!r} holds {type(value).__name__} values, and only str, int "
        "and Decimal are exact; read it with dtype=str, convert it, or leave it out"
    )
