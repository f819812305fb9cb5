"""A job that submits its book again."""

import os
import shutil
import subprocess
import time

import pytest
from consortium import PATIENCE, UNAVAILABLE, Consortium, Node, each, start, utc
from expected import expect, known_issue, racing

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


def correct_a_draft_before_the_night_opens(consortium: Consortium, nodes: list[Node]) -> None:
    consortium.open("night", nodes[:1], [*consortium.clearing, "--disclose", "cells"])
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


@known_issue("nothing is left of a key that only the lost disk had")
def test_a_key_that_never_reached_the_log_undoes_no_correction(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("night", nodes, [*consortium.clearing, "--disclose", "cells"])
    each(Node.kill, others)
    alder.ok(*submit(consortium, "draft"), "--no-wait")
    alder.lose_disk()
    start(nodes)
    expect_the_correction_to_count(consortium, nodes)


@known_issue("the ledger keeps a bank's keys for only 32 withdrawn approvals")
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

    with racing():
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
