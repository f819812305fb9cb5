"""Whole nights, with all that the command line can do for them."""

import json
import threading
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from time import sleep

import pandas
import pytest
from conftest import SERIES, tidewater

from tidewater import Client, RefusedError, UnsoundError, verify

CATALOGUE = pandas.DataFrame({"cell": ["a", "b"], "group": ["g", "h"], "limit": [10, 10]})


def finish(banks: list[Client], session: str) -> None:
    for bank in banks[:3]:
        bank.cut_off(session)
    for bank in banks:
        bank.wait(session, timeout=120)


def test_one_member_proposes_and_each_reads_its_report(folders: list[Path], tmp_path: Path) -> None:
    banks = [Client.from_folder(folder) for folder in folders]
    for bank in banks[:3]:
        bank.approve("proposed", CATALOGUE)
    banks[3].wait("proposed", "open", timeout=60)
    terms = banks[3].terms("proposed", CATALOGUE.assign(limit=[10, 9]), out=tmp_path)
    assert terms["differences"][0]["examples"] == ["b: 9.00 to 10.00"]
    assert (tmp_path / "catalogue.csv").read_text().startswith("cell,group,limit\na,g,10.00")
    banks[3].approve("proposed", proposal=terms["preview"]["proposal"])
    for bank, amount in zip(banks, ["8.00", "4.00", "-0.50", "0.50"], strict=True):
        bank.submit("proposed", pandas.DataFrame({"cell": ["a"], "amount": [amount]}), timeout=60)
    finish(banks, "proposed")

    groups = banks[0].result()["groups"]
    exact, floats = groups.to_pandas(), groups.to_pandas(numbers="float")
    assert exact[exact.alert].net.abs().tolist() == [Decimal("12.00")]
    assert (exact.net / 1e6)[0] == pytest.approx(12e-6)
    assert exact.net.isna().tolist() == [False, True]
    assert floats.nlargest(1, "net").group.tolist() == ["g"]
    assert groups.rows[1]["net"] is None

    report = banks[0].report(show="own")
    first = report.table.to_pandas().iloc[0]
    assert (report.contribution, first.own, first.share_percent) == ("counted", 8, Decimal("66.7"))
    assert "8.00" not in repr(report)
    banks[0].save_report("latest", tmp_path / "report.xlsx")
    assert (tmp_path / "report.xlsx").stat().st_mode & 0o077 == 0
    assert banks[0].results()[-1]["name"] == banks[0].summary()["summary"]["name"] == "proposed"


def test_a_program_of_ones_own_is_saved_and_verified(folders: list[Path], tmp_path: Path) -> None:
    banks, roster = [Client.from_folder(folder) for folder in folders], folders[0] / "roster.json"
    program, book = tmp_path / "own.tw", tmp_path / "x.csv"
    program.write_text(
        "input x: integer in 0 .. 9\nprivate output o[bank]: integer = sum(x, bank) - x\n"
    )
    book.write_text("x\n2\n")
    for bank in banks:
        bank.approve("own", program=program)
    for bank in banks:
        bank.submit("own", book, timeout=60)
    finish(banks, "own")

    assert banks[1].result("own")["o"].to_pandas().o.tolist() == [6]
    named = f"own@{banks[1].status()['roster'][:16]}"
    assert banks[1].result(named, timeout=60)["o"].to_pandas().o.tolist() == [6]
    banks[1].save_result(named, tmp_path / "named")
    assert "o.csv" in verify(tmp_path / "named", roster=roster)["checked"]
    with pytest.raises(RefusedError):
        banks[1].summary(f"own@{'0' * 16}")
    banks[1].save_result("own", tmp_path / "out")
    assert "o.csv" in verify(tmp_path / "out", roster=roster)["checked"]
    assert (tmp_path / "out").stat().st_mode & 0o077 == 0
    assert banks[1].receipt("own", proof=tmp_path / "proof.json")["statement"]["bank"] == 1
    assert verify(tmp_path / "proof.json", roster=roster, book=book)["kind"] == "book"
    (tmp_path / "out" / "o.csv").write_text("bank,o\nbirch,7\n")
    with pytest.raises(UnsoundError, match="differs"):
        verify(tmp_path / "out", roster=roster)


def test_a_schedule_and_a_cancellation(folders: list[Path]) -> None:
    node = Client.from_folder(folders[1])
    time, holidays = "17:00 America/New_York", [date(2030, 12, 25)]
    order = node.set_schedule(
        "n", CATALOGUE, cutoff=time, holidays=holidays, lead_minutes=1, **SERIES
    )
    assert order["timetable"]["holidays"] == ["2030-12-25"]
    assert json.loads(tidewater(folders[1], "schedule", "show", "--json")) == node.schedule()
    changed = node.change_holidays(add=[date(2031, 1, 1)], remove=holidays)
    assert changed["timetable"] == order["timetable"] | {"holidays": ["2031-01-01"]}
    leader = Client.from_folder(folders[0]).status()["bank"]
    following = node.set_schedule(
        "n", cutoff=time, lead_minutes=1, follow=leader, concentrated_above="none", revision=2
    )
    assert following["next"]["source"] == order["next"]["source"]
    assert following["layout"].startswith(SERIES["layout"].read_text())
    other = node.set_schedule("m", CATALOGUE, cutoff="10:00,14:00 UTC", lead_minutes=1, **SERIES)
    assert other["next"]["name"][-5:] in ("-1000", "-1400")
    assert node.schedules() == [node.schedule("m"), node.schedule("n")]
    assert json.loads(tidewater(folders[1], "schedule", "list", "--json")) == node.schedules()
    node.clear_schedule("m")
    node.clear_schedule("n", revision=2)
    assert node.schedule() is None
    node.approve("slip", CATALOGUE)
    node.cancel("slip")
    assert all(session["name"] != "slip" for session in node.status()["sessions"])


def test_a_night_is_extended_and_its_chain_verified(folders: list[Path], tmp_path: Path) -> None:
    banks = [Client.from_folder(folder) for folder in folders]
    agreed = datetime.now(UTC) + timedelta(seconds=15)
    for bank in banks:
        bank.approve("extended", CATALOGUE, cutoff=agreed)
    # Without books it cannot be sealed before the votes are in.
    later = datetime.now(UTC) + timedelta(seconds=20)
    for bank in banks:
        bank.extend("extended", later)
    while (session := banks[0].wait("extended", "open")["running"])["extended_from_unix_s"] is None:
        sleep(0.05)
    assert session["cutoff_unix_s"] == int(later.timestamp())
    assert not banks[0].own_book("extended")["counts"]
    # A late night waits for every book, while a cut-off after the third would refuse the fourth.
    while not all(bank.wait("extended", "open")["running"]["late"] for bank in banks):
        sleep(0.2)
    filed = [
        bank.submit("extended", pandas.DataFrame({"cell": ["a"], "amount": [1]})) for bank in banks
    ]
    banks[0].wait("extended", timeout=120)
    assert banks[0].own_book("extended")["counted"]["receipt"] == filed[0].receipt
    banks[0].save_result("extended", tmp_path / "extended")
    chain = verify(tmp_path, roster=folders[0] / "roster.json", chain=True)
    assert chain["sessions"] == ["extended"]


def test_a_reading_token_cannot_approve(folders: list[Path]) -> None:
    owner, url = Client.from_folder(folders[2]), "http://" + (folders[2] / "endpoint").read_text()
    reader = Client(url.strip(), owner.new_token("reader", "read"))
    with pytest.raises(RefusedError) as refusal:
        reader.approve("mine", CATALOGUE)
    assert refusal.value.code == "forbidden"
    assert (reader.audit(1)[0]["who"], reader.audit(1)[0]["status"]) == ("reader", 403)
    owner.revoke_token("reader")
    assert [token["name"] for token in owner.tokens()] == ["token"]
    with pytest.raises(RefusedError, match="revision 1"):
        owner.new_token("reader", "read")
    assert Client(url.strip(), owner.new_token("reader", "read", revision=2)).audit(1)


def test_a_proxys_502_is_waited_out() -> None:
    answers = [(502, b"<html>"), (504, b""), (200, b'{"delivered": {"name": "n"}}')]

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, body = answers.pop(0)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        progress = Client(f"http://127.0.0.1:{proxy.server_port}", "token").wait("n", timeout=10)
        proxy.shutdown()
    assert progress == {"delivered": {"name": "n"}}
