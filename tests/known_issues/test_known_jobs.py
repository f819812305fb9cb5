"""What a bank's daily job is told, and what it saves."""

import shutil
import time

import pytest
from clock import Clock
from consortium import (
    BANKS,
    LAYOUT,
    PATIENCE,
    Consortium,
    Done,
    order,
    soon,
    utc,
)
from expected import expect, known_issue, racy_issue
from relay import relayed
from steps import (
    DAY,
    HOUR,
    REFUSED,
    await_leaving,
    call,
    everyone,
    rows,
    running,
)
from test_recovery import recover, rotate_and_erase, wipe


def daily_job(consortium: Consortium, *more: object) -> list[object]:
    return ["night", "night", consortium.book("300.00"), "--out", consortium.root / "out", *more]


@known_issue("`night` takes any refusal for a book that did not count")
@pytest.mark.parametrize("event", ["lost disk", "cleared order", "leaving"])
def test_the_job_of_a_book_that_counted_never_exits_4(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, event: str
) -> None:
    clock, noon = Clock(monkeypatch, consortium.root), (time.time() // DAY + 1.5) * DAY
    clock.move(noon - HOUR)
    alder, *others = nodes = consortium.found()
    everyone(nodes, *order("night", noon, 120), *consortium.clearing)
    consortium.file(night := utc("night-%F", noon), others)
    with running(alder, *(job := daily_job(consortium))):
        assert soon((consortium.root / "out" / "receipt.json").exists, PATIENCE)
    clock.set(noon + 1, nodes)
    alder.ok(*job)
    if event == "lost disk":
        wipe(alder)
        shutil.rmtree(consortium.root / "out")
        alder.ok("result", night, "--wait")
        job += ["--session", night, "--layout", LAYOUT]
    elif event == "cleared order":
        alder.ok("schedule", "clear")
    else:
        consortium.replace(alder, "elm", nodes)
        await_leaving(alder)
        job += ["--session", night]
    runs: list[Done] = []
    soon(lambda: runs.append(alder.run(*job, "--timeout", 10)) or runs[-1].returncode in (0, 4), 60)
    expect(runs[-1].returncode != REFUSED, runs[-1].stderr)


@racy_issue("only a night's own roster signs receipts, and the job waits for one")
def test_a_counted_books_job_succeeds_after_a_crash_and_a_new_key(consortium: Consortium) -> None:
    with relayed(consortium) as relay:
        alder, *others = nodes = consortium.found()
        consortium.open("monday", nodes)
        consortium.file("monday", others)
        # The others then accept the book well before its own node hears of that.
        relay.delays = {(sender, "alder"): 1.5 for sender in BANKS}
        alder.ok("submit", "monday", book := consortium.book("111.00"), "--no-wait")
        assert soon(lambda: "alder" in others[0].session("monday")["filed"], PATIENCE, 0.02)
        alder.kill()
        relay.delays = {}
        consortium.finish("monday", others)
        roster = consortium.rotate(others[0], others)
        alder.start()
        alder.ok("roster", "wait", roster)
        assert {"bank": "alder", "status": "counted"} in rows(alder, "monday", "contributors")
        done = alder.run("submit", "monday", book, "--timeout", 20)
        expect(done.returncode == 0, done.stderr)


@racy_issue("the refusal ends the job's wait, and the node keeps the book")
def test_a_book_whose_job_exited_4_does_not_count(consortium: Consortium) -> None:
    alder, birch, *passers = consortium.found()
    setting = [*order("night", cutoff := time.time() + 25), *consortium.clearing]
    everyone(passers, *setting)
    everyone(passers, "cancel", night := utc("night-%F", cutoff))
    everyone([alder, birch], *setting)
    done = alder.run(*daily_job(consortium, "--session", night, "--timeout", 45))
    everyone(passers, "approve", night, "--proposed-by", "alder", "--revision", 2, "--yes")
    consortium.file(night, passers)
    soon(lambda: "alder" in birch.session(night).get("filed", ["alder"]), 10)
    birch.answer("submit", night, consortium.book("300.00"))
    counts = {"bank": "alder", "status": "counted"} in rows(birch, night, "contributors")
    expect(not (done.returncode == REFUSED and counts), f"it counts after: {done.stderr}")


@known_issue("a recovered opening has no digest of its sender's key")
def test_a_keyed_repeat_is_not_taken_after_a_new_key_and_a_lost_disk(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    token, book = alder.token("file").read_text().strip(), consortium.book("111.00").read_text()

    def send() -> tuple[int, str]:
        path = "/v1/sessions/monday/submissions"
        return call(alder, token, "POST", path, book, Idempotency_Key="5a" * 16)

    consortium.open("monday", nodes)
    assert soon(lambda: send()[0] == 200, PATIENCE)
    assert soon(lambda: alder.run("receipt", "monday").returncode == 0, PATIENCE)
    consortium.file("monday", others)
    consortium.finish("monday", nodes)
    rotate_and_erase(consortium, alder, nodes)
    wipe(alder)
    recover(alder)
    assert soon(lambda: send()[0] != 503, PATIENCE)
    expect('"taken"' not in (answer := send()[1]), answer)


@known_issue("`result --out` removes no report or receipt, and `night` opens its book first")
@pytest.mark.parametrize("command", ["result", "night"])
def test_no_file_of_another_night_stays_in_the_folder(consortium: Consortium, command: str) -> None:
    alder, *others = nodes = consortium.found()
    out = consortium.root / "out"
    consortium.open("night-1", nodes)
    consortium.file("night-1", others)
    with running(alder, *daily_job(consortium, "--session", "night-1", "--layout", LAYOUT)) as job:
        assert soon((out / "receipt.json").exists, PATIENCE)
        consortium.finish("night-1", nodes)
        assert job.wait(PATIENCE) == 0
    first = (report := out / "report.json").read_text()
    consortium.night("night-2", nodes)
    if command == "result":
        alder.ok("result", "night-2", "--out", out)
    else:
        alder.run("night", "night", consortium.root / "none.csv", "--session=night-2", "--out", out)
    expect(not report.exists() or report.read_text() != first, "the report of night-1 stays")
