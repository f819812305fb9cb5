"""A job that submits its book again. The simulator has each way to lose a disk."""

import http.client
import json
import os
import pty
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from codes import REFUSED, UNAVAILABLE
from consortium import PATIENCE, Consortium, Node, each, order, soon, start, utc
from expected import expect

import tidewater

THIRTEEN_HOURS_AHEAD = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int code = real(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += 13 * 3600;
    return code;
}
"""


KEYS = {
    "draft": "7d1f3c0e-52a4-4b89-9e61-0c8a4f2b6d35",
    "final": "c94e0b7a1f6d4238a5b3e8d20f71c649",
}


def submit(consortium: Consortium, job: str) -> list[object]:
    verb, amount = {"draft": ("submit", "111.00"), "final": ("correct", "222.00")}[job]
    return [verb, "night", consortium.book(amount), "--key", KEYS[job]]


def open_night(consortium: Consortium, nodes: list[Node]) -> None:
    consortium.open("night", nodes, [*consortium.clearing, "--disclose", "cells"])


def expect_222_to_count(consortium: Consortium, nodes: list[Node]) -> None:
    consortium.file("night", nodes[1:], consortium.book("1000.00"))
    consortium.finish("night", nodes)
    cells = nodes[0].ok("result", "night", "--table", "cells")
    assert "3222.00" in cells, f"the draft has replaced its receipted correction: {cells}"


def expect_the_correction_to_count(consortium: Consortium, nodes: list[Node]) -> None:
    open_night(consortium, nodes)
    nodes[0].ok(*submit(consortium, "final"))
    rerun = nodes[0].answer("--json", *submit(consortium, "draft"))
    expect_222_to_count(consortium, nodes)
    refusal = json.loads(rerun.stderr)
    assert (rerun.returncode, refusal["error"], refusal["revision"]) == (REFUSED, "taken", 2)


def test_a_drafts_job_without_a_key_runs_again_and_undoes_no_correction(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    open_night(consortium, nodes)
    draft, final = consortium.book("111.00"), consortium.book("222.00")
    alder.ok("submit", "night", draft)
    alder.ok("correct", "night", final)
    rerun = alder.answer("submit", "night", draft)
    expect_222_to_count(consortium, nodes)
    assert rerun.returncode == REFUSED
    assert "--revision 3" in rerun.stderr
    assert "Revision 2 of the book for night is accepted" in alder.ok("correct", "night", final)


def test_only_a_person_is_offered_the_next_revision(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    open_night(consortium, nodes)
    alder.ok("submit", "night", consortium.book("111.00"), "--revision", 7)

    def at_a_terminal(answer: str, *more: object) -> subprocess.CompletedProcess[str]:
        keyboard, terminal = pty.openpty()
        with os.fdopen(keyboard, "w") as typed, os.fdopen(terminal) as stdin:
            print(answer, file=typed, flush=True)
            command = alder.command("submit", "night", consortium.book("222.00"), *more)
            return subprocess.run(
                command, stdin=stdin, capture_output=True, text=True, timeout=PATIENCE
            )

    declined, numbered = at_a_terminal("n"), at_a_terminal("y", "--revision", 7)
    assert (declined.returncode, numbered.returncode) == (REFUSED, REFUSED)
    assert "as revision 8? [y/N]" in declined.stderr
    assert "Revision 8 of the book for night is accepted" in at_a_terminal("y").stdout
    expect_222_to_count(consortium, nodes)
    late = at_a_terminal("y")
    assert (late.returncode, "[y/N]" in late.stderr) == (REFUSED, False)


def test_a_refused_draft_of_several_files_undoes_no_correction(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    open_night(consortium, nodes)

    def job(run: str, *more: object) -> int:
        rows = {"fx": "acme/fx,111.00", "new": "unknown,5.00"}
        files = [consortium.write(f"{run}-{it}.csv", f"cell,amount\n{rows[it]}\n") for it in rows]
        return alder.answer("submit", "night", *files, "--key", KEYS["draft"], *more).returncode

    assert job("first") == 2
    alder.ok(*submit(consortium, "final"))
    rerun = job("second", "--unknown", "set-aside")
    expect_222_to_count(consortium, nodes)
    assert rerun == REFUSED


def test_a_draft_that_was_refused_once_undoes_no_correction_after_a_lost_disk(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    open_night(consortium, nodes)
    alder.kill()
    assert alder.run(*submit(consortium, "draft"), "--timeout", 1).returncode == UNAVAILABLE
    start([alder])
    alder.ok(*submit(consortium, "final"))
    # So that the log does not hear of the refusal.
    each(Node.kill, nodes[1:])
    assert alder.answer(*submit(consortium, "draft"), "--no-wait").returncode == REFUSED
    alder.lose_disk()
    start(nodes)
    open_night(consortium, [alder])
    alder.answer(*submit(consortium, "draft"))
    expect_222_to_count(consortium, nodes)


def test_a_snapshot_of_a_node_that_is_cut_off_undoes_no_correction(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    open_night(consortium, nodes)
    each(Node.kill, others)
    assert alder.process
    alder.process.send_signal(signal.SIGSTOP)
    shutil.copytree(alder.folder / "data", alder.folder.with_suffix(".backup"))
    alder.process.send_signal(signal.SIGCONT)
    with pytest.MonkeyPatch.context() as elsewhere:
        elsewhere.setenv("HOME", os.fspath(consortium.root / "elsewhere"))
        alder.ok(*submit(consortium, "draft"), "--no-wait")
    alder.lose_disk()
    start(nodes)
    expect_the_correction_to_count(consortium, nodes)


def test_a_draft_that_no_node_heard_of_undoes_no_correction_from_elsewhere(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    open_night(consortium, nodes)
    alder.kill()
    home = consortium.root / "elsewhere"
    with pytest.MonkeyPatch.context() as elsewhere:
        elsewhere.setenv("HOME", os.fspath(home))
        assert alder.run(*submit(consortium, "draft"), "--timeout", 1).returncode == UNAVAILABLE
    start([alder])
    expect_the_correction_to_count(consortium, nodes)
    assert not home.exists(), "the command keeps a state of its own"


@pytest.mark.parametrize("rotates", ["itself", "another"])
def test_a_correction_of_an_unopened_night_outlasts_a_lost_disk_and_a_change_of_roster(
    consortium: Consortium, rotates: str
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    open_night(consortium, [alder])
    for job in KEYS:
        alder.ok(*submit(consortium, job), "--no-wait")
    consortium.night("other", nodes)  # So that the log has the revision.
    alder.lose_disk()
    if rotates == "itself":
        start([alder])
        consortium.rotate(alder, nodes)
    else:
        roster = consortium.rotate(birch, nodes[1:])
        alder.start()
        alder.ok("roster", "wait", roster)
        alder.ready()
    open_night(consortium, nodes)
    assert alder.answer(*submit(consortium, "draft")).returncode == REFUSED
    expect_the_correction_to_count(consortium, nodes)


@pytest.mark.parametrize("others", [0, 32])
def test_a_correction_of_an_unopened_night_outlasts_a_cancel_and_a_lost_disk(
    consortium: Consortium, others: int
) -> None:
    alder, *_ = nodes = consortium.found()
    open_night(consortium, [alder])
    for job in KEYS:
        alder.ok(*submit(consortium, job), "--no-wait")
    alder.ok("cancel", "night")
    for number in range(others):
        consortium.open(f"idle-{number}", [alder])
        alder.ok("cancel", f"idle-{number}")
    consortium.night("later", nodes)
    alder.lose_disk()
    start([alder])
    consortium.open("night", nodes, [*consortium.clearing, "--disclose", "cells", "--revision", 2])
    assert alder.answer(*submit(consortium, "draft")).returncode == REFUSED
    alder.ok(*submit(consortium, "final"))
    expect_222_to_count(consortium, nodes)


def test_a_job_that_may_only_file_repeats_its_book_with_its_key_after_a_lost_disk(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    open_night(consortium, nodes)
    job = ["--token-file", alder.token("file"), *submit(consortium, "final")]
    receipt = alder.json(*job)["receipt"]["statement"]
    expect_222_to_count(consortium, nodes)
    alder.lose_disk()
    start([alder])
    alder.ok("result", "night", "--wait")
    keyless = ["correct", "night", consortium.book("222.00"), "--no-wait"]
    assert soon(lambda: "run `tidewater recover`" in alder.run(*keyless).stderr, PATIENCE)
    assert alder.run(*keyless).returncode == 3
    assert alder.json(*job)["receipt"]["statement"] == receipt


@pytest.mark.parametrize("by", ["command", "python"])
def test_a_waiting_job_sends_its_book_again_to_a_node_that_has_lost_it(
    consortium: Consortium, by: str
) -> None:
    alder, *others = nodes = consortium.found()
    open_night(consortium, nodes)
    alder.back_up()
    start([alder])
    each(Node.kill, others)
    book = consortium.book("222.00")
    command = alder.command("submit", "night", book) if by == "command" else in_python(alder, book)
    with subprocess.Popen(command, env=SOURCE) as job:
        try:
            assert soon(
                lambda: "has no receipt yet" in alder.run("receipt", "night").stderr, PATIENCE
            )
            alder.lose_disk()
            start(nodes)
            assert job.wait(PATIENCE) == 0
        finally:
            job.kill()
    expect_222_to_count(consortium, nodes)


SOURCE = {**os.environ, "PYTHONPATH": os.fspath(Path(__file__).parents[2] / "python" / "src")}


def in_python(node: Node, book: Path) -> list[str]:
    job = "tidewater.Client.from_folder(sys.argv[1]).submit('night', sys.argv[2], timeout=600)"
    return [sys.executable, "-c", f"import sys, tidewater; {job}", str(node.folder), str(book)]


@pytest.mark.skipif(not shutil.which("cc"), reason="it needs a C compiler")
def test_a_filers_repeat_stays_out_of_the_night_after_a_long_extension(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, source = consortium.root / "clock.so", consortium.write("clock.c", THIRTEEN_HOURS_AHEAD)
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", clock], check=True)
    alder, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    job = [*consortium.clearing, *register, "--cutoff"]

    cutoff = time.time() + 45
    consortium.open("night-monday", nodes, [*job, utc("%FT%TZ", cutoff)])
    fund.ok(*file, "--session", "night-monday")
    cutoff += 13 * 3600
    each(lambda node: node.ok("extend", "night-monday", "--to", utc("%FT%TZ", cutoff)), nodes)
    consortium.file("night-monday", nodes)
    each(Node.kill, nodes)
    monkeypatch.setenv("LD_PRELOAD", os.fspath(clock))
    start(nodes)
    consortium.open("night-tuesday", nodes, [*job, utc("%FT%TZ", cutoff + 3600)])
    alder.ok("result", "night-monday", "--wait")
    assert "night-monday" in fund.ok(*file, "--session", "night-monday")
    assert "--session" in fund.run(*file).stderr
    strayed = (fund.folder / "nights" / "night-tuesday" / "receipt.json").exists()
    expect(not strayed, "Monday's book has a receipt for Tuesday")


def test_submit_keeps_its_timeout_while_the_node_catches_up(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    each(Node.kill, nodes)
    alder.start()
    alder.ok("status")
    command = alder.command("submit", "night", consortium.book("1.00"))
    with subprocess.Popen(command) as patient:
        try:
            began = time.monotonic()
            done = alder.run("submit", "night", consortium.book("1.00"), "--timeout", 2)
            assert done.returncode == UNAVAILABLE
            expect(time.monotonic() - began < 20, "a timeout of 2 s took over 20 s")
            alder.kill()
            start(nodes)
            expect(patient.wait(PATIENCE) == 0, "it has not waited for the restart")
        finally:
            patient.kill()


def post(node: Node, amount: str, revision: int) -> http.client.HTTPConnection:
    """Sends a book as `curl` would, and leaves the answer unread."""
    token = (node.folder / "token").read_text().strip()
    line = http.client.HTTPConnection(*node.endpoint(), timeout=PATIENCE)
    path = f"/v1/sessions/night/submissions?revision={revision}"
    line.request(
        "POST", path, f"cell,amount\nacme/fx,{amount}\n", {"Authorization": f"Bearer {token}"}
    )
    return line


def test_a_draft_does_not_beat_its_correction_after_a_pause(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    open_night(consortium, nodes)
    assert alder.process
    alder.process.send_signal(signal.SIGSTOP)
    with closing(post(alder, "222.00", 2)) as final, closing(post(alder, "111.00", 1)) as draft:
        time.sleep(3)
        alder.process.send_signal(signal.SIGCONT)
        assert final.getresponse().status == 200
        assert draft.getresponse().status in (200, 409)
    alder.ok("correct", "night", consortium.book("222.00"))
    expect_222_to_count(consortium, nodes)


def test_what_waited_through_a_long_pause_is_filed(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    for name in ["night", "other"]:
        consortium.open(name, nodes)
    book = consortium.book("1.00")
    assert alder.process
    alder.process.send_signal(signal.SIGSTOP)
    jobs = [
        subprocess.Popen(in_python(alder, book), env=SOURCE),
        subprocess.Popen(alder.command("submit", "other", book, "--no-wait")),
    ]
    time.sleep(35)
    alder.process.send_signal(signal.SIGCONT)
    assert [job.wait(PATIENCE) for job in jobs] == [0, 0]


def test_a_receipt_that_is_still_to_come_is_not_denied(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("night", nodes)
    each(Node.kill, others)
    with ThreadPoolExecutor() as pool:
        job = pool.submit(alder.ok, "submit", "night", consortium.book("300.00"))
        assert soon(lambda: "no receipt yet" in alder.run("receipt", "night").stderr, PATIENCE)
        assert alder.run("receipt", "night").returncode == UNAVAILABLE
        with pytest.raises(tidewater.NotYetError):
            tidewater.Client.from_folder(alder.folder).receipt("night")
        start(others)
        job.result()
    alder.ok("receipt", "night")


def test_a_node_that_runs_for_half_a_second_at_a_time_takes_a_book(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    assert alder.process
    alder.process.send_signal(signal.SIGSTOP)
    job = subprocess.Popen(alder.command("submit", "night", consortium.book("300.00")))
    for _ in range(6):
        alder.process.send_signal(signal.SIGSTOP)
        time.sleep(1.3)
        alder.process.send_signal(signal.SIGCONT)
        time.sleep(0.5)
    job.kill()
    job.wait()
    taken = alder.answer("receipt", "night")
    assert taken.returncode == 0, f"the node has not taken the book: {taken.stderr}"


def test_pythons_submit_waits_for_its_night_through_a_restart(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.ok(*order("night", cutoff := time.time() + 3600), *consortium.clearing)
    client, book = tidewater.Client.from_folder(alder.folder), consortium.book("300.00")
    with ThreadPoolExecutor() as pool:
        job = pool.submit(client.submit, utc("night-%F", cutoff), book, timeout=30)
        assert not soon(job.done, 3)
        alder.kill()
        assert not soon(job.done, 15), f"it gave up: {job.done() and job.exception()}"
