"""The daily job, as a command and as a call in Python."""

import json
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from zipfile import ZipFile
from zoneinfo import ZoneInfo

import pytest
from clock import Clock, before_noon
from codes import REFUSED, TIMEOUT, UNAVAILABLE
from consortium import CATALOGUE, PATIENCE, Consortium, Node, each, order, soon, start, utc
from manual import blocks
from steps import everyone
from test_recovery import recover, rotate_and_erase, wipe

import tidewater

FILES = ".key cells.csv certificate.json contributors.csv evidence.json groups.csv receipt.json"
FILES += " report.csv report.json"
# The call, with the command's arguments, output and exit codes.
PYTHON = """
import argparse, json, sys, tidewater
parser = argparse.ArgumentParser()
for name in "folder prefix book --out --session --unknown".split():
    parser.add_argument(name)
parser.add_argument("--revision", type=int, default=1)
parser.add_argument("--timeout", type=int)
given = vars(parser.parse_args())
node = tidewater.Client.from_folder(given.pop("folder"))
try:
    with open(given.pop("book"), "rb") as book:
        night = node.night(given.pop("prefix"), book, **given)
except (tidewater.TidewaterError, TimeoutError) as error:
    print(getattr(error, "code", ""), error, file=sys.stderr)
    kinds = {"InvalidError": 2, "UnavailableError": 3, "NotYetError": 3, "TimeoutError": 5}
    sys.exit(kinds.get(type(error).__name__, 4))
print(json.dumps({"session": night.session}))
"""

both = pytest.mark.parametrize("client", ["command", "python"])


class Job:
    """One run of the daily job."""

    def __init__(self, client: str, node: Node, book: Path, *options: object) -> None:
        self.out = node.folder.with_suffix(".out")
        arguments = [*map(str, ["night", book, "--out", self.out, *options])]
        command = node.command("--json", "night", *arguments)
        if client == "python":
            command = [sys.executable, "-c", PYTHON, str(node.folder), *arguments]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True)

    def ends(self, code: int, said: str = "") -> "Job":
        try:
            output = "".join(self.process.communicate(timeout=PATIENCE))
        finally:
            self.process.kill()
        assert self.process.returncode == code, output
        assert said in output
        return self

    def files(self) -> str:
        """Their names, but for the two that say which night the folder is for."""
        return " ".join(sorted({path.name for path in self.out.iterdir()} - {".job", ".session"}))

    def saved(self, name: str) -> dict:
        return json.loads((self.out / name).read_text())

    def awaits_the_result(self, within: float = PATIENCE) -> None:
        assert soon((self.out / "receipt.json").exists, within)
        assert self.process.poll() is None


def far_zone() -> ZoneInfo:
    """A zone whose date is not that of UTC, and does not change within the hour."""
    now = datetime.now(UTC)
    zones = map(ZoneInfo, ["Pacific/Kiritimati", "Pacific/Pago_Pago", "UTC"])
    zones = [zone for zone in zones if now.astimezone(zone).hour < 23]
    return max(zones, key=lambda zone: now.astimezone(zone).date() != now.date())


def set_order(
    consortium: Consortium, nodes: list[Node], cutoff: datetime, *options: object, lead: int = 1
) -> str:
    layout = consortium.write("layout.txt", "currency = USD\ngross = 100..9999\n")
    when = ["--cutoff", f"{cutoff:%T} {cutoff.tzinfo}", "--lead-minutes", lead]
    terms = [*(options or consortium.clearing), "--layout", layout]
    each(lambda node: node.ok("schedule", "set", "night", *when, *terms, "--yes"), nodes)
    return f"night-{cutoff:%F}"


def follow_alder(
    consortium: Consortium, nodes: list[Node], cutoff: datetime, *job: object, lead: int = 1
) -> None:
    set_order(consortium, nodes, cutoff, *job, "--follow", "alder", *consortium.no_floor, lead=lead)


def soon_in(seconds: int) -> datetime:
    return datetime.now(far_zone()) + timedelta(seconds=seconds)


@both
def test_it_waits_for_tonight_and_succeeds_only_for_the_book_that_counted(
    consortium: Consortium, client: str
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    book, correction = consortium.book("300.00"), consortium.book("400.00")
    name = set_order(consortium, nodes, soon_in(90))
    Job(client, dogwood, book, "--timeout", 0).ends(UNAVAILABLE, "its standing order")
    jobs = [Job(client, node, book) for node in (alder, birch, cedar)]
    jobs[2].awaits_the_result()
    Job(client, cedar, correction).ends(REFUSED, "taken")
    corrected = Job(client, cedar, correction, "--revision", 2)

    # It shares its folder with the correction's job.
    jobs[2].ends(REFUSED, "taken")
    for job in (*jobs[:2], corrected):
        assert job.ends(0, name).files() == FILES
    assert corrected.saved("receipt.json")["statement"]["revision"] == 2
    assert "cell,acme,acme/fx,0," not in (jobs[0].out / "report.csv").read_text()
    verified = alder.json("verify", jobs[0].out)
    assert "receipt.json" in verified["checked"]
    assert verified["unchecked"] == ["report.csv", "report.json"]
    assert (jobs[0].out / "report.json").stat().st_mode & 0o077 == 0

    # While it waited for the order, the job did not send its book again and again.
    assert (alder.folder / "audit.log").read_text().count("POST /v1/sessions/" + name) <= 3

    # A retry stays with tonight, though the order has moved on.
    Job(client, alder, book).ends(0, name)
    late = Job(client, dogwood, book).ends(REFUSED, "closed" if client == "python" else "is saved")
    assert late.files() == FILES.replace(" receipt.json", "")
    assert "warning,not-counted," in (late.out / "report.csv").read_text()
    too_late = Job(client, birch, correction, "--revision", 2).ends(REFUSED)
    assert [it["kind"] for it in too_late.saved("report.json")["warnings"]] == ["late-correction"]
    assert too_late.saved("receipt.json")["statement"]["revision"] == 1


@both
def test_it_outlasts_a_restart_a_restore_and_its_own_death(
    consortium: Consortium, client: str
) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("monday", nodes)
    alder.back_up()

    def job(*options: object) -> Job:
        return Job(client, alder, consortium.book("300.00"), "--session", "monday", *options)

    first = job()
    start([alder])
    first.awaits_the_result()
    first.process.kill()
    first.ends(-9)
    job("--timeout", 1).ends(TIMEOUT)

    # The backup has never seen the book.
    alder.lose_disk()
    (first.out / "receipt.json").unlink()
    second = job()
    start([alder])
    second.awaits_the_result()
    alder.lose_disk()
    consortium.file("monday", others)
    consortium.finish("monday", others)
    start([alder])
    assert second.ends(0).files() == FILES
    alder.lose_disk()
    start([alder])
    job().ends(0)
    Job(client, alder, consortium.book("101.00"), "--session", "monday").ends(REFUSED)


@both
def test_it_follows_its_night_to_a_new_roster(consortium: Consortium, client: str) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("monday", [alder])
    book = consortium.book("300.00")
    job = Job(client, alder, book, "--session", "monday")
    node = tidewater.Client.from_folder(alder.folder)
    assert soon(lambda: node.own_book("monday")["later"], PATIENCE)
    consortium.rotate(others[0], nodes)
    consortium.open("monday", others)
    job.awaits_the_result()
    consortium.file("monday", others)
    consortium.finish("monday", nodes)
    job.ends(0)
    consortium.rotate(alder, nodes)
    Job(client, alder, book, "--session", "monday").ends(0)


@both
def test_a_job_that_fails_leaves_no_other_nights_files(consortium: Consortium, client: str) -> None:
    alder, *others = nodes = consortium.found()
    book = consortium.book("300.00")
    consortium.night("monday", nodes)
    out = Job(client, alder, book, "--session", "monday").ends(0).out
    (out / "mine.txt").touch()

    consortium.open("tuesday", nodes)
    Job(client, alder, consortium.book("1.234"), "--session", "tuesday").ends(2)
    assert {path.name for path in out.iterdir()} - {".job", ".session"} == {".key", "mine.txt"}
    job = Job(client, alder, book, "--session", "tuesday")
    job.awaits_the_result()
    each(lambda node: node.ok("cancel", "tuesday"), others)
    job.ends(REFUSED, "cancelled")


@both
def test_it_guesses_no_night(consortium: Consortium, client: str) -> None:
    alder, *_ = consortium.found()
    book, cutoff = consortium.book("300.00"), soon_in(1800)
    Job(client, alder, book).ends(REFUSED, "no standing order")
    set_order(consortium, [alder], cutoff, *consortium.clearing, "--holidays", f"{cutoff:%F}")
    Job(client, alder, book).ends(REFUSED, "a holiday")
    twice = ["--cutoff", f"00:00,{cutoff:%T} {cutoff.tzinfo}", "--yes"]
    alder.ok("schedule", "set", "night", *twice, *consortium.clearing, "--revision", 2)
    Job(client, alder, book).ends(2, f"name one: night-{cutoff:%F}-0000")


@both
def test_after_a_change_of_terms_it_files_again_and_every_form_of_the_report_warns(
    consortium: Consortium, client: str
) -> None:
    alder, *followers = nodes = consortium.found()
    consortium.night("night-2020-01-01", nodes)
    newer = consortium.write("newer.csv", CATALOGUE + "new/fx,new,1000.00\n")
    book = consortium.write("book.csv", "cell,amount\nacme/fx,100.00\nnew/fx,900.00\n")
    cutoff, own = soon_in(60), ["--catalogue", newer, *consortium.currency]
    name = set_order(consortium, [alder], cutoff, *own)
    jobs = [Job(client, alder, book, "--unknown", "set-aside")]
    with ThreadPoolExecutor() as pool:
        submit = tidewater.Client.from_folder(alder.folder).submit
        call = pool.submit(submit, name, book, timeout=PATIENCE)
        command = pool.submit(alder.run, "--json", "submit", name, book)
        audit = alder.folder / "audit.log"
        assert soon(lambda: audit.read_text().count(f"{name}/submissions") >= 3, PATIENCE)
        # Nobody reviews the new cell, so Alder's approval moves to the others' tables.
        follow_alder(consortium, [alder], cutoff, *own, "--revision", 2)
        follow_alder(consortium, followers, cutoff, *consortium.clearing)
    with pytest.raises(tidewater.NotYetError, match="submit it again"):
        call.result()
    error = json.loads(command.result().stderr)
    assert (command.result().returncode, error["error"]) == (UNAVAILABLE, "not-yet")
    assert "submit it again" in error["message"]

    jobs += [Job(client, node, book, "--unknown", "set-aside") for node in followers]
    for job, node in zip(jobs, nodes, strict=True):
        job.ends(0)
        assert_warns_in_every_form(node, name, ["set-aside", "older-tables"], "a gross of 900.00")
    assert alder.json("report", "night-2020-01-01")["warnings"] == []

    # What the new disk notes before it has recovered replaces nothing.
    wipe(alder)
    alder.ok("result", name, "--wait")
    late = alder.run("submit", name, consortium.book("1.00"), "--revision", 2)
    assert late.returncode == REFUSED
    recover(alder)
    kinds = ["late-correction", "set-aside", "older-tables"]
    assert_warns_in_every_form(alder, name, kinds, "Revision 2 of alder's")
    assert "a gross of 900.00" in alder.ok("report", name)


def assert_warns_in_every_form(node: Node, name: str, kinds: list[str], words: str) -> None:
    warnings = node.json("report", name)["warnings"]
    assert [warning["kind"] for warning in warnings] == kinds
    assert words in warnings[0]["text"]
    in_python = tidewater.Client.from_folder(node.folder).report(name)
    assert list(in_python.warnings) == kinds and words not in repr(in_python)
    rows, workbook = (node.folder.with_suffix(kind) for kind in (".csv", ".xlsx"))
    for path in (rows, workbook):
        node.ok("report", name, "--out", path)
    with ZipFile(workbook) as sheets:
        sheets = [sheets.read(f"xl/worksheets/sheet{at}.xml").decode() for at in (1, 2)]
    forms = [node.ok("report", name), node.ok("result", name), rows.read_text(), *sheets]
    for warning in warnings:
        assert all(warning["text"] in form for form in [*forms, in_python.notes])


def test_a_late_correction_shows_in_every_form_of_its_nights_report(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    consortium.night("night-1", nodes)
    assert alder.run("correct", "night-1", consortium.book("1.00")).returncode == REFUSED
    birch.ok("submit", "night-1", consortium.book("300.00"))
    consortium.night("night-2", nodes)
    assert_warns_in_every_form(alder, "night-1", ["late-correction"], "Revision 2 of alder's")
    assert alder.json("report")["warnings"] == birch.json("report", "night-1")["warnings"] == []

    wipe(alder)
    recover(alder)
    assert_warns_in_every_form(alder, "night-1", ["late-correction"], "Revision 2 of alder's")


def test_a_result_that_is_to_come_and_one_that_never_will_have_two_codes(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    node = tidewater.Client.from_folder(alder.folder)
    consortium.open("monday", nodes)
    for command in ("result", "report"):
        done = alder.run("--json", command, "monday")
        assert (done.returncode, json.loads(done.stderr)["error"]) == (UNAVAILABLE, "not-yet")
    with pytest.raises(tidewater.NotYetError):
        node.summary("monday")
    each(lambda node: node.ok("cancel", "monday"), others)
    assert soon(lambda: alder.run("result", "monday").returncode == REFUSED, PATIENCE)


@both
def test_a_night_that_an_outage_hid_opens_once_two_banks_have_a_book_waiting(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, client: str
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, birch, *others = nodes = consortium.found()
    everyone(nodes, *order("night", noon), *consortium.clearing)
    book, name, step = consortium.book("300.00"), utc("night-%F", noon), "opens late once"
    early = Job(client, alder, book, "--session", name)
    clock.jump(noon + 600, nodes)

    # Neither one bank's book nor a look at the night opens it.
    assert soon(lambda: all(step in node.answer("status").stdout for node in nodes), PATIENCE)
    each(lambda node: node.run("watch", name, "--timeout", 3), nodes)
    assert not any(node.session(name) for node in nodes)

    late = Job(client, birch, book, "--session", name)
    everyone(nodes, "watch", name, "--until", "open")
    consortium.file(name, others)
    early.ends(0)
    late.ends(0)
    assert [it["cutoff_unix_s"] for it in alder.json("results")] == [noon]
    assert "no approval in time" not in birch.ok("status")


def test_a_night_with_filers_that_an_outage_hid_opens_by_itself(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    everyone(nodes, *order("night", noon), *consortium.clearing, *register)
    clock.set(noon + 600, nodes)
    consortium.file(name := utc("night-%F", noon), nodes)
    # It has every bank's book, and still takes the filer's.
    fund.ok(*file, "--session", name)
    assert alder.session(name)["late"] and not alder.json("results")
    everyone(nodes, "cutoff", name)
    alder.ok("result", name, "--wait")


def test_a_night_that_an_outage_hid_runs_with_a_new_cutoff(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, birch, *_ = nodes = consortium.found()
    everyone(nodes, *order("night", noon), *consortium.clearing)
    clock.set(noon + 600, nodes)
    name, step = utc("night-%F", noon), "the same new `--cutoff`"
    submit = alder.command("submit", name, consortium.book("300.00"), "--timeout", PATIENCE)
    with subprocess.Popen(submit, stderr=subprocess.PIPE, text=True) as waiting:
        try:
            assert waiting.stderr and any(step in line for line in waiting.stderr)
            assert f"no approval in time for {name}" in birch.ok("status")
            everyone(nodes, "approve", name, "--cutoff", utc("%FT%TZ", noon + 7200), "--yes")
            assert waiting.wait(PATIENCE) == 0
        finally:
            waiting.kill()
    assert "no approval in time" not in birch.ok("status")


def test_the_manuals_daily_job_runs(consortium: Consortium) -> None:
    setup, job, correction = blocks("guides/timetables")
    nodes, cutoff = consortium.found(), soon_in(45)
    setup = setup.replace("17:00 Europe/London", f"{cutoff:%T} {cutoff.tzinfo}")
    setup = setup.replace("mon,tue,wed,thu,fri", "mon,tue,wed,thu,fri,sat,sun")

    def day(node: Node) -> None:
        (node.folder / "catalogue.csv").write_text(CATALOGUE)
        for name in ("book.csv", "corrected.csv"):
            (node.folder / name).write_text("cell,amount\nacme/fx,3000000.00\n")
        script = f"{setup}\n{correction if node is nodes[0] else job}"
        subprocess.run(["sh", "-ec", script], cwd=node.folder, check=True, timeout=PATIENCE)
        assert len(list(node.folder.glob("nights/*/report.csv"))) == 1

    each(day, nodes)
    listed = nodes[0].json("results")
    assert [it["cutoff_unix_s"] for it in listed] == [int(cutoff.timestamp())]
    nodes[0].lose_disk()
    start(nodes[:1])
    assert f"{cutoff.astimezone(UTC):%FT%TZ}  " in nodes[0].ok("results").splitlines()[1][:22]


def test_a_book_that_a_change_of_roster_interrupts_is_not_late(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    consortium.open("monday", [alder])
    node, book = tidewater.Client.from_folder(alder.folder), consortium.book("300.00")
    with ThreadPoolExecutor() as pool:
        command = pool.submit(alder.run, "submit", "monday", book)
        call = pool.submit(node.submit, "monday", book, timeout=PATIENCE)
        audit = alder.folder / "audit.log"
        assert soon(lambda: audit.read_text().count("monday/submissions") >= 2, PATIENCE)
        consortium.rotate(birch, nodes)
    assert command.result().returncode == UNAVAILABLE, command.result()
    assert isinstance(call.exception(), tidewater.NotYetError)


def test_a_book_is_not_late_for_a_night_that_opens_on_other_terms(consortium: Consortium) -> None:
    """If terms change, it is a race whether the others open the night before this bank moves."""
    alder, *others = consortium.found()
    newer = consortium.write("newer.csv", CATALOGUE + "new/fx,new,1000.00\n")
    consortium.open("monday", [alder], ["--catalogue", newer])
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(alder.run, "submit", "monday", consortium.book("300.00"))
        audit = alder.folder / "audit.log"
        assert soon(lambda: "monday/submissions" in audit.read_text(), PATIENCE)
        consortium.open("monday", others)
    done = waiting.result()
    assert "missed the cut-off" not in done.stderr and done.returncode == UNAVAILABLE, done


@both
def test_it_outlasts_a_change_of_terms_that_its_node_slept_through(
    consortium: Consortium, client: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    alder, *followers = nodes = consortium.found()
    newer = consortium.write("newer.csv", CATALOGUE + "new/fx,new,1000.00\n")
    cutoff, own = soon_in(1800), ["--catalogue", newer, *consortium.currency]
    name = set_order(consortium, [alder], cutoff, *own, lead=31)
    book = consortium.book("300.00")
    jobs = [Job(client, alder, book)]
    assert soon(lambda: f"{name}/submissions" in (alder.folder / "audit.log").read_text(), PATIENCE)
    follow_alder(consortium, [alder], cutoff, *own, "--revision", 2, lead=31)
    assert alder.process
    alder.process.send_signal(signal.SIGSTOP)
    follow_alder(consortium, followers, cutoff, *consortium.clearing, lead=31)
    jobs += [Job(client, node, book) for node in followers]
    jobs[1].awaits_the_result()
    alder.process.send_signal(signal.SIGCONT)
    # Its time begins as the node wakes, so a slow setup takes none of it.
    jobs[0].awaits_the_result(within=50)
    for job in jobs[2:]:
        job.awaits_the_result()
    clock.jump(cutoff.timestamp(), nodes)
    for job in jobs:
        job.ends(0)


@both
def test_after_a_lost_disk_it_waits_for_its_order_and_keeps_the_fuller_report(
    consortium: Consortium, client: str
) -> None:
    alder, *_ = nodes = consortium.found()
    book = consortium.book("300.00")
    name = set_order(consortium, nodes, soon_in(25))
    for job in [Job(client, node, book) for node in nodes]:
        job.ends(0)
    late = Job(client, alder, consortium.book("400.00"), "--revision", 2).ends(REFUSED)
    before = (late.out / "report.csv").read_text(), late.saved("report.json")
    assert "late-correction" in before[0]

    wipe(alder)
    Job(client, alder, book, "--timeout", 0).ends(UNAVAILABLE, "tidewater recover")
    Job(client, alder, book, "--session", name).ends(0)
    assert ((late.out / "report.csv").read_text(), late.saved("report.json")) == before

    for report in late.out.glob("report.*"):
        report.unlink()
    again = Job(client, alder, book)
    recover(alder)
    again.ends(0)
    # Only the time at which the result came is lost.
    after = late.saved("report.json")
    after["summary"]["delivered_unix_ms"] = before[1]["summary"]["delivered_unix_ms"]
    assert ((late.out / "report.csv").read_text(), after) == before


@both
def test_a_job_that_knows_its_night_outlasts_a_lost_disk(
    consortium: Consortium, client: str
) -> None:
    alder, *_ = nodes = consortium.found()
    book = consortium.book("300.00")
    unapproved, approved = set_order(consortium, nodes, soon_in(1800)), "night-2020-01-01"
    consortium.open(approved, nodes)
    wipe(alder)
    for name in unapproved, approved:
        job = Job(client, alder, book, "--session", name, "--timeout", 3)
        job.ends(UNAVAILABLE, "tidewater recover")
        refused = alder.run("submit", name, book, "--no-wait")
        assert refused.returncode == UNAVAILABLE and "tidewater recover" in refused.stderr, refused
    job = Job(client, alder, book, "--session", approved)
    recover(alder)
    job.awaits_the_result()
    consortium.file(approved, nodes[1:], book)
    consortium.finish(approved, nodes)
    job.ends(0)


def test_a_job_that_has_waited_past_midnight_keeps_its_night(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    cutoff = soon_in(1800)
    name = set_order(consortium, [alder], cutoff)
    line = tidewater.Client.from_folder(alder.folder)._line
    names = [line.ask("GET", f"/v1/tonight/night?ago_s={ago}")["name"] for ago in (0, 86400)]
    assert names == [name, f"night-{cutoff - timedelta(days=1):%F}"]


@both
def test_it_ends_if_the_others_cancel_the_night_before_it_opens(
    consortium: Consortium, client: str
) -> None:
    alder, birch, cedar, _ = consortium.found()
    cutoff = soon_in(20)
    name = set_order(consortium, [alder, birch], cutoff)
    birch.ok("cancel", name)
    set_order(consortium, [cedar], cutoff)
    cedar.ok("cancel", name)
    book = consortium.book("300.00")
    Job(client, alder, book).ends(REFUSED, "have cancelled it: birch, cedar")
    assert alder.run("correct", name, consortium.book("400.00")).returncode == REFUSED
    Job(client, alder, book).ends(REFUSED, "revision 2")
    assert "the book is withdrawn" in (alder.folder / "audit.log").read_text()


def test_it_files_in_a_late_night_that_its_node_slept_through(consortium: Consortium) -> None:
    nodes = consortium.found()
    book, cutoff = consortium.book("300.00"), soon_in(90)
    name = set_order(consortium, nodes, cutoff)
    jobs = [
        Job(client, node, book)
        for client, node in zip(["command", "python"] * 2, nodes, strict=True)
    ]
    sleepers = [node.process for node in nodes[2:] if node.process and not node.session(name)]
    assert len(sleepers) == 2
    for process in sleepers:
        process.send_signal(signal.SIGSTOP)
    assert soon(lambda: datetime.now(UTC) > cutoff + timedelta(seconds=2), PATIENCE)
    for process in sleepers:
        process.send_signal(signal.SIGCONT)
    for job in jobs:
        job.ends(0)


def test_a_token_that_ends_while_it_waits_says_nothing_of_the_book(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    token = ["--token-file", alder.token("file", "read")]
    job = Job("command", alder, consortium.book("300.00"), "--session", "monday", *token)
    job.awaits_the_result()
    alder.ok("token", "revoke", "weak")
    job.ends(1, "token")


@both
def test_it_waits_while_its_order_cannot_take_the_terms_that_have_opened(
    consortium: Consortium, client: str
) -> None:
    alder, *others = consortium.found()
    newer = consortium.write("newer.csv", CATALOGUE + "new/fx,new,1000.00\n")
    book, cutoff = consortium.book("300.00"), soon_in(45)
    name = set_order(consortium, [alder], cutoff, "--catalogue", newer, *consortium.currency)
    assert soon(lambda: alder.session(name).get("approved"), PATIENCE)
    set_order(consortium, others, cutoff)
    assert soon(lambda: alder.session(name)["phase"] == "open", PATIENCE)
    Job(client, alder, book, "--timeout", 0).ends(UNAVAILABLE, "its standing order")
    job = Job(client, alder, book)
    alder.ok("approve", name, "--proposed-by", "birch", "--revision", 2, "--yes")
    job.awaits_the_result()
    consortium.file(name, others)
    job.ends(0)


@both
def test_a_rerun_after_a_rotation_and_a_lost_disk_waits_for_recover(
    consortium: Consortium, client: str
) -> None:
    alder, *others = nodes = consortium.found()

    def job(amount: str, *options: object) -> Job:
        return Job(client, alder, consortium.book(amount), "--session", "monday", *options)

    consortium.open("monday", nodes)
    first = job("300.00")
    first.awaits_the_result()
    consortium.file("monday", others, consortium.book("1.00"))
    consortium.finish("monday", nodes)
    first.ends(0)
    rotate_and_erase(consortium, alder, nodes)
    wipe(alder)

    # Only the record can tell the book that counted from another.
    repeat = ["submit", "monday", consortium.book("300.00"), "--no-wait"]
    assert soon(lambda: "tidewater recover" in alder.run(*repeat).stderr, PATIENCE)
    for amount in "300.00", "101.00":
        job(amount, "--timeout", 0).ends(UNAVAILABLE)
    again = job("300.00")
    recover(alder)
    assert again.ends(0).files() == FILES
    job("101.00").ends(REFUSED, "taken")


@both
def test_a_saved_report_that_knows_more_still_gets_a_later_warning(
    consortium: Consortium, client: str
) -> None:
    alder, *others = nodes = consortium.found()
    book, session = consortium.book("300.00"), ["--session", "monday"]
    consortium.open("monday", nodes)
    job = Job(client, alder, book, *session)
    job.awaits_the_result()
    consortium.file("monday", others)
    consortium.finish("monday", nodes)
    rows = job.ends(0).saved("report.json")["rows"]
    alder.kill()
    alder.configure(keep_positions="false")
    start([alder])
    for _ in range(2):
        Job(client, alder, consortium.book("400.00"), *session, "--revision", 2).ends(REFUSED)
        report, text = job.saved("report.json"), (job.out / "report.csv").read_text()
        assert [warning["kind"] for warning in report["warnings"]] == ["late-correction"]
        assert report["rows"] == rows and "300.00" in text
        assert text.count("\nwarning,late-correction,") == 1
