"""Frames, rows and open files. `test_exports.py` has the files themselves."""

import io
import os
import subprocess
from collections.abc import Callable
from datetime import date, datetime
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo

import pandas
import polars
import pyarrow
import pyarrow.parquet
import pytest

from tidewater import CatalogueWarning, Client, InvalidError

CATALOGUE = "cell,group,limit\na,g,1\nb,g,1\n1.1,g,1\n"


@pytest.fixture(scope="module")
def catalogue(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("files") / "catalogue.csv"
    path.write_text(CATALOGUE)
    return path


@pytest.fixture(scope="module")
def node(folders: list[Path], catalogue: Path) -> Client:
    """A node that has approved the session `files`, which never opens."""
    client = Client.from_folder(folders[0])
    client.approve("files", catalogue)
    return client


COLUMNS: dict[str, list[Any]] = {
    "cell": ["a", "b", "a"],
    "amount": [Decimal("900.25"), Decimal("-400.10"), Decimal("0.05")],
    "price": [1 / 3, float("nan"), 1e300],
    "legs": [[1, 2], [], [3]],
    "as_of": [date(2030, 1, 31)] * 3,
}
ROWS = list(zip(*COLUMNS.values(), strict=True))


@pytest.mark.parametrize(
    "make",
    [
        lambda: pandas.DataFrame(COLUMNS),
        lambda: pandas.DataFrame(COLUMNS).astype({"amount": float, "as_of": "datetime64[ns]"}),
        lambda: pyarrow.table(COLUMNS).to_pandas(types_mapper=pandas.ArrowDtype),
        lambda: polars.DataFrame(COLUMNS),
        lambda: polars.DataFrame(COLUMNS).cast({"amount": float, "cell": polars.Categorical}),
        lambda: pyarrow.table(COLUMNS),
        lambda: pyarrow.table(COLUMNS).to_reader(),
        lambda: COLUMNS,
        lambda: [list(COLUMNS), *ROWS],
        lambda: (dict(zip(COLUMNS, row, strict=True)) for row in ROWS),
        lambda: pandas.DataFrame(COLUMNS).itertuples(index=False),
    ],
)
def test_any_frame_or_rows_are_read_whatever_their_other_columns_hold(
    node: Client, make: Callable[[], Any]
) -> None:
    with pytest.raises(InvalidError, match=r'(?s)no role.*"price".*"legs".*"as_of"'):
        node.check("files", make())
    options: Any = {"ignore": ["price", "legs"], "date": "as_of"}
    (totals,) = node.check("files", make(), expect_date=date(2030, 1, 31), **options)
    assert (totals.rows, totals.net, totals.gross) == (3, Decimal("500.20"), Decimal("1300.40"))
    with pytest.raises(InvalidError, match="old export"):
        node.check("files", make(), expect_date=date(2030, 2, 1), **options)


def test_a_layout_is_made_from_a_frame(node: Client, tmp_path: Path) -> None:
    frame = polars.DataFrame({"cell": "a", "side": ["Long", "Short"], "amount": [900, 400]})
    out, declared = tmp_path / "layout.txt", {"currency": "USD", "gross": (100, Decimal("9E+3"))}
    new = partial(node.new_layout, frame, out, **declared)  # type: ignore[arg-type]
    with pytest.raises(InvalidError, match="no role"):
        new()
    assert new(negate={"side": "Short"})[0].net == 500
    assert node.check("files", frame, layout=out)[0].net == 500
    with pytest.raises(InvalidError, match='"Flat" is not listed'):
        node.check("files", frame.with_columns(side=polars.lit("Flat")), layout=out)


def test_a_layout_is_taken_up_to_its_limit(node: Client, tmp_path: Path) -> None:
    book, layout = "cell,side,amount\na,Ж 7,900\n".encode(), tmp_path / "layout.txt"
    sides = "".join(f"negate = side={'Ж' * count} 7\n" for count in range(1, 240))
    layout.write_text(f"currency = USD\ngross = 100..999\n{sides}", "utf-8")
    assert node.check("files", book, layout=layout)[0].net == -900
    layout.write_text(f"currency = USD\ngross = 100..999\n{sides}{sides}", "utf-8")
    with pytest.raises(InvalidError, match="over the limit of 64 KiB"):
        node.check("files", book, layout=layout)


def test_a_plain_book_needs_no_header_or_path(node: Client) -> None:
    text = "cell,amount\na,9\nb,-4.5\n"
    pairs = [("a", 9), ("b", Decimal("-4.5"))]
    books: list[Any] = [text.encode(), io.BytesIO(text.encode()), io.StringIO(text), pairs]
    for book in [*books, dict(pairs), pandas.Series(dict(pairs))]:
        assert node.check("files", book)[0].net == Decimal("4.5")


@pytest.mark.parametrize("frame", [pandas.DataFrame, polars.DataFrame, dict])
def test_a_float_counts_only_if_it_is_exact_to_the_cent(node: Client, frame: Any) -> None:
    assert node.check("files", frame({"cell": ["a"], "amount": [0.1]}))[0].net == Decimal("0.1")
    for amount, cause in [(1 / 3, "decimal places"), (8e13 + 0.02, "exponent")]:
        with pytest.raises(InvalidError, match=cause):
            node.check("files", frame({"cell": ["a"], "amount": [amount]}))


def test_an_arrow_frames_day_is_that_of_its_own_zone(node: Client) -> None:
    days = [datetime(2030, 1, day, tzinfo=ZoneInfo("Asia/Tokyo")) for day in (30, 31)]
    frame = polars.DataFrame({"cell": "a", "as_of": days, "amount": [900, 800]})
    assert node.check("files", frame, where={"as_of": "2030-01-30"})[0].net == 900


@pytest.mark.parametrize("writer", ["pandas", "polars"])
def test_the_command_reads_parquet_and_standard_input(
    catalogue: Path, tmp_path: Path, writer: str
) -> None:
    path, columns = tmp_path / "book.parquet", {key: COLUMNS[key] for key in ("cell", "amount")}
    if writer == "pandas":
        pandas.DataFrame(columns).to_parquet(path)
    else:
        polars.DataFrame(columns).write_parquet(path)
    whole = path.read_bytes()
    for book, piped, is_sound in [(path, b"", True), ("-", whole, True), ("-", whole[:-9], False)]:
        check = ["tidewater", "check", str(book), f"--catalogue={catalogue}"]
        done = subprocess.run(check, input=piped, capture_output=True, check=False)
        assert (done.returncode, b"net 500.20," in done.stdout) == (0 if is_sound else 2, is_sound)


@pytest.mark.parametrize("compression", ["none", "snappy", "zstd", "lz4"])
def test_a_page_that_fails_its_checksum_is_refused(node: Client, compression: str) -> None:
    content, table = io.BytesIO(), pyarrow.table({"cell": ["a", "b"], "amount": [90025123, -40077]})
    pyarrow.parquet.write_table(
        table, content, compression=compression, write_page_checksum=True, write_statistics=False
    )
    book = bytearray(content.getvalue())
    assert node.check("files", bytes(book))[0].net == 89985046
    book[book.index((90025123).to_bytes(4, "little")) + 2] ^= 64
    with pytest.raises(InvalidError, match="no sound Parquet file"):
        node.check("files", bytes(book))


def test_no_damaged_parquet_file_ends_the_node(node: Client) -> None:
    content = io.BytesIO()
    pyarrow.parquet.write_table(
        pyarrow.table({"cell": ["a"], "amount": [9]}), content, compression=None
    )
    whole, refusals = content.getvalue(), 0
    for at in range(4, 200):
        for byte in (0, 0x7F):
            try:
                node.check("files", whole[:at] + bytes([byte]) + whole[at + 1 :])
            except InvalidError:
                refusals += 1
    assert refusals > 50 and node.check("files", whole)[0].net == 9


def test_ignore_settles_a_doubt_in_a_catalogue_or_register(node: Client, tmp_path: Path) -> None:
    def seat(name: str) -> str:
        pins = ["--roster", node.status()["roster"], "--prefix", "night-"]
        command = ["tidewater", "-C", str(tmp_path / name), "filer", "init", name, *pins]
        return subprocess.check_output(command, text=True).split()[-1]

    limits, register, book = (tmp_path / name for name in ["limits", "register", "book"])
    limits.write_text("cell,group,limit,code\na,g,100,25\n")
    register.write_text(f"filer,key,old_key\n{seat('new')},{seat('old').split(',')[1]}\n")
    book.write_text("cell,amount\na,9\n")
    check = ["tidewater", "check", str(book), f"--catalogue={limits}", f"--register={register}"]
    ignored: list[str] = []
    for column in ["code", "old_key"]:
        flags = [f"--ignore={name}" for name in ignored]
        done = subprocess.run([*check, *flags], capture_output=True, text=True, check=False)
        assert f"--ignore '{column}'" in done.stderr
        with pytest.raises(InvalidError, match=column):
            node.preview("night-1", limits, register=register, ignore=ignored)
        ignored.append(column)
    subprocess.run([*check, *(f"--ignore={name}" for name in ignored)], check=True)
    node.preview("night-1", limits, register=register, ignore=ignored)


def test_a_frames_first_name_may_start_with_a_hash(node: Client) -> None:
    assert node.check("files", pandas.DataFrame({"#cell": ["a"], "amount": [9]}))[0].net == 9


def test_a_decimal_identifier_keeps_its_zeros(node: Client) -> None:
    frame = pandas.DataFrame({"cell": [Decimal("1.1")], "amount": [Decimal("2.500")]})
    assert node.check("files", frame)[0].net == Decimal("2.5")
    with pytest.raises(InvalidError, match="unknown cell"):
        node.check("files", frame.assign(cell=Decimal("1.10")))  # type: ignore[arg-type]


def test_an_option_finds_the_value_that_the_frame_holds(node: Client) -> None:
    days = pandas.to_datetime(["2030-01-30", "2030-01-31"])
    frame = pandas.DataFrame({"cell": "a", "as_of": days, "sign": -1.0, "amount": [1.0, 700.5]})
    (totals,) = node.check(
        "files", frame, round="half_even", where={"as_of": days.max()}, negate={"sign": -1}
    )
    assert totals.net == Decimal("-700.50")


@pytest.mark.parametrize("dtype", ["float32", "Float32", "float[pyarrow]"])
def test_a_narrow_float_is_rounded_as_it_is_shown(node: Client, dtype: str) -> None:
    frame = pandas.DataFrame({"cell": ["a"], "amount": pandas.Series([0.1], dtype=dtype)})
    assert node.check("files", frame, round="ceiling")[0].net == Decimal("0.10")


@pytest.mark.parametrize("dtype", ["category", "Sparse[float32]", ">f4"])
def test_so_is_one_that_is_stored_in_another_way(node: Client, dtype: Any) -> None:
    amounts = pandas.Series([0.1], dtype="float32").astype(dtype)
    frame = pandas.DataFrame({"cell": ["a"], "amount": amounts})
    assert node.check("files", frame, round="ceiling")[0].net == Decimal("0.10")


@pytest.mark.parametrize("amount", ["1234567.25", "123456792"])
def test_a_narrow_float_that_is_exact_is_not_changed(node: Client, amount: str) -> None:
    amounts = pandas.Series([float(amount)], dtype="float32")
    frame = pandas.DataFrame({"cell": ["a"], "amount": amounts})
    assert node.check("files", frame, round="half_even")[0].net == Decimal(amount)


@pytest.mark.parametrize("shape", [pandas.DataFrame, dict])
def test_a_dictionary_hides_no_narrow_float(node: Client, shape: Any) -> None:
    amounts = pyarrow.array([20000000.37, None], "float32").dictionary_encode()
    series = pandas.Series(pandas.arrays.ArrowExtensionArray(amounts))
    book = shape({"cell": ["a", "b"], "amount": series})
    with pytest.raises(InvalidError, match=r"exponent|too large"):
        node.check("files", book, where={"cell": "a"})


def test_a_null_in_a_dictionary_is_no_other_rows_amount(node: Client) -> None:
    amounts = pyarrow.chunked_array([pyarrow.array([1.5, None], "float32").dictionary_encode()])
    with pytest.raises(InvalidError, match="blank"):
        node.check("files", {"cell": ["a", "b"], "amount": amounts})


def test_a_series_row_numbers_are_no_cells(node: Client) -> None:
    node.approve("numbered", b"cell,group,limit\n0,g,5\n1,g,5\n2,g,5\n")
    frame = pandas.DataFrame({"cell": ["2", "1", "0"], "amount": [900, 0, 5]})
    for series in (frame["amount"], frame[frame["amount"] > 0]["amount"]):
        with pytest.raises(InvalidError, match="may only number the rows"):
            node.check("numbered", series)
    assert node.check("numbered", frame.set_index("cell")["amount"])[0].net == 905
    assert node.check("numbered", pandas.Series({2: 9}).rename_axis("cell"))[0].net == 9


def test_a_single_figure_of_none_is_no_zero(node: Client, tmp_path: Path) -> None:
    program = tmp_path / "one.tw"
    program.write_text("input x: integer in 0 .. 9\noutput o: integer = sum(x)\n")
    node.approve("one", program=program)
    for shape in (dict, pandas.DataFrame, pyarrow.table):
        with pytest.raises(InvalidError, match="the x is blank"):
            node.check("one", shape({"x": [None]}))


def test_a_moment_finds_its_own_rows(node: Client) -> None:
    times = pandas.to_datetime(["2030-01-30 19:00", "2030-01-31 19:00"])
    times = times.tz_localize("America/New_York")
    frame = pandas.DataFrame({"cell": "a", "as_of": times, "amount": [900, 800]})
    assert node.check("files", frame, where={"as_of": times[0].tz_convert("UTC")})[0].net == 900

    times = pandas.to_datetime(["2030-01-31 00:00", "2030-01-31 12:00"])
    frame = frame.assign(as_of=times)
    with pytest.raises(InvalidError, match="another time"):
        node.check("files", frame, where={"as_of": times[0]})
    assert node.check("files", frame, where={"as_of": times[0]}, ignore=["as_of"])[0].net == 900


@pytest.mark.parametrize("order", [1, -1])
def test_a_moment_that_is_midnight_at_one_desk_keeps_its_zone(node: Client, order: int) -> None:
    moment = pandas.Timestamp("2030-01-31 16:00", tz="Europe/London")
    desks = [
        pandas.DataFrame({"cell": "a", "as_of": [moment.tz_convert(zone)], "amount": [amount]})
        for zone, amount in [("Europe/London", 600), ("Asia/Singapore", 700)]
    ]
    frame = pandas.concat(desks[::order])
    assert node.check("files", frame, where={"as_of": moment})[0].net == 1300
    assert node.check("files", desks[1], where={"as_of": moment})[0].net == 700


def test_a_json_book_takes_no_option_from_the_query(node: Client) -> None:
    book = {"files": [{"name": "book.csv", "text": 'cell,amount\na,"1,250"\n'}]}
    with pytest.raises(InvalidError, match="each file has its own options"):
        node._line.ask("POST", "/v1/sessions/files/check?decimal=comma", book)


def test_control_totals_are_taken_from_a_header(node: Client) -> None:
    check = partial(node._line.ask, "POST", "/v1/sessions/files/check", b"cell,amount\na,5\n")
    assert check({"Tidewater-Options": "expect_rows=1&expect_net=5"})["totals"][0]["net"] == "5.00"
    with pytest.raises(InvalidError, match="differ from --expect-net"):
        check({"Tidewater-Options": "expect_rows=1&expect_net=6"})


def test_a_whole_number_finds_its_float(node: Client) -> None:
    frame = pandas.DataFrame({"cell": "a", "desk": [2.0, 3.0], "amount": [900, 800]})
    assert node.check("files", frame, round="half_even", where={"desk": 2})[0].net == 900


def test_the_totals_count_titles_and_notices(node: Client, tmp_path: Path) -> None:
    (tmp_path / "book.csv").write_text("Exposures\ncell,amount\na,1\n\nFor internal use\n")
    assert node.check("files", tmp_path / "book.csv")[0].passed_over == 2


def test_saving_to_standard_output_keeps_a_log(catalogue: Path, tmp_path: Path) -> None:
    book, log = tmp_path / "book.csv", tmp_path / "job.log"
    book.write_text("cell,amount\na,1\nnew,2\n")
    log.write_text("earlier nights\n")
    options = ["--catalogue", str(catalogue), "--unknown", "set-aside", "--rejects", "/dev/stdout"]
    with log.open("a") as stream:
        subprocess.run(["tidewater", "check", str(book), *options], stdout=stream, check=True)
    assert all(text in log.read_text() for text in ("earlier nights", "new,2.00", "net 1.00"))


def test_saving_to_a_pipe_writes_into_it(node: Client, tmp_path: Path) -> None:
    pipe = tmp_path / "pipe"
    os.mkfifo(pipe)
    frame = pandas.DataFrame({"cell": ["a", "new"], "amount": [1, 2]})
    with os.fdopen(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb") as end:
        node.check("files", frame, unknown="set-aside", rejects=pipe)
        assert b"new,2.00" in end.read()
    assert pipe.is_fifo()


def test_a_doubtful_currency_needs_a_confirmation(node: Client, tmp_path: Path) -> None:
    book, out = tmp_path / "book.csv", tmp_path / "layout.txt"
    book.write_text("cell,Amount (loonies)\nx,500\n")
    new = partial(node.new_layout, book, out, currency="CAD", gross=(100, 999))
    with pytest.raises(InvalidError, match="may say that the amounts are not in CAD"):
        new(columns={"amount": "Amount (loonies)"})
    command = ["tidewater", "layout", "new", str(book), "--column=amount=Amount (loonies)"]
    command += ["--currency=CAD", "--gross=100..999", f"--out={out}"]
    run = partial(subprocess.run, stdin=subprocess.DEVNULL, capture_output=True, check=False)
    assert run(command).returncode == 2 and not out.exists()
    for answer, code in [(b"n\n", 1), (b"y\n", 0)]:
        keyboard, terminal = os.openpty()
        os.write(keyboard, answer)
        asked = subprocess.run(command, stdin=terminal, stderr=terminal, check=False)
        os.close(terminal)
        # A terminal hands its output over in pieces. Reading past the last one raises an error.
        shown = b""
        while b"[y/N]" not in shown:
            shown += os.read(keyboard, 4096) or pytest.fail(shown.decode())
        assert (asked.returncode, out.exists()) == (code, code == 0)
        os.close(keyboard)
    assert run([*command, "--yes"]).returncode == 0
    assert new(columns={"amount": "Amount (loonies)"}, confirmed=True)[0].net == 500


def test_the_columns_in_a_frames_folders_are_read(node: Client, tmp_path: Path) -> None:
    node.approve("parts", pandas.DataFrame({"cell": ["x"], "group": ["g"], "limit": [5]}))
    frame = pandas.DataFrame(
        {"cell": ["x", "x"], "side": ["Long", "Short"], "amount": [907.25, 420.6]}
    )
    frame.to_parquet(tmp_path / "book", partition_cols=["side"])
    parts = sorted(tmp_path.glob("book/*/*"))
    with parts[0].open("rb") as long, parts[1].open("rb") as short:
        ways: list[list[Any]] = [parts, [long, short], [part.read_bytes() for part in parts]]
        for files in ways:
            with pytest.raises(InvalidError, match="no role"):
                node.check("parts", *files)
    assert str(node.check("parts", *parts, negate={"side": "Short"})[0].net) == "486.65"


def test_bytes_that_are_all_ascii_are_left_to_a_layouts_encoding(
    node: Client, tmp_path: Path
) -> None:
    layout = tmp_path / "layout.txt"
    layout.write_text("gross = 1..99\nencoding = utf-16le\n# a note\u2028round = floor\n")
    parts = [f"cell,amount\n{row}\n".encode("utf-16-le") for row in ("a,5", "b,7")]
    assert node.check("files", *parts, layout=layout)[0].net == 12
    with pytest.raises(InvalidError, match="more than 2 decimal places"):
        node.check("files", "cell,amount\na,5.0001\n".encode("utf-16-le"), layout=layout)


def test_a_frames_key_that_its_type_respells_is_refused(node: Client, tmp_path: Path) -> None:
    program = tmp_path / "keys.tw"
    program.write_text(
        "axis party secret 2\ninput amount[party]: integer in 0 .. 9\n"
        "private output parties.holders[bank, party]: integer = matched(1, party)\n"
    )
    with pytest.warns(CatalogueWarning):
        node.approve("keys", program=program, allow_unaggregated=True)
    long = io.BytesIO()
    polars.DataFrame({"party": [65], "amount": [1]}).cast({"party": polars.Int128}).write_parquet(
        long
    )
    day = datetime(2030, 1, 15, tzinfo=ZoneInfo("Asia/Tokyo"))
    books: list[tuple[Any, str]] = [
        (pandas.DataFrame({"party": [2030.10], "amount": [1]}), "float"),
        ([("party", "amount"), (2030.10, 1)], "float"),
        (pandas.DataFrame({"party": [day], "amount": [1]}), "date or a time"),
        (polars.DataFrame({"party": [day], "amount": [1]}), "date or a time"),
        (long.getvalue(), "garbled"),
    ]
    for book, cause in books:
        with pytest.raises(InvalidError, match=cause):
            node.check("keys", book)
    assert node.check("keys", pandas.DataFrame({"party": [2030.0], "amount": [1]}))[0].rows == 1


def test_a_layouts_true_names_reach_the_node(node: Client, tmp_path: Path) -> None:
    layout = tmp_path / "layout.txt"
    layout.write_text("gross = 1..99\nignore = #3\n#+ ignore = Rate {date}\n")
    assert node.check("files", b"Rate 2030-01-31,cell,amount\nx,a,5\n", layout=layout)[0].net == 5
