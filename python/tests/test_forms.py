"""One random book, in every format and shape, gives the figures that it was made from."""

import csv
import gzip
import io
import random
import sqlite3
from array import array
from collections import namedtuple
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo

import numpy
import openpyxl
import pandas
import polars
import pyarrow
import pyarrow.parquet
import pytest

from tidewater import Client, InvalidError
from tidewater._tables import Column, Table

CELLS = ["a", "007", "7", "Zürich, AG", 'say "b"', "1.10"]


class Side(str, Enum):  # noqa: UP042, since a StrEnum prints as its value
    LONG = "Long"
    SHORT = "Short"


@pytest.fixture(scope="module")
def node(folders: list[Path]) -> Client:
    """A node that has approved the session `forms`, which never opens."""
    client = Client.from_folder(folders[2])
    client.approve("forms", [{"cell": cell, "group": "g", "limit": 1} for cell in CELLS])
    return client


@dataclass
class Book:
    columns: dict[str, list[Any]]
    options: dict[str, Any]
    figures: tuple[int, Decimal, Decimal]
    """Its rows, net and gross."""
    has_two_days: bool
    """Whether its filter names a day, and its times are on another in UTC."""


def make_book(rng: random.Random) -> Book:
    night = date(2030, rng.randint(1, 12), rng.randint(1, 14))
    zone = ZoneInfo(rng.choice(["UTC", "Asia/Tokyo", "Europe/Paris", "America/New_York"]))
    clock = time(rng.choice([0, 17, 23]))
    dating = rng.choice(["date", "naive", "zoned", "zoned", "dmy", "mdy"])

    def dated(day: date) -> Any:
        return {
            "date": day,
            "naive": datetime.combine(day, clock),
            "zoned": datetime.combine(day, clock, zone),
            "dmy": f"{day:%d.%m.%Y}",
            "mdy": f"{day.month}/{day.day}/{day:%y}",
        }[dating]

    pairs: list[Any] = [("Long", "Short"), tuple(Side), (1, -1), (1.0, -1.0), (False, True)]
    long, short = rng.choice(pairs)
    kinds: list[Any] = [Decimal, float, str, lambda it: str(it).replace(".", ",")]
    number, role = rng.choice(kinds), rng.choice(["date", "day", "moment"])
    rows, sums, kept = [], dict.fromkeys(CELLS, Decimal(0)), 0
    for row in range(rng.randint(3, 30)):
        days = [night, night + timedelta(1), night - timedelta(1)]
        days += [night.replace(month=night.day, day=night.month)] if night.day <= 12 else []
        day = night if row == 0 or role == "date" else rng.choice(days)
        desk = 2 if row == 0 else rng.choice([2, 2, 20])
        cell, side = rng.choice(CELLS), rng.choice([long, short])
        amount = Decimal(rng.randint(1, 10 ** rng.randint(3, 13))).scaleb(-2)
        rows.append((cell, number(amount), side, desk, dated(day), "USD", rng.random()))
        if (day, desk) == (night, 2):
            sums[cell] += -amount if side == short else amount
            kept += 1
    names = ["cell", "amount", "side", "desk", "as_of", "ccy", "price"]
    columns = [(name, [row[at] for row in rows]) for at, name in enumerate(names)]
    rng.shuffle(columns)
    when = {"date": {}, "day": {"as_of": "{date}"}, "moment": {"as_of": dated(night)}}[role]
    options = {
        "where": {"desk": 2, **when},
        "negate": {"side": short},
        "constant": {"ccy": "USD"},
        "ignore": ["price"],
        "expect_date": night,
        "date": "as_of" if role == "date" else None,
        "date_order": dating if dating in ("dmy", "mdy") else None,
    }
    figures = kept, sum(sums.values(), Decimal(0)), sum(map(abs, sums.values()), Decimal(0))
    in_utc = datetime.combine(night, clock, zone).astimezone(ZoneInfo("UTC")).date()
    has_two_days = (dating, role) == ("zoned", "day") and in_utc != night
    return Book(dict(columns), options, figures, has_two_days)


def files(columns: dict[str, list[Any]], rng: random.Random) -> Iterator[tuple[str, bytes]]:
    rows = [list(columns)]
    rows += [
        [getattr(it, "value", it) for it in row] for row in zip(*columns.values(), strict=True)
    ]
    for separator in ",;\t|":
        text = io.StringIO()
        csv.writer(text, delimiter=separator).writerows(rows)
        content = text.getvalue().encode(rng.choice(["utf-8", "utf-8-sig", "utf-16"]))
        yield f"text with {separator!r}", rng.choice([content, gzip.compress(content)])

    workbook, saved = openpyxl.Workbook(), io.BytesIO()
    for row in rows:
        # A workbook's times have no zone.
        workbook.active.append([str(it) if getattr(it, "tzinfo", None) else it for it in row])
    workbook.save(saved)
    yield "xlsx", saved.getvalue()

    encodings = ["PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"]
    for compression in ["none", "snappy", "zstd", "gzip", "lz4"]:
        saved = io.BytesIO()
        pyarrow.parquet.write_table(
            pyarrow.table(columns),
            saved,
            compression=compression,
            row_group_size=rng.choice([2, 100]),
            data_page_version=rng.choice(["1.0", "2.0"]),
            write_page_checksum=rng.random() < 0.5,
            write_page_index=rng.random() < 0.5,
            use_dictionary=rng.sample(["amount", "as_of", "ccy"], 2),
            column_encoding={"cell": rng.choice(encodings)},
        )
        yield f"Parquet with {compression}", saved.getvalue()
    saved = io.BytesIO()
    polars.DataFrame(pyarrow.table(columns)).write_parquet(saved)
    yield "Parquet of Polars", saved.getvalue()


def shapes(columns: dict[str, list[Any]]) -> dict[str, Any]:
    rows = list(zip(*columns.values(), strict=True))
    frame, table = pandas.DataFrame(columns), pyarrow.table(columns)
    encoded = [column.dictionary_encode() for column in table.columns]
    return {
        "columns": columns,
        "NumPy columns": {name: frame[name].to_numpy() for name in columns},
        "series": dict(frame.items()),
        "Arrow columns": dict(zip(columns, table.columns, strict=True)),
        "mappings": [dict(zip(columns, row, strict=True)) for row in rows],
        "sequences": [list(columns), *rows],
        "named tuples": frame.itertuples(index=False),
        "records": frame.to_records(index=False),
        "pandas": frame,
        "pandas, reversed": frame.iloc[::-1],
        "pandas objects": frame.astype(object),
        "pandas categories": frame.astype("category"),
        "pandas with an index": frame.set_index(["as_of", "cell"]),
        "pandas with an index in part": frame.set_index(["side", "cell"], drop=False).drop(
            columns="side"
        ),
        "pandas on Arrow": table.to_pandas(types_mapper=pandas.ArrowDtype),
        "Arrow": table,
        "Arrow dictionaries": pyarrow.table(encoded, names=list(columns)),
        "Polars": polars.DataFrame(table),
    }


@pytest.mark.parametrize("seed", range(60))
def test_every_form_of_a_book_gives_its_figures(node: Client, seed: int) -> None:
    rng = random.Random(seed)
    book = make_book(rng)
    for name, form in [*files(book.columns, rng), *shapes(book.columns).items()]:
        try:
            (totals,) = node.check("forms", form, **book.options)
        except InvalidError as refusal:
            if "has a decimal comma" in str(refusal):
                # The client had to spell the prices, with a point.
                assert "," in str(book.columns["amount"][0]) and not isinstance(form, bytes), name
            else:
                is_twofold = book.has_two_days and name.startswith("Parquet")
                assert is_twofold and "in its own zone" in str(refusal), (name, book)
        else:
            assert (totals.rows, totals.net, totals.gross) == book.figures, (name, book)


def selected(columns: str) -> list[sqlite3.Row]:
    with closing(sqlite3.connect(":memory:")) as base:
        base.row_factory = sqlite3.Row
        return base.execute(f"select 'a' as cell, {columns}").fetchall()


def frame(amounts: list[int], index: Any = None) -> pandas.DataFrame:
    return pandas.DataFrame({"cell": "a", "amount": amounts}, index=index)


NARROW = numpy.array([654321.07], "float32")
Row = namedtuple("Row", "cell amount")
Swapped = namedtuple("Swapped", "amount cell")
REFUSED: dict[str, tuple[Any, str]] = {
    "to_dict": (frame([900], [7]).to_dict(), "a column is a mapping"),
    "a set": ({"cell": ["a", "7"], "amount": {1, 2}}, "or a set"),
    "a single value": ({"cell": "a", "amount": [1]}, "both columns and single values"),
    "short columns": ({"cell": ["a"], "amount": [1, 2]}, "one length"),
    "unaligned series": ({"cell": frame([1]).cell, "amount": frame([1], [5]).amount}, "indexes"),
    "narrow rows": (list(zip("a", NARROW, strict=True)), "exponent"),
    "a narrow column": ({"cell": ["a"], "amount": NARROW}, "exponent"),
    "a narrow series": (dict(frame([98765432]).astype({"amount": "float32"}).items()), "exponent"),
    "a narrow array": ({"cell": ["a"], "amount": array("f", [98765432.1])}, "narrow floats"),
    "half floats": (frame([2049]).astype({"amount": "float16"}), "exponent"),
    "an index of words": (frame([100, 100], ["rates", "Total"]), "no role"),
    "an index of days": (frame([1, 2], pandas.date_range("2030-01-30", periods=2)), "no role"),
    "an index of sides": (pandas.concat({1: frame([100]), -1: frame([30])}), "no role"),
    "sqlite3": (selected("700 as trade_id"), "cell,trade_id"),
    "records": (frame([5]).set_axis(["cell", "limit"], axis=1).to_records(False), "cell,limit"),
    "other names": ([Row(7, 900), Swapped(7, 7)], "the same names"),
    "rows of two kinds": ([("7", 5), {7: 1, 5: 2}], "all rows are mappings"),
    "rows that are sets": ([{7, 900}], "sequences of values"),
    "a duration": ([("a", numpy.timedelta64(5, "ns"))], "the type timedelta"),
    "wide integers": (polars.DataFrame(frame([5])).cast({"amount": polars.Int128}), "Arrow cannot"),
}


@pytest.mark.parametrize("name", REFUSED)
def test_any_other_shape_is_refused_with_its_cause(node: Client, name: str) -> None:
    book, cause = REFUSED[name]
    with pytest.raises((InvalidError, TypeError), match=cause):
        node.check("forms", book)


def test_rows_of_a_database_go_by_their_names(node: Client) -> None:
    rows = selected("'Short' as side, 700 as amount")
    assert node.check("forms", rows, negate={"side": Side.SHORT})[0].net == -700


def test_a_value_of_another_type_matters_only_where_it_is_used(node: Client) -> None:
    for side in [["Short"], Enum("Side", ["Short"]).Short, object()]:  # type: ignore[attr-defined]
        rows = [{"cell": "a", "amount": 5, "side": side}]
        for book in (rows, pandas.DataFrame(rows)):
            assert node.check("forms", book, ignore=["side"])[0].net == 5
            with pytest.raises(InvalidError, match='"side" has a value of the type'):
                node.check("forms", book, negate={"side": "Short"})
    with pytest.raises(InvalidError, match="an option has a value of the type list"):
        node.check("forms", rows, where={"cell": ["a", "7"]})


def test_text_in_a_frame_has_its_layouts_decimal_mark(node: Client, tmp_path: Path) -> None:
    layout = tmp_path / "layout.txt"
    layout.write_text("gross = 1000..50000\ndecimal = comma\nignore = price\n")
    text: dict[str, Any] = {"cell": ["a", "7"], "amount": ["1.500", "-900"]}
    numbers = text | {"amount": [Decimal("1500.000"), Decimal("-900.000")]}
    makers: list[Any] = [dict, pandas.DataFrame, polars.DataFrame]
    for make in makers:
        assert node.check("forms", make(text), layout=layout)[0].net == 600
        assert node.check("forms", make(numbers), layout=layout)[0].net == 600
    with pytest.raises(InvalidError, match="may group thousands"):
        node.check("forms", text | {"price": [0.5, 1.5]}, layout=layout)
    for amount in ["1.500".rjust(12), "(     1.500     )", "Schilling 1.500"]:
        book = {"cell": ["a"], "amount": [amount], "price": [0.5]}
        with pytest.raises(InvalidError, match="may group thousands"):
            node.check("forms", book, layout=layout, symbol="Schilling")


def test_a_label_may_look_like_a_number_of_either_mark(node: Client) -> None:
    cells = ["UST 4.125", "100.200"]
    node.approve("coupons", [{"cell": it, "group": it, "limit": Decimal("1.50")} for it in cells])
    rows = [{"cell": it, "amount": Decimal("900.250"), "desk": "1,000"} for it in cells]
    for book in (rows, pandas.DataFrame(rows)):
        assert node.check("coupons", book, where={"desk": "1,000"})[0].net == Decimal("1800.50")
    assert node.check("coupons", b"cell,amount\nUST 4.125,5\n")[0].net == 5


def test_a_midnight_of_numpy_is_one_moment(node: Client) -> None:
    book = frame([100, 120]).assign(at=[datetime(2030, 1, 31), datetime(2030, 1, 31, 17)])
    for unit, net in [("ns", 100), ("us", 100), ("h", 100), ("D", 220)]:
        wanted = book["at"].to_numpy().min().astype(f"datetime64[{unit}]")
        assert node.check("forms", book, where={"at": wanted}, ignore=["at"])[0].net == net


def test_nan_is_a_blank_only_where_pandas_has_no_other(node: Client) -> None:
    def net(book: Any) -> Decimal:
        return node.check("forms", book, columns={"amount": "long-short"})[0].net

    table = pyarrow.table({"cell": ["a"], "long": [float("nan")], "short": [5]})
    assert net(table.to_pandas()) == net(table.to_pandas().to_dict("records")) == -5
    exact = table.to_pydict() | {"long": [Decimal("NaN")]}
    on_arrow = table.to_pandas(types_mapper=pandas.ArrowDtype)
    frames = [table, polars.DataFrame(table), on_arrow]
    by_column = [{name: frame[name] for name in exact} for frame in frames]
    for book in (*frames, *by_column, exact, pandas.DataFrame(exact)):
        with pytest.raises(InvalidError, match="is NaN"):
            net(book)


def test_a_stream_that_was_read_is_no_nil_return(node: Client) -> None:
    table = pyarrow.table({"cell": ["a"], "amount": [5]})
    stream = table.to_reader()
    assert node.check("forms", stream)[0].net == 5
    with pytest.raises(InvalidError, match="was read before"):
        node.check("forms", stream)
    with pytest.raises(InvalidError, match="were read before"):
        node.check("forms", {"cell": iter([]), "amount": iter([])})
    assert node.check("forms", table.slice(0, 0))[0].net == 0


def test_a_whole_number_of_nineteen_digits_is_no_float() -> None:
    table = Table([Column("count", 0, [str(2**62 + 1)])])
    assert table.to_pandas(numbers="float")["count"].tolist() == [2**62 + 1]


def test_rows_of_text_show_no_decimal_mark_by_their_separator(node: Client) -> None:
    rows = list(csv.DictReader(io.StringIO("cell;amount\na;1,500\n"), delimiter=";"))
    with pytest.raises(InvalidError, match="is ambiguous"):
        node.check("forms", rows)
    assert node.check("forms", rows, decimal="point")[0].net == 1500


def test_a_float_in_a_row_loses_its_dust(node: Client) -> None:
    rows = [("a", 1000000.1 - 1000000)]
    assert node.check("forms", rows)[0].net == Decimal("0.10")
    assert node.check("forms", rows, round="floor")[0].net == Decimal("0.10")
    with pytest.raises(InvalidError, match="decimal places"):
        node.check("forms", [("a", 1 / 3)])
