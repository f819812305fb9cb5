"""A daily job stays with its night across midnight, and leaves another job's files alone."""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from clock import Clock, before_noon
from codes import INVALID, REFUSED
from consortium import PATIENCE, Consortium, order, soon, utc
from expected import expect, known_issue
from steps import DAY, HOUR, everyone, paused
from test_filer_night import EVENING, FIRST, SECOND, Market, out, session_in
from test_keys import PROGRAMS
from test_night import Job, both


def open_market(consortium: Consortium, monkeypatch: pytest.MonkeyPatch) -> Market:
    """It is 20:00 in New York, and the night that ends at 21:00 is open."""
    market = Market(consortium, monkeypatch)
    market.publish(1, 2, *market.via)
    everyone(market.nodes, "schedule", "review", "night", "--revision", 1, "--yes")
    everyone(market.nodes, "watch", FIRST, "--until", "open")
    return market


def stop(job: subprocess.Popen[str]) -> None:
    job.kill()
    job.communicate()


@both
def test_a_banks_retry_or_correction_after_midnight_stays_out_of_the_next_night(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, client: str
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    clock.move(noon + 10 * HOUR)
    alder, *_ = nodes = consortium.found()
    first, second = (utc("night-%F", noon + days * DAY) for days in (0, 1))
    everyone(nodes, *order("night", noon + 11 * HOUR, 1440), *consortium.clearing)
    book, other = consortium.book("300.00"), consortium.book("400.00")
    (job := Job(client, alder, book)).awaits_the_result()
    stop(job.process)
    consortium.file(first, nodes[1:])
    clock.set(noon + 12 * HOUR + 600, nodes)
    alder.ok("watch", second, "--until", "open")

    Job(client, alder, book, "--timeout", 30).ends(0, first)
    Job(client, alder, other, "--revision", 2, "--timeout", 30).ends(INVALID, "a correction")
    Job(client, alder, book, "--timeout", 30).ends(INVALID, "a retry")
    assert "no accepted book" in alder.answer("receipt", second).stderr

    # The next day's job may well have the same file.
    clock.set(noon + DAY + 10 * HOUR, nodes)
    job = Job(client, alder, book)
    assert soon(lambda: alder.answer("receipt", second).returncode == 0, PATIENCE)
    stop(job.process)


@both
def test_a_retry_after_midnight_is_known_by_the_time_whatever_its_file(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, client: str
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    everyone(nodes, *order("night", noon + 11 * HOUR, 1440), *consortium.clearing)
    (job := Job(client, alder, consortium.book("300.00"))).awaits_the_result()
    stop(job.process)
    consortium.file(utc("night-%F", noon), nodes[1:])
    clock.set(noon + 11.5 * HOUR, nodes)
    alder.ok("result", utc("night-%F", noon), "--wait")
    Job(client, alder, consortium.book("400.00"), "--revision", 2).ends(REFUSED)
    clock.set(noon + 12 * HOUR + 600, nodes)
    # The correction is exported again, and then the draft's job runs again.
    for amount, revision in [("400.0", 2), ("300.00", 1)]:
        again = [consortium.book(amount), "--revision", revision, "--timeout", 20]
        Job(client, alder, *again).ends(INVALID, "a retry")


@both
def test_a_banks_retry_in_a_new_folder_stays_out_of_the_next_night(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, client: str
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    clock.move(noon + 10 * HOUR)
    alder, *_ = nodes = consortium.found()
    first, second = (utc("night-%F", noon + days * DAY) for days in (0, 1))
    everyone(nodes, *order("night", noon + 11 * HOUR, 1440), *consortium.clearing)
    (job := Job(client, alder, book := consortium.book("300.00"))).awaits_the_result()
    stop(job.process)
    consortium.file(first, nodes[1:])
    clock.set(noon + 12 * HOUR + 600, nodes)
    shutil.rmtree(job.out)
    Job(client, alder, book, "--timeout", 20).ends(INVALID, "a retry")

    clock.set(noon + DAY + 10 * HOUR, nodes)
    shutil.rmtree(job.out)
    job = Job(client, alder, book)
    assert soon(lambda: alder.answer("receipt", second).returncode == 0, PATIENCE)
    stop(job.process)


@known_issue("330: a book that came after midnight is taken to have named its night")
def test_a_retry_in_a_new_folder_knows_of_a_book_that_came_after_midnight(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The node cannot tell this book from that of a job which has waited across midnight."""
    clock, noon = before_noon(monkeypatch, consortium.root)
    clock.move(noon + 10 * HOUR)
    alder, *_ = nodes = consortium.found()
    first, second = (utc("night-%F", noon + days * DAY) for days in (0, 1))
    everyone(nodes, *order("night", noon + 11 * HOUR, 1440), *consortium.clearing)
    everyone(nodes, "watch", first, "--until", "open")
    clock.set(noon + 12 * HOUR + 600, nodes)
    alder.ok("submit", first, book := consortium.book("300.00"))
    alder.ok("watch", second, "--until", "open")
    retry = alder.answer("night", "night", book, "--out", consortium.root / "new", "--timeout", 10)
    expect(retry.returncode == INVALID, "the retry has taken the next night")


def test_a_filers_retry_or_correction_after_midnight_stays_out_of_the_next_night(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    market = open_market(consortium, monkeypatch)
    fund, *_ = market.funds
    stop(market.begin(fund, "111.00"))
    market.end(FIRST, market.nodes, EVENING + 4 * HOUR + 600)
    everyone(market.nodes, "watch", SECOND, "--until", "open")
    # Each day may have an `--out` of its own.
    shutil.rmtree(out(fund))
    corrected = fund.run(*market.job(fund, "222.00", "--revision", 2, "--timeout", 30))
    assert (corrected.returncode, f"--session {FIRST}" in corrected.stderr) == (INVALID, True)
    assert fund.json(*market.job(fund, "111.00", "--timeout", 30))["session"] == FIRST
    assert not (fund.folder / "nights" / SECOND).exists()


@pytest.mark.parametrize("off", [9 * HOUR, -3 * DAY])
def test_a_filers_clock_that_was_wrong_at_the_start_names_no_night(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, off: int
) -> None:
    market = open_market(consortium, monkeypatch)
    fund, *_ = market.funds
    (folder := consortium.root / "host").mkdir()
    own = Clock(monkeypatch, folder)
    own.move(EVENING + off)
    command = fund.command(*market.job(fund, "111.00", "--timeout", PATIENCE))
    with paused(market.nodes[0]):
        job = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        assert job.stderr and "Waiting" in job.stderr.readline()
        own.move(EVENING)
        # A process believes a jump only once it has lasted for 30 seconds.
        assert not soon(lambda: job.poll() is not None, 35)
    try:
        named = out(fund) / ".session"
        assert soon(lambda: named.exists() or job.poll() is not None, 60)
        if off > 0:
            assert named.read_text() == FIRST
        else:
            # That looks just like a host that has slept for days.
            assert job.poll() == REFUSED and "has passed" in job.stderr.read()
    finally:
        stop(job)


def test_yesterdays_job_leaves_todays_files_alone(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    market = open_market(consortium, monkeypatch)
    fund, *_ = market.funds
    old = market.begin(fund, "111.00")
    try:
        old.send_signal(signal.SIGSTOP)
        market.end(FIRST, market.nodes, EVENING + 23 * HOUR)
        stop(market.begin(fund, "222.00"))
        market.end(SECOND, market.nodes, EVENING + 25 * HOUR)
        fund.ok(*market.job(fund, "222.00"))
        old.send_signal(signal.SIGCONT)
        assert old.wait(PATIENCE) == 0
    finally:
        stop(old)
    assert session_in(out(fund) / "proof.json") == session_in(out(fund) / "receipt.json") == SECOND
    assert "222.00" in (out(fund) / "report.csv").read_text()


def test_a_filer_that_awaits_its_review_is_told_that_its_book_counted(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    market = Market(consortium, monkeypatch, "--allow", "filers", "--max-change-percent", 100)
    market.publish(1, 2, *market.via)
    everyone(market.nodes, "schedule", "review", "night", "--revision", 1, "--yes")
    everyone(market.nodes, "watch", FIRST, "--until", "open")
    register = consortium.write("register.csv", "\n".join(["filer,key", *market.rows, ""]))
    tables = ["--catalogue", consortium.catalogue, "--register", register]
    market.sec.ok("publish", "night", "--revision", 2, *tables)
    market.end(FIRST, market.nodes, EVENING + 23 * HOUR)
    stop(market.begin(new := market.funds[2], "111.00"))
    market.end(SECOND, market.nodes, EVENING + 25 * HOUR)
    assert "no report" in new.ok(*market.job(new, "111.00"))
    assert sorted(path.name for path in out(new).glob("[a-z]*")) == ["proof.json", "receipt.json"]


class Mules:
    """A series with secret keys, in which every bank has filed its sample."""

    def __init__(self, consortium: Consortium, monkeypatch: pytest.MonkeyPatch) -> None:
        self.clock, self.noon = before_noon(monkeypatch, consortium.root)
        self.alder, *_ = self.nodes = consortium.found()
        source = (PROGRAMS / "mules.tw").read_text().replace("secret 1000", "secret 3")
        self.terms = ["--program", consortium.write("mules.tw", source)]
        self.books = sorted((PROGRAMS / "samples" / "mules").iterdir())
        layout = consortium.write("mules.txt", "gross = 1..20\n")
        everyone(self.nodes, *order("night", self.noon, 120, layout), *self.terms)
        self.night = utc("night-%F", self.noon)
        for node, book in zip(self.nodes, self.books, strict=True):
            node.ok("submit", self.night, book)

    def end(self) -> None:
        self.clock.set(self.noon + 60, self.nodes)


def names_its_keys(job: Job, book: Path) -> bool:
    first = book.read_text().splitlines()[1]
    return (job.out / "mules.csv").read_text().splitlines()[1].endswith(first)


@both
def test_a_replaced_job_leaves_the_corrections_labels(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, client: str
) -> None:
    series = Mules(consortium, monkeypatch)
    alder, (draft, correction, *_) = series.alder, series.books
    alder.ok("correct", series.night, correction)
    series.end()
    job = Job(client, alder, correction, "--revision", 2).ends(0)
    Job(client, alder, draft).ends(REFUSED)
    alder.ok("result", series.night, "--out", job.out)
    assert names_its_keys(job, correction)
    assert "mules.csv" in alder.json("verify", job.out)["checked"]


@both
def test_a_table_is_labelled_with_the_layout_that_read_its_book(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, client: str
) -> None:
    series = Mules(consortium, monkeypatch)
    renamed = consortium.write("renamed.txt", "gross = 1..20\ncolumn = account=IBAN\n")
    series.alder.ok(*order("night", series.noon, 120, renamed), *series.terms, "--revision", 2)
    series.end()
    assert names_its_keys(Job(client, series.alder, series.books[0]).ends(0), series.books[0])
