"""A file gives the same figure or refusal through the command, the API and the client."""

import os
import subprocess
from decimal import Decimal
from pathlib import Path
from typing import Any

import pandas
import pytest

from tidewater import Client, InvalidError

CATALOGUE = "cell,group,limit\na,g,1\nb,g,1\n1.1,g,1\n"
DAY = {"where": {"as_of": "2030-01-31"}}
SHORT = {"negate": {"side": "Short"}}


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


@pytest.mark.parametrize(
    ("text", "options", "outcome"),
    [
        ("cell,amount,note\na,1,234.50,\nb,400,\n", {}, "put quotes around"),
        ("cell,amount,note\na,1,234.50\nb,400,\n", {}, "may have split"),
        ("cell,amount\na,123.45\na,678.91\na,802.36\n", {}, "row of totals"),
        ("cell,amount,London,USD\na,1,b,900\n", {}, "a second table"),
        (",,cell,amount\na,0,a,9\nb,1,b,4\n", {}, Decimal(13)),
        ("cell,is_long,amount\na,Si,9\nb,No,-4\n", {}, Decimal(5)),
        (
            "cell,at,amount\na,2030-01-31 22:00:00 UTC,9\nb,2030-02-01 07:00:00 +0900,4\n",
            {"where": {"at": "2030-01-31 22:00:00 UTC"}},
            Decimal(13),
        ),
        ("cell,amount,ccya,900,USDb,400,USD", {}, "no rows follow"),
        ("cell,amount,ccy\x85a,900,USD\x85", {}, Decimal(900)),
        ("as_of,cell,amount\nJan 31 2030  9:59PM,a,9\n31/01/2030,b,4\n", DAY, Decimal(13)),
        ("as_of,cell,amount\n2030-01-31,a,9\nNULL,b,4\n", DAY, "cannot tell"),
        ("as_of,cell,amount\n2030-01-31,a,9\ncell,amount,as_of\n", DAY, "second header"),
        ("cell,side,amount\na,Long,-1\na,Short,-9\n", SHORT, "negative already"),
        ("cell,side,amount\na,Long,1\na,Short,9\na,Flat,4\n", SHORT, "third value"),
        ("cell,Buy/Sell,amount\na,N/A,1\na,Buy,9\na,Sell,9\n", {}, "gives sides"),
        ("cell,side,amount\na,Long,9\na,Short,9\na,Long,-1\n", {}, "gives sides"),
        ("cell,x,amount\na,2030-01-30,9\na,2030-01-31,9\n", {}, "several dates"),
        ('"x","cell","amount"\n"y","a","9"\n\n"z";"b";"4"\n', {}, "only 1 of the header's"),
        ("cell,trade,amount\na,T1,4\na,T2,2\na,Subtotal,6\n", {}, "row of totals"),
        ('"cell","amount"\n"a","1,234', {}, "cut short"),
        ('cell, amount,"Trade\nid"\r\na, 900, "7, 8"\r\n\x1a', {}, Decimal(900)),
    ],
)
def test_each_way_in_reads_a_file_alike(
    node: Client,
    catalogue: Path,
    tmp_path: Path,
    text: str,
    options: dict[str, Any],
    outcome: Decimal | str,
) -> None:
    path = tmp_path / "book.csv"
    path.write_bytes(text.encode())
    flags = [f"--{name}={k}={v}" for name, pairs in options.items() for k, v in pairs.items()]
    command = ["tidewater", "check", str(path), "--catalogue", str(catalogue), *flags]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if isinstance(outcome, Decimal):
        assert f"net {outcome:.2f}," in done.stdout
        assert node.check("files", path, **options)[0].net == outcome
    else:
        assert (done.returncode, outcome in done.stderr) == (2, True)
        with pytest.raises(InvalidError, match=outcome):
            node.check("files", path, **options)


def test_ignore_settles_a_doubt_in_a_catalogue_or_register(node: Client, tmp_path: Path) -> None:
    def seat(name: str) -> str:
        pins = ["--roster", node.status()["roster"], "--prefix", "night-"]
        command = ["tidewater", "-C", str(tmp_path / name), "filer", "init", name, *pins]
        return subprocess.check_output(command, text=True).split()[-1]

    limits, register, book = (tmp_path / name for name in ["limits", "register", "book"])
    limits.write_text("cell,group,limit,code\na,g,100,250\n")
    register.write_text(f"filer,key,old,old_key\n{seat('new')},{seat('old')}\n")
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
