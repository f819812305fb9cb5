"""A job that submits its book again."""

import http.client
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import AbstractContextManager, closing
from pathlib import Path
from unittest.mock import patch

import pytest
from consortium import PATIENCE, UNAVAILABLE, Consortium, Node, each, start, utc
from expected import expect

from tidewater import Client, RefusedError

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


def submit(consortium: Consortium, key: str) -> list[object]:
    book = consortium.book({"draft": "111.00", "final": "222.00"}[key])
    return ["submit", "night", book, "--key", key]


def elsewhere(consortium: Consortium) -> AbstractContextManager[object]:
    """Runs jobs as on another host, so that only the node can tell when their keys first came."""
    return patch.dict(os.environ, XDG_STATE_HOME=os.fspath(consortium.root / "elsewhere"))


def correct_a_draft_before_the_night_opens(consortium: Consortium, nodes: list[Node]) -> None:
    consortium.open("night", nodes[:1], [*consortium.clearing, "--disclose", "cells"])
    with elsewhere(consortium):
        for key in ["draft", "final"]:
            nodes[0].ok(*submit(consortium, key), "--no-wait")
    consortium.night("other", nodes)  # So that the log has both keys.


def expect_the_correction_to_count(consortium: Consortium, nodes: list[Node]) -> None:
    consortium.open("night", nodes, [*consortium.clearing, "--disclose", "cells"])
    nodes[0].ok(*submit(consortium, "final"))
    nodes[0].answer(*submit(consortium, "draft"))
    consortium.file("night", nodes[1:], consortium.book("1000.00"))
    consortium.finish("night", nodes)
    cells = nodes[0].ok("result", "night", "--table", "cells")
    expect("3111.00" not in cells, "the draft has replaced its receipted correction")
    assert "3222.00" in cells


def test_keys_outlast_a_lost_disk_and_a_new_secret(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    correct_a_draft_before_the_night_opens(consortium, nodes)
    alder.lose_disk()
    start([alder])
    consortium.open("night", [alder], [*consortium.clearing, "--disclose", "cells"])
    consortium.rotate(alder, nodes)
    expect_the_correction_to_count(consortium, nodes)


def test_keys_outlast_a_change_of_roster_while_the_disk_is_lost(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    correct_a_draft_before_the_night_opens(consortium, nodes)
    alder.lose_disk()
    roster = consortium.rotate(birch, nodes[1:])
    alder.start()
    alder.ok("roster", "wait", roster)
    alder.ready()
    expect_the_correction_to_count(consortium, nodes)


def test_keys_outlast_a_cancelled_approval_and_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    correct_a_draft_before_the_night_opens(consortium, nodes)
    alder.ok("cancel", "night")
    consortium.night("later", nodes)
    alder.lose_disk()
    start([alder])
    expect_the_correction_to_count(consortium, nodes)


def lose_a_draft_that_the_log_lacks(consortium: Consortium, nodes: list[Node]) -> None:
    alder, *others = nodes
    each(Node.kill, others)
    with elsewhere(consortium):
        alder.ok(*submit(consortium, "draft"), "--no-wait")
    alder.lose_disk()
    start(nodes)


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_key_that_never_reached_the_log_undoes_no_correction(
    consortium: Consortium, has_backup: bool
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes, [*consortium.clearing, "--disclose", "cells"])
    if has_backup:
        alder.back_up()
        start([alder])
    consortium.night("other", nodes)  # So that the log has heard of this disk.
    lose_a_draft_that_the_log_lacks(consortium, nodes)
    expect_the_correction_to_count(consortium, nodes)


def test_a_lost_key_undoes_no_correction_under_the_next_roster(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    consortium.night("other", nodes)
    each(Node.kill, nodes[1:])
    consortium.open("night", [alder], [*consortium.clearing, "--disclose", "cells"])
    with elsewhere(consortium):
        alder.ok(*submit(consortium, "draft"), "--no-wait")
    alder.lose_disk()
    start(nodes[1:])
    roster = consortium.rotate(birch, nodes[1:])
    alder.start()
    alder.ok("roster", "wait", roster)
    alder.ready()
    expect_the_correction_to_count(consortium, nodes)


def test_a_book_is_corrected_with_a_key_after_a_crash_and_without_after_a_loss(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    for number in range(2):
        alder.kill()
        start([alder])
        for key in [f"{number}1", f"{number}2"]:
            alder.ok("submit", "night", consortium.book(f"1{key}.00"), "--key", key)
    alder.lose_disk()
    start([alder])
    consortium.open("night", [alder])
    alder.ok(*submit(consortium, "draft"))
    assert "without a key" in alder.answer(*submit(consortium, "final")).stderr
    consortium.file("night", [alder], consortium.book("222.00"))
    alder.ok(*submit(consortium, "final"))


def snapshot_a_node_that_is_cut_off(consortium: Consortium) -> list[Node]:
    alder, *others = nodes = consortium.found()
    consortium.open("night", nodes, [*consortium.clearing, "--disclose", "cells"])
    each(Node.kill, others)
    assert alder.process
    alder.process.send_signal(signal.SIGSTOP)
    shutil.copytree(alder.folder / "data", alder.folder.with_suffix(".backup"))
    alder.process.send_signal(signal.SIGCONT)
    return nodes


def test_a_job_that_runs_again_on_its_own_host_undoes_no_correction_after_that_snapshot(
    consortium: Consortium,
) -> None:
    nodes = snapshot_a_node_that_is_cut_off(consortium)
    lose_a_draft_that_the_log_lacks(consortium, nodes)
    with elsewhere(consortium):
        expect_the_correction_to_count(consortium, nodes)


def test_nor_does_a_job_in_python(consortium: Consortium) -> None:
    alder, *_ = nodes = snapshot_a_node_that_is_cut_off(consortium)
    draft = consortium.book("111.00")
    with elsewhere(consortium):
        with pytest.raises(TimeoutError):
            Client.from_folder(alder.folder).submit("night", draft, key="draft", timeout=2)
        alder.lose_disk()
        start(nodes)
        alder.ok(*submit(consortium, "final"))
        with pytest.raises(RefusedError, match="a later submission"):
            Client.from_folder(alder.folder).submit("night", draft, key="draft")


def test_keys_outlast_many_cancelled_approvals_and_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    correct_a_draft_before_the_night_opens(consortium, nodes)
    alder.ok("cancel", "night")
    for number in range(32):
        consortium.open(f"idle-{number}", [alder])
        alder.ok("cancel", f"idle-{number}")
    consortium.night("later", nodes)
    alder.lose_disk()
    start([alder])
    expect_the_correction_to_count(consortium, nodes)


def test_a_node_that_cannot_read_its_keys_back_takes_only_new_books(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    correct_a_draft_before_the_night_opens(consortium, nodes)
    alder.ok("cancel", "night")
    consortium.rotate(alder, nodes)
    alder.lose_disk()
    start([alder])
    consortium.open("night", nodes, [*consortium.clearing, "--disclose", "cells"])
    assert "without a key" in alder.answer(*submit(consortium, "final")).stderr
    consortium.file("night", [alder], consortium.book("222.00"))
    assert alder.answer(*submit(consortium, "draft")).returncode == 4

    alder.lose_disk()
    start([alder])
    consortium.open("night", [alder], [*consortium.clearing, "--disclose", "cells"])
    assert alder.answer(*submit(consortium, "draft")).returncode == 4
    consortium.file("night", nodes[1:], consortium.book("1000.00"))
    consortium.finish("night", nodes)
    assert "3222.00" in nodes[1].ok("result", "night", "--table", "cells")


def test_a_drafts_repeat_succeeds_after_a_change_of_roster(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    for key in ["draft", "final"]:
        alder.ok(*submit(consortium, key))
    consortium.file("night", nodes[1:])
    consortium.finish("night", nodes)
    alder.ok(*submit(consortium, "draft"))

    consortium.rotate(birch, nodes)
    repeat = alder.answer(*submit(consortium, "draft"))
    expect(repeat.returncode == 0, repeat.stderr)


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
    fund.ok(*file)
    cutoff += 13 * 3600
    each(lambda node: node.ok("extend", "night-monday", "--to", utc("%FT%TZ", cutoff)), nodes)
    consortium.file("night-monday", nodes)
    each(Node.kill, nodes)
    monkeypatch.setenv("LD_PRELOAD", os.fspath(clock))
    start(nodes)
    consortium.open("night-tuesday", nodes, [*job, utc("%FT%TZ", cutoff + 3600)])
    alder.ok("result", "night-monday", "--wait")
    fund.answer(*file)
    strayed = (fund.folder / "nights" / "night-tuesday" / "receipt.json").exists()
    expect(not strayed, "Monday's book has a receipt for Tuesday")


def test_a_job_that_met_a_stopped_node_undoes_no_correction(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    state = consortium.root / "state"
    monkeypatch.setenv("XDG_STATE_HOME", os.fspath(state))
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes, [*consortium.clearing, "--disclose", "cells"])
    alder.kill()
    assert alder.run(*submit(consortium, "draft"), "--timeout", 1).returncode == UNAVAILABLE
    start([alder])
    expect_the_correction_to_count(consortium, nodes)
    assert not list(state.glob("*/*"))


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


def test_a_job_that_ran_too_early_repeats_the_book_that_counted(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    assert alder.answer(*submit(consortium, "final")).returncode == 4
    consortium.night("night", nodes, book=consortium.book("222.00"))
    repeat = alder.answer(*submit(consortium, "final"))
    expect(repeat.returncode == 0, repeat.stderr)


def post(
    node: Node, name: str, amount: str, key: str, age_s: float = 0
) -> http.client.HTTPConnection:
    """Sends a book as `curl` would, and leaves the answer unread."""
    token = (node.folder / "token").read_text().strip()
    line = http.client.HTTPConnection(*node.endpoint(), timeout=PATIENCE)
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": key}
    if age_s:
        headers["Tidewater-Age-Ms"] = str(int(age_s * 1000))
    book = f"cell,amount\nacme/fx,{amount}\n"
    line.request("POST", f"/v1/sessions/{name}/submissions", book, headers)
    return line


def test_a_draft_does_not_beat_its_correction_after_a_pause(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes, [*consortium.clearing, "--disclose", "cells"])
    assert alder.process
    by_port = ["--url", "http://{}:{}".format(*alder.endpoint())]
    alder.process.send_signal(signal.SIGSTOP)
    jobs = []
    for command in [[*by_port, *submit(consortium, "draft")], submit(consortium, "final")]:
        jobs.append(subprocess.Popen(alder.command(*command)))
        time.sleep(3)
    alder.process.send_signal(signal.SIGCONT)
    _, final = (job.wait(PATIENCE) for job in jobs)
    expect(final == 0, "the correction is refused")
    expect_the_correction_to_count(consortium, nodes)


def test_of_two_undated_books_that_waited_through_a_pause_neither_replaces_the_other(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    books = [("111.00", "draft"), ("222.00", "final")]

    def status(line: http.client.HTTPConnection) -> int:
        with closing(line):
            return line.getresponse().status

    assert alder.process
    alder.process.send_signal(signal.SIGSTOP)
    waiting = [post(alder, "night", *book) for book in books]
    time.sleep(3)
    alder.process.send_signal(signal.SIGCONT)
    expect([status(line) for line in waiting] == [503, 503], "the node has guessed their order")
    for book, wanted in zip(books, [200, 409], strict=True):
        while (answer := status(post(alder, "night", *book))) == 503:
            time.sleep(0.3)
        assert answer == wanted


def test_what_waited_through_a_long_pause_is_sent_again(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    for name in ["night", "other"]:
        consortium.open(name, nodes)
    book = consortium.book("1.00")
    by_python = (
        "import sys, tidewater; "
        "tidewater.Client.from_folder(sys.argv[1]).submit('night', sys.argv[2], timeout=600)"
    )
    source = {**os.environ, "PYTHONPATH": os.fspath(Path(__file__).parents[2] / "python" / "src")}
    assert alder.process
    alder.process.send_signal(signal.SIGSTOP)
    jobs = [
        subprocess.Popen([sys.executable, "-c", by_python, alder.folder, book], env=source),
        subprocess.Popen(alder.command("submit", "other", book, "--no-wait")),
    ]
    time.sleep(35)
    alder.process.send_signal(signal.SIGCONT)
    assert [job.wait(PATIENCE) for job in jobs] == [0, 0]


def test_books_without_a_key_keep_their_order_through_a_restore(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    consortium.night("other", nodes)  # So that the log has heard of this disk.
    alder.lose_disk()
    lost = time.monotonic()
    start([alder])
    consortium.open("night", [alder])

    def status(amount: str, waited_s: int) -> int:
        while True:
            age_s = time.monotonic() - lost + waited_s
            with closing(post(alder, "night", amount, f"made-up:{amount}", age_s)) as line:
                if (answer := line.getresponse().status) != 503:
                    return answer
            time.sleep(0.3)

    assert [status("111.00", 90), status("222.00", 30), status("133.00", 60)] == [200, 200, 409]


def test_a_keyed_book_is_not_sent_if_its_try_cannot_be_noted(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    monkeypatch.setenv("XDG_STATE_HOME", os.fspath(consortium.write("not-a-folder", "")))
    refusal = alder.run(*submit(consortium, "draft"))
    assert refusal.returncode == 2
    assert "XDG_STATE_HOME" in refusal.stderr
    assert "Version 1 " in alder.ok("submit", "night", consortium.book("222.00"))


def test_a_keyed_book_is_sent_by_a_job_that_cannot_read_proc(consortium: Consortium) -> None:
    hiding = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /proc && exec "$@"', "sh"]
    if not shutil.which("unshare") or subprocess.run([*hiding, "true"]).returncode:
        pytest.skip("a mount namespace needs root")
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    command = [*hiding, *alder.command(*submit(consortium, "final"))]
    assert subprocess.run(command, timeout=PATIENCE).returncode == 0
