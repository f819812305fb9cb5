"""Spells the values of a stated list of types exactly, and marks all others as unreadable.

Only the node knows which columns are used. It refuses a marked value in any of those.
"""

from __future__ import annotations

import math
import re
import sys
from collections.abc import Iterable, Sequence
from datetime import date, datetime, time
from decimal import Decimal
from typing import Any
from uuid import UUID

from ._errors import InvalidError

_UNREADABLE = "\uffff"
# From these sizes on, neighbouring floats of so many bytes are more than a cent apart.
_COARSE = {2: 2**4, 4: 2**17, 8: 2**46}
# The digits that a spreadsheet keeps, and the size from which they would lose the cents.
_DIGITS, _LONG = 15, 1e13
# A point or comma that may mark decimals or thousands.
_TWOFOLD = re.compile(r"\d[.,]\d{3}(?!\d)")
# A space, which tells the node that the stated decimal mark does not hold for the text before it.
_OWN_MARK = "\u1680"
# Another, which tells it to take the dust off a float with more than so many places.
_FLOAT, _PLACES = "\u2000", 6


def is_a(value: object, module: str, kind: str) -> bool:
    """As `isinstance`, without importing a library that the caller does not use."""
    return isinstance(value, getattr(sys.modules.get(module), kind, ()))


def unreadable(what: str) -> str:
    return _UNREADABLE + what


def spell_columns(
    columns: Sequence[list[Any]], decimal: str | None
) -> tuple[list[list[str]], str | None]:
    """Also gives the decimal mark that the node must be told, if any.

    Text is read as a file's is, unless numbers had to be spelled beside it. Those have a point,
    which then overrides any layout's mark, so text that depends on the mark is no amount.
    """
    texts = [_spell_column(column) for column in columns]
    both = list(zip(columns, texts, strict=True))
    if decimal == "point" or not any(_has_fraction(*column) for column in both):
        return texts, decimal
    if decimal is not None:
        raise InvalidError(
            "a frame's numbers take a decimal point; give all as numbers, or as text"
        )
    for values, spelled in both:
        if any(issubclass(kind, str | bytes) for kind in set(map(type, values))):
            for at in [at for at, text in enumerate(spelled) if _TWOFOLD.search(text)]:
                spelled[at] += _OWN_MARK if isinstance(values[at], str | bytes) else ""
    return texts, "point"


def _has_fraction(values: list[Any], texts: list[str]) -> bool:
    if set(map(type, values)) <= {str, int}:
        return False
    pointed = (value for value, text in zip(values, texts, strict=True) if "." in text)
    return any(isinstance(it, Decimal | float) or is_a(it, "numpy", "floating") for it in pointed)


def _spell_column(values: list[Any]) -> list[str]:
    """A column of one usual type is spelled without a call for each value."""
    kinds = set(map(type, values))
    if kinds <= {str, int, Decimal}:
        texts = list(map(str, values))
        if Decimal not in kinds or not re.search("[EeN]", "".join(texts)):
            return texts
    # Each fraction is marked, since a secret key 2030.1 may have been 2030.10.
    return [_spell_float(float(it), 0) if isinstance(it, float) else spell(it) for it in values]


def spell(value: Any) -> str:
    # A subclass, such as an enumeration, may print itself in another way.
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, int) and not isinstance(value, bool):
        return int.__repr__(value)
    if isinstance(value, float):
        return _spell_float(float(value))
    if isinstance(value, Decimal):
        return _spell_decimal(Decimal(value))
    pandas = sys.modules.get("pandas")
    if value is None or (pandas and (value is pandas.NA or value is pandas.NaT)):
        return ""
    if isinstance(value, datetime):
        return str(value).removesuffix(" 00:00:00")
    if isinstance(value, bool | date | time | UUID):
        return str(value)
    if isinstance(value, bytes):
        try:
            return value.decode()
        except UnicodeDecodeError:
            return unreadable("bytes that are not UTF-8")
    if is_a(value, "pandas", "Period") or is_a(value, "pandas", "Interval"):
        return str(value)
    if is_a(value, "numpy", "generic") and (text := _spell_numpy(value)) is not None:
        return text
    return unreadable(f"a value of the type {type(value).__name__.rstrip('0123456789')}")


def _spell_decimal(value: Decimal) -> str:
    if value.is_nan():
        return "NaN"
    # Its zeros stay, since `1.10` and `1.1` are two identifiers.
    return f"{value:f}" if abs(value.adjusted()) < 100 else str(value)


def _spell_float(value: float, places: int = _PLACES) -> str:
    """As the node spells a workbook's or a frame's."""
    size = abs(value)
    if not size < _COARSE[8]:
        return _spell_coarse(value)
    if value.is_integer():
        return str(int(value))
    text = f"{value:.{_DIGITS}g}" if size < _LONG else repr(value)
    text = f"{Decimal(text):f}" if "e" in text else text
    return text + _FLOAT if len(text.partition(".")[2]) > places else text


def _spell_coarse(value: float) -> str:
    """It may have lost its cents. An exponent is refused unless it may be rounded."""
    return "" if math.isnan(value) else f"{Decimal(repr(value)):e}"


def _spell_numpy(value: Any) -> str | None:
    kind = value.dtype.kind
    if kind in "biu":
        return str(value)
    if kind == "f" and value.itemsize in _COARSE:
        # Widened, its 0.1 would be 0.10000000149.
        is_fine = abs(value) < _COARSE[value.itemsize]
        return _spell_float(float(str(value))) if is_fine else _spell_coarse(float(value))
    if kind == "M":
        moment = _from_datetime64(value)
        return None if moment is value else spell(moment)
    return None


def _from_datetime64(value: Any) -> Any:
    """A `date` or a `datetime`, as its unit says. One outside Python's calendar stays as it is."""
    moment = value.item()
    if isinstance(moment, int):
        moment = value.astype("datetime64[us]").item()
    return value if isinstance(moment, int) else moment


def spell_amount(name: str, value: object) -> str:
    if isinstance(value, float) or is_a(value, "numpy", "floating"):
        raise InvalidError(f"{name} is a float; give it as a str, int or Decimal")
    return spell_option(value, ())


def spell_option(value: object, held: Iterable[object]) -> str:
    """A value to be looked for is spelled as those that its column holds."""
    if is_a(value, "numpy", "datetime64"):
        value = _from_datetime64(value)
    if isinstance(value, datetime):
        moments = [own for own in held if isinstance(own, datetime)]
        zone = next((own.tzinfo for own in moments if own.tzinfo), None)
        if value.tzinfo:
            return str(value.astimezone(zone or value.tzinfo))
        # Beside other times, midnight is one snapshot of its day.
        are_days = moments and not zone and all(own.time() == time() for own in moments)
        return spell(value) if are_days else str(value)
    text = spell(value)
    if text.startswith(_UNREADABLE):
        raise InvalidError(f"an option has {text[1:]}; give text, a number or a date")
    return text
