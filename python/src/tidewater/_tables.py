"""Tables, as rows and as pandas frames."""

from __future__ import annotations

from dataclasses import dataclass, field
from decimal import Decimal
from functools import cached_property
from importlib.util import find_spec
from typing import TYPE_CHECKING, Any, Literal

if TYPE_CHECKING:
    import pandas

# The columns whose values are 0 or 1.
_FLAGS = {"alert", "concentrated", "breach"}
# The digits of a 64-bit integer. Arrow can multiply two decimals of this many.
_NARROW = 18


@dataclass(frozen=True)
class Column:
    name: str
    places: int | None
    """`None` if it holds text."""
    values: list[str | None] = field(repr=False)

    def exact(self) -> list[str | None] | list[Decimal | None]:
        if self.places is None:
            return self.values
        return [None if text is None else Decimal(text) for text in self.values]

    def series(self, floats: bool) -> pandas.Series[Any]:
        import pandas

        if self.places is None:
            return pandas.Series(self.values, dtype="string")
        text = pandas.Series(self.values, dtype=object)
        if self.places == 0 and self.name in _FLAGS and set(self.values) <= {"0", "1", None}:
            flags = text == "1"
            return flags.astype("boolean").mask(text.isna()) if None in self.values else flags
        longest = max(map(len, filter(None, self.values)), default=0)
        sizes = (abs(int(value)) for value in filter(None, self.values))
        if self.places == 0 and (longest <= _NARROW or max(sizes) < 2**63):
            whole = [None if value is None else int(value) for value in self.values]
            return pandas.Series(whole, dtype="Int64" if None in whole else "int64")
        if floats:
            return text.astype("float64")
        if not find_spec("pyarrow"):
            return pandas.Series(self.exact(), dtype=object)
        import pyarrow

        # The point is no digit.
        digits = max(longest - (self.places > 0), self.places)
        kind = pyarrow.decimal128 if digits <= _NARROW else pyarrow.decimal256
        exact = kind(max(digits, _NARROW), self.places)
        values = pyarrow.array(self.values, pyarrow.string()).cast(exact)
        return pandas.Series(values, dtype=pandas.ArrowDtype(exact))


@dataclass(frozen=True)
class Table:
    """One table of a result or a report."""

    columns: list[Column]

    @cached_property
    def rows(self) -> list[dict[str, str | Decimal | None]]:
        """Identifiers are `str`, numbers are `Decimal`, and suppressed values are `None`."""
        names = [column.name for column in self.columns]
        rows = zip(*(column.exact() for column in self.columns), strict=True)
        return [dict(zip(names, row, strict=True)) for row in rows]

    def to_pandas(self, *, numbers: Literal["exact", "float"] = "exact") -> pandas.DataFrame:
        """The table as a frame. Alerts are booleans, and whole numbers are integers.

        Other numbers are exact decimals, or with `numbers="float"` floats, which all of pandas
        can work on and which lose cents above 70 trillion.
        """
        import pandas

        return pandas.DataFrame({own.name: own.series(numbers == "float") for own in self.columns})
