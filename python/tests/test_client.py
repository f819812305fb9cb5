import gzip
import json
import socket
import warnings
from datetime import datetime
from decimal import Decimal
from pathlib import Path

import pandas
import pytest
from conftest import tidewater

from tidewater import (
    BookReading,
    CatalogueWarning,
    Client,
    InvalidError,
    Reading,
    RefusedError,
    SetAside,
    TakenError,
    UnavailableError,
)

CATALOGUE = pandas.DataFrame(
    {"cell": ["007", "b", "c"], "group": ["g", "g", "h"], "limit": ["100.00", "0", "5"]}
)


@pytest.fixture(scope="module")
def node(folders: list[Path]) -> Client:
    """A node that has approved the session `draft`, which never opens."""
    client = Client.from_folder(folders[0])
    client.approve("draft", CATALOGUE)
    return client


def book(*amounts: object) -> pandas.DataFrame:
    return pandas.DataFrame({"cell": ["b"] * len(amounts), "amount": list(amounts)})


def test_a_night_is_exact_to_the_cent(folders: list[Path], tmp_path: Path) -> None:
    banks = [Client.from_folder(folder) for folder in folders]
    # With cells of its own, its books are not the measure for those of the other tests.
    catalogue = CATALOGUE.replace({"c": "d"})
    for bank in banks:
        assert "sum_squares" in bank.approve("night", catalogue, disclose="cells")
    saved = tmp_path / "book.csv"
    saved.write_text("\ufeffAmount;Cell\r\n1.000,10;007\r\n(0,10);007\r\n", encoding="utf-8")
    banks[0].submit("night", saved, timeout=60)
    banks[1].submit("night", book(1), key="draft", timeout=60)
    # A float holds 80000000000000.01 only as ...0.015625.
    corrected = banks[1].submit("night", book(Decimal("80000000000000.01")), revision=2, timeout=60)
    with pytest.raises(TakenError) as rerun:
        banks[1].submit("night", book(1), key="draft", timeout=60)
    assert rerun.value.revision == corrected.revision == 2
    banks[2].submit("night", book("0.10", "0.20").set_index("cell"), timeout=60)
    with pytest.raises(TimeoutError):
        banks[0].result("night", timeout=0.1)
    for bank in banks:
        bank.cut_off("night")

    result = banks[3].result("night", timeout=120)
    assert [row["status"] for row in result["contributors"].rows] == ["counted"] * 3 + ["absent"]
    cells = result["cells"].to_pandas().set_index("cell")
    assert cells["net"].to_dict() == {"007": 1000, "b": Decimal("80000000000000.31"), "d": 0}
    assert cells["alert"].tolist() == [1, 1, 0]
    assert cells.loc["b", "sum_squares"] == Decimal("6400000000000001600000000000.0901")
    for proof in (corrected.receipt, result.certificate):
        (tmp_path / "proof.json").write_text(json.dumps(proof))
        assert tidewater(folders[0], "verify", tmp_path / "proof.json").startswith("Valid")
    with pytest.raises(RefusedError) as late:
        banks[3].submit("night", book(1), timeout=60)
    assert late.value.code == "closed"


def test_every_exact_type_adds_up(node: Client) -> None:
    (totals,) = node.check("draft", book(Decimal("1.2500"), Decimal("1E+3"), -7, "1,000.01"))
    assert (totals.rows, totals.entries, totals.net) == (4, 1, Decimal("1994.26"))
    assert "1994" not in repr(totals)
    assert node.check("draft", book())[0].rows == 0


@pytest.mark.parametrize(
    ("amounts", "cause"),
    [
        ((1.0, 2.505), "line 3: the amount has more than 2 decimal places"),
        ((Decimal(1), 8e13 + 0.02), "line 3: the amount has an exponent"),
        ((Decimal(1), None), "line 3: the amount is blank"),
        ((Decimal("0.001"),), "line 2: the amount has more than 2 decimal places"),
        ((Decimal("1.5E+500"),), "line 2: the amount has an exponent"),
        ((True,), "line 2: the amount is not a number"),
    ],
)
def test_an_inexact_amount_is_refused(
    node: Client, amounts: tuple[object, ...], cause: str
) -> None:
    with pytest.raises(InvalidError, match=cause):
        node.check("draft", book(*amounts))


def test_an_ambiguous_file_needs_its_decimal_mark(node: Client, tmp_path: Path) -> None:
    path = tmp_path / "my book.csv"
    path.write_text("cell;amount\nb;1.234\n")
    with pytest.raises(InvalidError, match=r"my book\.csv, line 2: the amount is ambiguous"):
        node.check("draft", path)
    assert node.check("draft", path, decimal="comma")[0].net == 1234


def test_an_export_is_read_with_the_command_lines_options(node: Client, tmp_path: Path) -> None:
    path = tmp_path / "export.csv.gz"
    rows = "Key,Day,USD,Desk\nb,mon,1.004,Z\xfcrich\nb,mon,1.0040,Z\xfcrich\nb,tue,7,Genf\n"
    path.write_bytes(gzip.compress(rows.encode("cp1252")))
    reading: Reading = {"columns": {"cell": "Key", "amount": "USD"}, "encoding": "windows-1252"}
    reading["round"] = "half_even"
    reading["ignore"] = ["Desk"]
    with pytest.raises(InvalidError, match="no role"):
        node.check("draft", path, **reading)
    reading["where"] = {"Day": "mon"}
    (totals,) = node.check("draft", path, **reading)
    assert (totals.net, totals.left_out) == (Decimal("2.01"), 1)
    assert node.check("draft", book(0.1, 0.2), round="half_even")[0].net == Decimal("0.30")


def test_a_catalogue_may_be_utf16(node: Client, tmp_path: Path) -> None:
    CATALOGUE.to_csv(tmp_path / "wide.csv", index=False, encoding="utf-16")
    assert node.approve("draft", tmp_path / "wide.csv") == node.approve("draft", CATALOGUE)


def test_a_floor_is_one_term_however_it_is_given(node: Client) -> None:
    floors: list[str | int | Decimal] = ["1000.00", 1000, Decimal("1E+3")]
    first, *others = (node.approve("floor", CATALOGUE, concentrated_above=it) for it in floors)
    assert others == [first, first]
    with pytest.raises(InvalidError, match="plain digits"):
        node.approve("floor", CATALOGUE, concentrated_above="1,000")


def test_groups_that_look_alike_are_refused_unless_they_are_allowed(node: Client) -> None:
    twins = CATALOGUE.assign(group=["g", "G", "h"])
    with warnings.catch_warnings(action="error"), pytest.raises(CatalogueWarning):
        node.approve("twins", twins, allow_lookalikes=True)
    with warnings.catch_warnings(action="error"), pytest.raises(CatalogueWarning):
        node.set_schedule("twins", twins, cutoff="17:00 UTC", allow_lookalikes=True)
    assert node.schedule("twins") is None
    with pytest.raises(RefusedError, match="approved no session"):
        node.check("twins", book(1))
    with pytest.raises(InvalidError, match='"g" and group "G" look alike'):
        node.approve("twins", twins)
    with pytest.warns(CatalogueWarning, match='"g" and group "G" look alike'):
        node.approve("twins", twins, allow_lookalikes=True)
    assert node.check("twins", book(1))[0].rows == 1


def test_an_output_that_is_no_aggregate_gives_a_warning_before_the_approval(
    node: Client, tmp_path: Path
) -> None:
    program = tmp_path / "each.tw"
    program.write_text("input x: integer in 0 .. 9\noutput each[bank]: integer = x\n")
    with warnings.catch_warnings(action="error"), pytest.raises(CatalogueWarning, match="each: it"):
        node.approve("each", program=program, allow_unaggregated=True)
    with pytest.raises(RefusedError, match="approved no session"):
        node.check("each", book(1))


def test_a_frames_columns_are_not_taken_for_a_split_number(node: Client) -> None:
    node.approve("priced", CATALOGUE)
    frame = pandas.DataFrame({"cell": ["b"], "amount": [1], "price": ["234.50"]})
    assert node.check("priced", frame, ignore=["price"])[0].net == 1


def test_a_cutoff_needs_its_time_zone(node: Client) -> None:
    with pytest.raises(InvalidError, match="time zone"):
        node.approve("naive", CATALOGUE, cutoff=datetime(2100, 1, 1))


def test_a_wrong_token_is_refused(folders: list[Path]) -> None:
    url = "http://" + (folders[0] / "endpoint").read_text().strip()
    with pytest.raises(RefusedError) as refusal:
        Client(url, "x" * 40).status()
    assert refusal.value.code == "unauthorized"


@pytest.mark.parametrize("host", ["node.invalid", "localhost.invalid", "0.0.0.0:7401", "[::]:7401"])
def test_plain_http_is_refused_beyond_loopback(host: str) -> None:
    """Making a client sends nothing."""
    with pytest.raises(InvalidError, match="http:// is for loopback"):
        Client(f"http://{host}", "token")
    Client(f"https://{host}", "token")


def test_plain_http_is_for_loopback_however_it_is_spelt() -> None:
    for host in ("localhost", "LOCALHOST:7401", "127.0.0.2:7401", "[::1]:7401"):
        Client(f"http://{host}", "token")
    for url in ("http://node.invalid@localhost", "http://[::1", "https://:7401", "node:7401"):
        with pytest.raises(InvalidError):
            Client(url, "token")


def test_a_stopped_node_is_unavailable() -> None:
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        with pytest.raises(UnavailableError, match="check that it runs"):
            Client(f"http://127.0.0.1:{closed.getsockname()[1]}", "x").result("night", timeout=0.3)


def test_whoever_has_a_stopped_nodes_port_is_sent_nothing(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as other:
        other.setblocking(False)
        api = f"127.0.0.1:{other.getsockname()[1]}"
        tidewater(tmp_path / "elm", "init", "--name", "elm", "--address", api, "--api", api)
        with pytest.raises(UnavailableError, match=r"admin\.sock"):
            Client.from_folder(tmp_path / "elm").status()
        with pytest.raises(BlockingIOError):
            other.accept()


def test_a_book_of_several_tables_sets_unknown_rows_aside(node: Client, tmp_path: Path) -> None:
    desk = pandas.DataFrame(
        {"cell": ["b", "b", "new"], "side": ["Long", "Short", "Short"], "amount": [9, 2, 7]}
    )
    options: BookReading = {"negate": {"side": "Short"}, "unknown": "set-aside", "expect_net": 0}
    rejects = tmp_path / "rejects.csv"
    for tables in [(desk,), (desk[:1], desk[1:])]:
        (totals,) = node.check("draft", *tables, rejects=rejects, **options)
        assert (totals.net, totals.set_aside) == (Decimal(7), SetAside(1, Decimal(-7), Decimal(7)))
        assert rejects.read_text().startswith("cell,amount,file,line\nnew,-7.00,the frame,")
    with pytest.raises(InvalidError, match=r"differ from .*--expect-net"):
        node.check("draft", desk[1:], **options)
    with pytest.raises(InvalidError, match="differ from --expect-rows"):
        node.submit("draft", book(1), expect_rows=0)


def test_a_book_in_other_units_needs_unusual(folders: list[Path], tmp_path: Path) -> None:
    bank, layout = Client.from_folder(folders[0]), tmp_path / "layout.txt"
    layout.write_text("currency = USD\ngross = 1..99\n")
    catalogue = pandas.DataFrame({"cell": ["b"], "group": ["g"], "limit": [1]})
    assert "All amounts are in USD" in bank.approve("units", catalogue, currency="USD")
    assert bank.check("units", book(5), layout=layout)[0].net == 5
    for tables in [(book(5000),), (book(2000), book(3000))]:
        with pytest.raises(InvalidError, match="above its layout's range"):
            bank.submit("units", *tables, layout=layout)
        assert bank.check("units", *tables, layout=layout, unusual=True)[0].net == 5000
    bank.cancel("units")


def test_a_register_gives_the_clearing_job_filers(folders: list[Path], tmp_path: Path) -> None:
    register = tmp_path / "register.csv"
    register.write_text(f"filer,key\nfund,58{'66' * 31}\n", encoding="utf-8")
    bank = Client.from_folder(folders[0])
    assert "filer" not in str(bank.preview("two-tier", CATALOGUE))
    assert "filer" in str(bank.preview("two-tier", CATALOGUE, register=register))


def test_the_summary_names_each_reader_and_the_filers_report(
    folders: list[Path], tmp_path: Path
) -> None:
    bank, readers = Client.from_folder(folders[0]), tmp_path / "readers.csv"
    row = tidewater(tmp_path / "sup", "reader", "init", "sup", "--roster", "0" * 64).split()[1]
    readers.write_text(f"reader,key,gets\n{row},nets\n", encoding="utf-8")
    register = tmp_path / "register.csv"
    register.write_text(f"filer,key\nfund,58{'66' * 31}\n", encoding="utf-8")
    terms = bank.preview(
        "read", CATALOGUE, readers=readers, register=register, filer_report="alerts"
    )
    assert all(words in str(terms) for words in (row[4:], "nets.net", "gets a report"))
    program = tmp_path / "sum.tw"
    program.write_text("input x: integer in 0 .. 9\noutput o: integer = sum(x)\n", encoding="utf-8")
    with pytest.raises(InvalidError, match="something else"):
        bank.preview("read", program=program, readers=readers)
