"""Parquet files and workbooks are read exactly or refused, within a cap on memory."""

import gzip
import io
import re
import resource
import subprocess
import uuid
import zipfile
from collections.abc import Callable
from datetime import UTC, date, datetime, time
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo

import numpy
import pyarrow
import pyarrow.parquet
import pytest

TESTS = Path(__file__).parents[2] / "crates/tables/tests"
MEMORY = 3 << 30
# Of the processor, so that no load on the machine counts. A sound run takes a few at most.
SECONDS = 300


def confine() -> None:
    resource.setrlimit(resource.RLIMIT_AS, (MEMORY, MEMORY))
    resource.setrlimit(resource.RLIMIT_CPU, (SECONDS, SECONDS))


def check(book: bytes, *options: str) -> str:
    """The net, or the refusal."""
    done = subprocess.run(
        ["tidewater", "check", "-", f"--catalogue={TESTS / 'outside/catalogue.csv'}", *options],
        input=book,
        capture_output=True,
        check=False,
        preexec_fn=confine,
    )
    assert done.returncode in (0, 2), done.stderr
    net = re.search(r"net (\S+),", done.stdout.decode())
    return net[1] if net else done.stderr.decode()


def parquet(amounts: list[Any], x: Any = None, **options: Any) -> bytes:
    columns = {"cell": pyarrow.array(["acme"] * len(amounts), "string"), "amount": amounts}
    content = io.BytesIO()
    table = pyarrow.table(columns | ({} if x is None else {"x": x}))
    pyarrow.parquet.write_table(table, content, **options)
    return content.getvalue()


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def thrift(value: Any) -> tuple[int, bytes]:
    """A value's type and bytes in Thrift's compact encoding. A struct is a dictionary."""
    if isinstance(value, int):
        return 5, varint(2 * value)
    if isinstance(value, bytes):
        return 8, varint(len(value)) + value
    if isinstance(value, list):
        parts = [thrift(own) for own in value]
        head = bytes([0xF0 | (parts[0][0] if parts else 12)]) + varint(len(parts))
        return 9, head + b"".join(part for _, part in parts)
    fields = ((number, *thrift(own)) for number, own in value.items())
    return 12, b"".join(bytes([kind]) + varint(2 * at) + it for at, kind, it in fields) + b"\0"


def crafted(schema: list[Any], pages: bytes = b"", codec: int = 0, rows: int = 1) -> bytes:
    """A file whose last column has these pages. Its footer understates their size."""
    chunk = {1: 6, 2: [0], 3: [b"x"], 4: codec, 5: rows, 6: 1, 7: len(pages), 9: 4}
    groups = [{1: [{2: 4, 3: chunk}], 2: 1, 3: rows}] if pages else []
    footer = thrift({1: 1, 2: schema, 3: rows if pages else 0, 4: groups})[1]
    return b"PAR1" + pages + footer + len(footer).to_bytes(4, "little") + b"PAR1"


TEXT = {1: 6, 3: 0, 4: b"x"}


def paged(data: bytes, claimed: int = 0, encoding: int = 0, codec: int = 0, rows: int = 1) -> bytes:
    header = {1: 0, 2: claimed or len(data), 3: len(data), 5: {1: 1, 2: encoding, 3: 3, 4: 3}}
    return crafted([{4: b"r", 5: 1}, TEXT], thrift(header)[1] + data, codec, rows)


def lengths(count: int) -> bytes:
    return varint(128) + varint(4) + varint(count) + varint(0)


def shared_prefixes() -> bytes:
    notes = pyarrow.chunked_array([pyarrow.array(["x" * (4 << 20)])] * 1024)
    options = {"use_dictionary": False, "column_encoding": {"x": "DELTA_BYTE_ARRAY"}}
    return parquet([1] * 1024, notes, data_page_size=1 << 30, write_statistics=False, **options)


HOSTILE: dict[str, tuple[Callable[[], bytes], str]] = {
    "a sound page": (lambda: paged(b"\1\0\0\0a"), "expected a header"),
    "nesting": (lambda: crafted([{3: 0, 4: b"g", 5: 1}] * 2000 + [TEXT]), "32 levels"),
    "deeper nesting": (lambda: crafted([{3: 0, 4: b"g", 5: 1}] * 99999 + [TEXT]), "2048 columns"),
    "a long path": (
        lambda: crafted([{4: b"r", 5: 1}, {3: 0, 4: b"g" * (4 << 20), 5: 999}] + [TEXT] * 999),
        "1024 bytes a name",
    ),
    "shared prefixes": (shared_prefixes, "1 MiB a row"),
    "a page's size": (lambda: paged(b"a", claimed=2**31 - 1, codec=1), "256 MiB"),
    "a gzip stream": (lambda: paged(gzip.compress(bytes(1 << 24)) * 256, 5, codec=2), "no sound"),
    "lengths": (lambda: paged(lengths(1 << 32), encoding=6), "no sound"),
    "suffixes' lengths": (lambda: paged(lengths(1) + lengths(1 << 32), encoding=7), "no sound"),
    "rows": (lambda: paged(b"\1\0\0\0a", rows=1 << 40), "256 MiB"),
}


@pytest.mark.parametrize("name", HOSTILE)
def test_no_size_that_a_file_claims_is_trusted(name: str) -> None:
    make, cause = HOSTILE[name]
    assert cause in check(make())


def workbook(amount: str, below: str = "", after: str = "", **changed: str) -> bytes:
    """One row, whose amount is this cell's XML."""
    text = '<c t="inlineStr"><is><t>{}</t></is></c>'.format
    rows = f"<row>{text('cell')}{text('amount')}</row><row>{text('acme')}{amount}</row>"
    changed["sheet1"] = f"<worksheet><sheetData>{rows}{below}</sheetData>{after}</worksheet>"
    content, model = io.BytesIO(), TESTS / "outside/2-dr-cr.xlsx"
    with zipfile.ZipFile(model) as old, zipfile.ZipFile(content, "w", zipfile.ZIP_DEFLATED) as new:
        for name in old.namelist():
            new.writestr(name, changed.get(Path(name).stem) or old.read(name))
        new.writestr("xl/sharedStrings.xml", changed.get("sharedStrings", "<sst/>"))
    return content.getvalue()


def test_no_workbook_takes_the_program_down() -> None:
    five = "<c><v>5</v></c>"
    assert check(workbook(five)) == "5.00"
    styles = '<styleSheet><numFmts><numFmt numFmtId="200" formatCode="{}"/></numFmts>'
    styles += "<cellXfs>{}</cellXfs></styleSheet>"
    for code, formats in [
        ("0", "<xf/>" * 20_000_000),
        ("0" * 10**6, '<xf numFmtId="200"/>' * 5000),
    ]:
        assert "over the limit" in check(workbook(five, styles=styles.format(code, formats)))
    for place in ["ZZZZZZZZ2", "B99999999999", "B0"]:
        assert check(workbook(f'<c r="{place}"><v>5</v></c>')).startswith("error")


FIVE = "<c><v>5</v></c>"


def sheets(count: int, target: str = "worksheets/sheet1.xml") -> dict[str, str]:
    """So many sheets, which all name one part."""
    named = "".join(f'<x:sheet name="s{at}" r:id="a"/>' for at in range(count))
    link = f'<Relationship Id="a" Type="/worksheet" Target="{target}"/>'
    return {
        "workbook": f"<workbook>{named}</workbook>",
        "workbook.xml": f"<Relationships>{link}</Relationships>",
    }


def many_parts() -> bytes:
    with zipfile.ZipFile(content := io.BytesIO(workbook(FIVE)), "a") as archive:
        for at in range(70_000):
            archive.writestr(str(at), "")
    return content.getvalue()


def arrays(count: int, last: str) -> str:
    row = '<row><c r="C{0}"><f t="array" ref="C{0}:{1}">1</f></c></row>'
    return "".join(row.format(at + 3, last) for at in range(count))


def long_formula(kind: str) -> bytes:
    first = f'<c><f t="{kind}" si="0" ref="C2:C999999">{"A1+" * 5_000_000}1</f></c>'
    cell = '<c><f t="shared" si="0"/></c>' if kind == "shared" else "<c/>"
    return workbook(FIVE + first, arrays(1, "C3") + f"<row><c/><c/>{cell}</row>" * 200_000)


def merges() -> bytes:
    ranges = "<mergeCells>" + '<mergeCell ref="D1:D9999"/>' * 3000 + "</mergeCells>"
    return workbook(FIVE, f"<row>{FIVE}</row>" * 3000, ranges, **sheets(2000))


CRAFTED: dict[str, tuple[Callable[[], bytes], str]] = {
    "one sheet": (lambda: workbook(FIVE, **sheets(1)), "5.00"),
    "sheets": (lambda: workbook(FIVE, **sheets(1_000_000)), "4096 sheets"),
    "one part": (lambda: workbook(FIVE, " " * (100 << 20), **sheets(4000)), "256 MiB"),
    "a long path": (lambda: workbook(FIVE, **sheets(4000, "x" * (2 << 20))), "256 MiB"),
    "parts": (many_parts, "65536 parts"),
    "strings": (
        lambda: workbook(FIVE, sharedStrings=f"<sst>{'<si/>' * 12_000_000}</sst>"),
        "256 MiB",
    ),
    "nesting": (lambda: workbook(FIVE, "<a>" * 34_000_000), "256 MiB"),
    "a long array": (lambda: long_formula("array"), "5.00"),
    "a long shared formula": (lambda: long_formula("shared"), "5.00"),
    "wide arrays": (lambda: workbook(FIVE, arrays(100_000, "XFD999999")), "256 MiB"),
    "merges": (merges, "256 MiB"),
}


@pytest.mark.parametrize("name", CRAFTED)
def test_a_small_workbook_cannot_ask_for_endless_work(name: str) -> None:
    make, outcome = CRAFTED[name]
    assert outcome in check(make(), "--ignore=")


def test_joined_files_are_refused() -> None:
    first, other = parquet([900.25]), workbook("<c><v>5</v></c>")
    for second in [parquet([123.45]), parquet([1, 2, 4, 8]), parquet([])]:
        assert "several files" in check(first + second)
    for second in [workbook("<c><v>7</v></c>"), workbook("<c><v>1234567.25</v></c>"), b"acme,7\n"]:
        assert "several files" in check(other + second)
    assert check(other + bytes(512)) == "5.00"
    desks = parquet([1, 2], ["LON1", "PAR1"], compression=None)
    assert check(desks, "--where=x=PAR1") == "2.00"


@pytest.mark.parametrize(
    ("values", "option", "outcome"),
    [
        ([["Long"], ["Short"]], "--negate=x=Short", "a list"),
        ([["Long"], ["Short"]], "--ignore=x", "130.00"),
        (["Zürich".encode(), "Zürich".encode("latin-1")], "--where=x=Zürich", "not UTF-8"),
        ([b"\xff" * 400_000] * 2, "--ignore=x", "130.00"),
        (numpy.array([1, -1], "float16"), "--negate=x=-1", "70.00"),
        (numpy.array([1, 20300131], "float32"), "--negate=x=1", "too large to be exact"),
        ([time(17), time(12)], "--where=x=17:00:00", "100.00"),
        ([date(2030, 1, 31), date.max], "--where=x=2030-01-31", "100.00"),
        ([uuid.UUID(int=255), uuid.UUID(int=254)], f"--where=x={uuid.UUID(int=255)}", "100.00"),
    ],
)
def test_no_stand_in_is_compared(values: Any, option: str, outcome: str) -> None:
    assert outcome in check(parquet([100, 30], values), option)


def test_midnight_in_utc_is_not_midnight_elsewhere() -> None:
    times = [datetime(2030, 1, 30, 23, tzinfo=UTC), datetime(2030, 1, 31, tzinfo=UTC)]
    book, wanted = parquet([100, 110], times), "--where=x=2030-01-31T00:00:00+01:00"
    assert "another time" in check(book, wanted)
    assert check(book, wanted, "--ignore=x") == "100.00"


@pytest.mark.parametrize("zone", ["Asia/Tokyo", "+09:00"])
def test_a_day_in_utc_is_not_taken_for_that_of_the_files_own_zone(zone: str) -> None:
    def book(hour: int, *days: int) -> bytes:
        times = [datetime(2030, 1, day, hour, tzinfo=ZoneInfo("Asia/Tokyo")) for day in days]
        return parquet(list(days), pyarrow.array(times, pyarrow.timestamp("us", zone)))

    assert "in its own zone" in check(book(0, 30, 31), "--where=x=2030-01-30")
    assert check(book(17, 30, 31), "--where=x=2030-01-30") == "30.00"
    night = "--expect-date=2030-01-30"
    assert check(book(0, 30, 31), "--where=x={date} 00:00+09:00", night) == "30.00"
    assert check(book(0, 30), "--date=x", night) == "30.00"
    assert "another date" in check(book(0, 31), "--date=x", night)
    assert check(book(0, 30), "--constant=x=2030-01-30") == "30.00"
    assert "another value" in check(book(17, 30), "--constant=x=2030-01-30")


@pytest.mark.parametrize("writer", ["INT96", "struct", "pandas", "Spark", "unknown"])
def test_a_files_zone_is_found_wherever_it_is_noted(writer: str) -> None:
    zone = "Mars/Gale" if writer == "unknown" else "Asia/Tokyo"
    # Midnight on 1 February in Tokyo.
    times = pyarrow.array([datetime(2030, 1, 31, 15, tzinfo=UTC)], pyarrow.timestamp("us", zone))
    name, book = "x", parquet([5], times, use_deprecated_int96_timestamps=writer == "INT96")
    notes = {
        "pandas": {"pandas": '{"columns":[{"field_name":"x","metadata":{"timezone":"+09:00"}}]}'},
        "Spark": {"org.apache.spark.timeZone": zone},
    }
    if writer == "struct":
        name, book = "x.at", parquet([5], pyarrow.StructArray.from_arrays([times], ["at"]))
    elif writer in notes:
        table, saved = pyarrow.parquet.read_table(io.BytesIO(book)), io.BytesIO()
        with pyarrow.parquet.ParquetWriter(saved, table.schema, store_schema=False) as file:
            file.write_table(table)
            file.add_key_value_metadata(notes[writer])
        book = saved.getvalue()
    filtered = check(book, f"--where={name}=2030-01-31")
    if writer == "unknown":
        assert "an unknown zone" in filtered and check(book, "--ignore=x") == "5.00"
    else:
        assert "in its own zone" in filtered
        assert check(book, f"--date={name}", "--expect-date=2030-02-01") == "5.00"
        assert "another date" in check(book, f"--date={name}", "--expect-date=2030-01-31")


@pytest.mark.parametrize("width", ["float16", "float32", "float64"])
def test_nan_is_no_blank_side_of_a_difference(width: str) -> None:
    values, option = numpy.array([1, "nan"], width), "--column=amount=amount-x"
    assert "is NaN" in check(parquet([100, 30], pyarrow.array(values)), option)
    assert check(parquet([100, 30], pyarrow.array(values, from_pandas=True)), option) == "129.00"
