"""What reports, auditors and monitors are shown."""

import json
import re
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from codes import REFUSED
from consortium import (
    PATIENCE,
    Consortium,
    Node,
    soon,
    start,
    utc,
)
from steps import (
    await_leaving,
    call,
    everyone,
    open_by_order,
    program,
    restore,
    secret_of,
    warnings,
)
from test_kept import await_kept, keep
from test_recovery import recover, wipe
from test_restores import discard_all

from tidewater import Client

ADAPTED = """axis cell
axis group
map group_of: cell -> group
param limit[cell]: decimal(2)
input amount[cell]: decimal(2) gross 90_000_000_000_000.00
let size = abs(sum(amount, bank))
"""


def changes(node: Node, night: str, level: str) -> list[str]:
    """There are none if the night has no report."""
    done = node.answer("--json", "report", night)
    found = json.loads(done.stdout)["rows"] if done.returncode == 0 else []
    return [row["change"] for row in found if row["level"] == level]


def test_a_breach_whose_row_was_set_aside_is_not_cured(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    for night, cell in [("night-1", "acme/fx"), ("night-2", "ACME plc")]:
        consortium.open(night, nodes)
        book = consortium.write("book.csv", f"cell,amount\n{cell},1500.00\nzen/fx,100.00\n")
        alder.ok("submit", night, book, "--unknown", "set-aside")
        consortium.file(night, others, consortium.book("1.00"))
        consortium.finish(night, nodes)
    assert "cured" not in changes(alder, "night-2", "cell"), "it is called cured"


def test_a_row_that_is_still_set_aside_cures_no_older_breach(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    for night, cell in [("night-1", "acme/fx"), ("night-2", "ACME plc"), ("night-3", "ACME plc")]:
        consortium.open(night, nodes)
        book = consortium.write("book.csv", f"cell,amount\n{cell},1500.00\nzen/fx,100.00\n")
        alder.ok("submit", night, book, "--unknown", "set-aside")
        consortium.file(night, others[night == "night-2" :], consortium.book("1.00"))
        consortium.finish(night, nodes)
    assert changes(alder, "night-2", "cell") == changes(alder, "night-3", "cell") == ["unconfirmed"]


def test_a_threshold_that_is_eased_on_the_left_cures_nothing(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    for night, buffer, amount, change in [
        ("night-1", 100, "300.00", None),
        ("night-2", 900, "300.00", "unconfirmed"),
        ("night-3", 900, "900.00", "new"),
        ("night-4", 900, "1.00", "cured"),
    ]:
        source = f"""{ADAPTED}
output cells.alert[cell]: integer = size - {buffer} > limit
output groups.alert[group]: integer = abs(sum(amount, group_of, bank)) > sum(limit, group_of)
"""
        job = [*program(consortium, source), "--table", consortium.catalogue]
        consortium.night(night, nodes, job, consortium.book(amount))
        assert changes(alder, night, "cell") == [change]


def test_a_net_at_its_limit_is_not_cured_by_a_stricter_comparison(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    catalogue = consortium.write("one.csv", "cell,group,limit\nacme/fx,acme,1200\n")
    book = consortium.write("book.csv", "cell,amount\nacme/fx,300.00\n")
    for night, test in [("night-1", ">="), ("night-2", ">")]:
        source = f"""{ADAPTED}
output cells.alert[cell]: integer = size {test} limit
output groups.alert[group]: integer = abs(sum(amount, group_of, bank)) > sum(limit, group_of)
"""
        consortium.night(night, nodes, [*program(consortium, source), "--table", catalogue], book)
    assert changes(alder, "night-2", "cell") == ["unconfirmed"]


def test_a_hedged_row_that_is_set_aside_cures_nothing_even_after_a_restore(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    rows = "cell,group,limit,group_limit\nfx,acme,9000,2000\nrates,acme,9000,2000\n"
    job = ["--catalogue", consortium.write("hedged.csv", rows)]
    said = []
    for night, cell in [("night-1", "fx"), ("night-2", "spot"), ("night-3", "fx")]:
        consortium.open(night, nodes, job)
        book = consortium.write("book.csv", f"cell,amount\n{cell},3000.00\nrates,-3000.00\n")
        alder.ok("submit", night, book, "--unknown", "set-aside")
        consortium.file(night, others, consortium.write("other.csv", "cell,amount\nfx,1000.00\n"))
        consortium.finish(night, nodes)
        said += changes(alder, night, "group")
    restore(alder)
    said += changes(alder, "night-2", "group")
    assert said == [None, "unconfirmed", "continuing", "unconfirmed"]
    assert warnings(alder, "night-2") == ["damaged-notes"]


def test_an_alert_of_2_is_not_cured(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    source = f"""{ADAPTED}
output cells.alert[cell]: integer = (size > limit) + (size > 2 * limit)
output groups.alert[group]: integer = abs(sum(amount, group_of, bank)) > sum(limit, group_of)
"""
    job = [*program(consortium, source), "--table", consortium.catalogue]
    consortium.night("night-1", nodes, job)
    consortium.night("night-2", nodes, job, consortium.book("9000.00"))
    assert "cured" not in changes(alder, "night-2", "cell"), "a worse breach is called cured"


def test_a_raised_threshold_of_another_name_cures_nothing(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    source = f"""{ADAPTED}
param cap[group]: decimal(2)
output cells.alert[cell]: integer = size > limit
output groups.alert[group]: integer = abs(sum(amount, group_of, bank)) > cap
"""
    job = [*program(consortium, source), "--table", consortium.catalogue, "--table"]
    for night, cap in [("night-1", 100), ("night-2", 5000)]:
        caps = consortium.write("caps.csv", f"group,cap\nacme,{cap}\nzen,{cap}\n")
        consortium.night(night, nodes, [*job, caps], consortium.book("200.00"))
    assert "cured" not in changes(alder, "night-2", "group"), "the same books are called cured"


def test_each_form_of_a_result_has_its_warnings(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    consortium.night("monday", others)
    assert "not-counted" in Client.from_folder(alder.folder).result("monday").warnings
    for form in ["--json", "--table=cells"]:
        done = alder.run("result", "monday", form)
        assert done.returncode == 0 and "NOT counted" in done.stderr and "NOT" not in done.stdout


def test_a_filers_report_warns_of_rows_that_were_set_aside(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    [fund], register, (*_, via) = consortium.admit_filers(1, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register, "--filer-report=alerts"])
    book = consortium.write("fund.csv", "cell,amount\nacme/fx,111.00\nnew/fx,5.00\n")
    options = ["--unknown", "set-aside", "--via", via]
    fund.ok("filer", "submit", book, "--session", "night-1", *options)
    consortium.file("night-1", nodes)
    consortium.finish("night-1", nodes)
    out = consortium.root / "report.csv"
    said = fund.ok("filer", "report", "night-1", "--wait", "--book", book, "--out", out, *options)
    assert "set aside 1" in said and "\nwarning,set-aside," in out.read_text()


def test_no_public_column_goes_missing_with_a_private_one(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    source = """input x: integer in 0 .. 1000
output sums.all[bank]: integer = x > 0
private output sums.own[bank]: integer = sum(x, bank) - x
"""
    book = consortium.write("x.csv", "x\n5\n")
    consortium.night("monday", nodes, [*program(consortium, source), "--allow-unaggregated"], book)
    alder.ok("result", "monday", "--out", out := consortium.root / "monday")
    alder.ok("verify", out)
    for name in ["sums.csv", "private.json"]:
        (out / name).unlink()
    done = alder.run("verify", out)
    assert done.returncode != 0 and "sums.csv" in done.stderr
    alder.ok("verify", out, "--certified-only")


def test_the_book_that_counted_is_no_late_correction(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    alder.answer("submit", "monday", consortium.book("300.00"), "--revision", 2)
    assert "late-correction" not in warnings(alder, "monday"), "its figures are called outdated"


def test_a_chain_names_the_files_that_it_did_not_check(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    alder.ok("result", "monday", "--out", consortium.root / "nights" / "monday")
    sound = alder.ok("verify", "--chain", consortium.root / "nights")
    false = alder.json("report", "monday") | {"rows": []}
    consortium.write("nights/monday/report.json", json.dumps(false))
    consortium.write("nights/monday/report.csv", "level,group,cell,breach\ngroup,acme,,0\n")
    done = alder.run("verify", "--chain", consortium.root / "nights")
    assert done.stdout != sound or "report" in done.stderr, "a false report changes no word"


def test_the_folder_of_a_cancelled_night_breaks_no_chain(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    nights, book = consortium.root / "nights", consortium.book("300.00")
    consortium.night("monday", nodes)
    alder.ok("result", "monday", "--out", nights / "monday")
    alder.ok("receipt", "monday", "--out", receipt := consortium.root / "receipt.json")
    everyone(nodes, "cancel", night := open_by_order(consortium, nodes))
    job = alder.answer("night", "night", book, "--session", night, "--out", nights / night)
    assert job.returncode == REFUSED, job
    for folders in [nights], list(nights.iterdir()):
        assert alder.json("verify", "--chain", *folders)["without_result"] == [str(nights / night)]
    discard_all(alder, "monday")
    assert alder.run("result", "monday", "--out", nights / "discarded").returncode == REFUSED
    receipt.rename(nights / "discarded/receipt.json")
    alder.ok("verify", "--chain", nights / "discarded")


def test_a_report_of_damaged_notes_gives_way_to_a_sound_one(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    book, out = consortium.book("300.00"), consortium.root / "out"
    job = ["night", "night", book, "--session", "monday", "--out", out]
    consortium.open("monday", nodes)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(alder.ok, *job)
        assert soon((out / "receipt.json").exists, PATIENCE)
        consortium.file("monday", others, book)
        consortium.finish("monday", nodes)
        first.result()
    client, saved = Client.from_folder(alder.folder), out / "report.json"
    for rerun in [
        partial(alder.ok, *job),
        partial(client.night, "night", book, out=out, session="monday"),
    ]:
        damaged = {"warnings": [{"kind": "damaged-notes", "text": ""}]}
        saved.write_text(json.dumps(json.loads(saved.read_text()) | damaged))
        rerun()
        assert json.loads(saved.read_text())["warnings"] == []


def test_the_pages_status_names_a_last_night_that_was_cancelled(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.open("tuesday", nodes)
    consortium.file("tuesday", [alder])
    everyone(others, "cancel", "tuesday")
    assert alder.answer("result", "tuesday", "--wait").returncode == REFUSED
    assert soon(lambda: not alder.session("tuesday"), PATIENCE)
    assert "tuesday" in alder.ok("--json", "status"), "the page can show only monday"


def metric(node: Node, name: str) -> list[str]:
    return re.findall(rf"(?m)^{name}\S* (\S+)", call(node, secret_of(node), "GET", "/metrics")[1])


def test_a_query_raises_no_alert_and_ends_none(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    keep(consortium, "monday", nodes)
    consortium.finish("monday", nodes)
    consortium.night("tuesday", others)
    assert soon(lambda: metric(alder, "tidewater_last_result_counted") == ["0"], PATIENCE)
    await_kept(nodes, ["monday"])
    source = "axis cell\nkept cell_net[cell]: decimal(2)\noutput net: decimal(2) = sum(cell_net)\n"
    consortium.open("now", nodes, job := [*program(consortium, source), "--read", "monday"])
    everyone(nodes, "result", "now", "--wait")
    consortium.open("later", nodes, [*job, "--cutoff", utc("%FT%TZ", time.time() + 900)])
    alder.ok("watch", "later", "--until", "open")
    counted = metric(alder, "tidewater_last_result_counted")
    filed = metric(alder, "tidewater_session_own_filed")
    assert "0" in counted and "0" not in filed, f"counted is {counted}, and own_filed {filed}"


def test_the_expiry_of_the_filers_certificate_has_a_metric(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.kill()
    making = "openssl req -x509 -newkey rsa:2048 -nodes -days 1 -keyout filers.key -out filers.crt"
    name = ["-subj", "/CN=filers", "-addext", f"subjectAltName=IP:{consortium.host}"]
    subprocess.run([*making.split(), *name], cwd=alder.folder, check=True)
    pair = '{certificate = "filers.crt", key = "filers.key"}'
    alder.configure(filers=f'{{listen = "{consortium.free_address()}", tls = {pair}}}')
    start([alder])
    assert metric(alder, "tidewater_")
    assert soon(lambda: metric(alder, r"\w*certificate_expiry"), 3), "no metric has it"


def test_a_days_last_night_is_the_night_before_even_without_a_time(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    nights = ["n-2020-01-01-0900", "n-2020-01-01", "n-2020-01-02"]
    for night in nights:
        consortium.night(night, nodes)
    assert [alder.json("report", night)["previous"] for night in nights] == [None, *nights[:2]]


def test_a_download_that_is_under_way_decides_no_other_answer(consortium: Consortium) -> None:
    cells = range(6000)
    rows = "".join(f"c{cell},acme,1000000\nd{cell},g{cell},1000\n" for cell in cells)
    catalogue = consortium.write("large.csv", f"cell,group,limit\n{rows}")
    rows = "".join(f"c{cell},123.45\n" for cell in cells)
    book = consortium.write("book.csv", f"cell,amount\n{rows}")
    alder, *_ = nodes = consortium.found()
    token = alder.token("read").read_text().strip()
    consortium.open("monday", nodes, ["--catalogue", catalogue, *consortium.no_floor])
    consortium.file("monday", nodes, book)
    consortium.finish("monday", nodes)
    path = "/v1/results/monday/report?group=acme&show=all"
    with socket.socket(socket.AF_UNIX) as owner:
        owner.connect(str(alder.folder / "admin.sock"))
        owner.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        assert b"123.45" in owner.recv(8000, socket.MSG_WAITALL)
        late = consortium.write("late.csv", "cell,amount\nc0,5.00\n")
        assert alder.run("correct", "monday", late).returncode == REFUSED
        assert soon(lambda: "late-correction" in warnings(alder, "monday"), PATIENCE)
        status, report = call(alder, token, "GET", path)
    assert status == 200 and "123.45" not in report
    assert "late-correction" in report
    path = "/v1/results/monday/report?show=all"
    _, report = call(alder, token, "GET", path)
    with socket.socket(socket.AF_UNIX) as analyst:
        analyst.connect(str(alder.folder / "api.sock"))
        head = f"Host: localhost\r\nAuthorization: Bearer {token}\r\nConnection: close"
        analyst.sendall(f"GET {path} HTTP/1.1\r\n{head}\r\n\r\n".encode())
        assert analyst.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"
        alder.ok("token", "revoke", "weak")
        assert len(analyst.makefile("rb").read()) < len(report), "a revoked token has read it all"


def test_a_drafts_note_in_a_backup_is_not_the_counted_books(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    wider = consortium.write("wider.csv", "cell,group,limit\nacme/fx,acme,9\nnew,acme,9\n")
    book = consortium.write("own.csv", "cell,amount\nacme/fx,1.00\nnew,2.00\n")
    submit = ["submit", "night-1", book, "--unknown", "set-aside"]
    consortium.open("night-1", [alder], ["--catalogue", wider])
    alder.ok(*submit, "--no-wait")
    alder.back_up()
    start([alder])
    consortium.open("night-1", nodes, [*consortium.clearing, "--revision", 2])
    alder.ok(*submit)
    consortium.file("night-1", others)
    consortium.finish("night-1", nodes)
    restore(alder)
    assert warnings(alder, "night-1") == ["damaged-notes"]


def test_a_new_breach_is_not_continuing_after_a_restore(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("n-1", nodes, book=consortium.book("5000.00"))
    alder.back_up()
    start([alder])
    consortium.night("n-2", nodes, book=consortium.book("1.00"))
    wipe(alder)
    consortium.night("n-3", nodes, book=consortium.book("5000.00"))
    assert (changes(alder, "n-3", "cell"), warnings(alder, "n-3")) == (["new"], ["damaged-notes"])
    recover(alder)
    assert (changes(alder, "n-3", "cell"), warnings(alder, "n-3")) == (["new"], [])


@pytest.mark.parametrize("has_backup", [True, False])
def test_a_late_correction_is_not_lost_in_silence(consortium: Consortium, has_backup: bool) -> None:
    alder, *others = nodes = consortium.found()
    draft = ["submit", "monday", consortium.book("300.00"), "--key", "ab" * 16]
    consortium.open("monday", nodes)
    alder.ok(*draft)
    consortium.file("monday", others)
    if has_backup:
        alder.back_up()
        start([alder])
    consortium.finish("monday", nodes)
    assert alder.answer("correct", "monday", consortium.book("400.00")).returncode == REFUSED
    assert warnings(alder, "monday") == ["late-correction"]
    # Its answer waits only briefly for the note's record.
    alder.ok("recover", "--reseal")
    alder.lose_disk()
    start([alder])
    alder.ok("status", "--wait")
    if not has_backup:
        alder.ok(*draft)
    assert warnings(alder, "monday") == ["damaged-notes"]
    alder.ok("recover", "--key", alder.folder / "keys/recovery.secret")
    assert warnings(alder, "monday") == ["late-correction"]


def test_a_leavers_late_correction_is_in_its_report(consortium: Consortium) -> None:
    leaver, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.replace(leaver, "elm", nodes)
    await_leaving(leaver)
    assert leaver.answer("correct", "monday", consortium.book("400.00")).returncode == REFUSED
    assert warnings(leaver, "monday") == ["late-correction"]
