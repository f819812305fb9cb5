"""A bank's decisions across reruns, pauses, restores and changes of roster."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from codes import REFUSED, TIMEOUT
from consortium import (
    CATALOGUE,
    LAYOUT,
    PATIENCE,
    Consortium,
    Node,
    each,
    order,
    soon,
    start,
    switch,
    utc,
)

from tidewater import Client, TakenError


def during_a_pause(node: Node, *commands: list[object]) -> None:
    assert node.process
    node.process.send_signal(signal.SIGSTOP)
    jobs = []
    for command in commands:
        jobs.append(subprocess.Popen(node.command(*command)))
        time.sleep(3)
    node.process.send_signal(signal.SIGCONT)
    for job in jobs:
        job.wait(PATIENCE)


def python_order(consortium: Consortium, client: Client) -> partial[object]:
    when = {"cutoff": utc("%H:%M UTC", time.time() + 7200), "lead_minutes": 1}
    series = {"currency": "USD", "layout": LAYOUT}
    return partial(client.set_schedule, "nightly", consortium.catalogue, **when, **series)


def test_an_order_does_not_outlast_the_clear_that_followed_it(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    set_order = [*order("nightly", time.time() + 7200), *consortium.clearing]
    alder.ok(*set_order)
    during_a_pause(alder, set_order, ["schedule", "clear", "nightly"])
    assert alder.json("schedule", "list") == []


def test_adopted_terms_do_not_outlast_the_cancel_that_followed(consortium: Consortium) -> None:
    alder, birch, *_ = consortium.found()
    consortium.open("night", [birch])
    adopt: list[object] = ["approve", "night", "--proposed-by", "birch", "--yes"]
    assert soon(lambda: alder.json("status")["proposals"], 60)
    alder.ok(*adopt)
    check = ["check", consortium.book("1.00"), "--session", "night"]
    alder.ok(*check)
    during_a_pause(alder, adopt, ["cancel", "night"])
    assert alder.answer(*check).returncode != 0


def test_nor_does_an_order_that_python_sets(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    assert alder.process
    client = Client.from_folder(alder.folder)
    set_order = python_order(consortium, client)
    set_order()
    alder.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as jobs:
        jobs.submit(set_order)
        time.sleep(3)
        cleared = jobs.submit(client.clear_schedule, "nightly")
        time.sleep(3)
        alder.process.send_signal(signal.SIGCONT)
        cleared.result()
    assert client.schedules() == []


def test_a_command_that_reads_its_files_during_a_restart_is_no_retry(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()
    pipe = consortium.root / "slow.csv"
    os.mkfifo(pipe)
    with subprocess.Popen(alder.command("approve", "night", "--catalogue", pipe, "--yes")) as job:
        with pipe.open("w") as catalogue:
            alder.kill()
            start([alder])
            catalogue.write(CATALOGUE)
        assert job.wait(PATIENCE) == 0


def seal_a_night_that_is_held(consortium: Consortium) -> list[Node]:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    consortium.file("night", nodes)
    for node in nodes:
        node.kill()
        node.configure(hold='["night"]')
    start(nodes)
    each(lambda node: node.answer("cutoff", "night"), nodes)
    assert soon(lambda: alder.session("night")["phase"] == "evaluating", PATIENCE)
    return nodes


def is_taken(node: Node, *command: object) -> bool:
    done = node.answer(*command)
    return done.returncode == REFUSED and "--revision" in done.stderr


def is_cancelling(node: Node, bank: str) -> bool:
    return bank in node.session("night")["cancelling"]


def test_an_approval_that_runs_again_takes_no_cancel_back(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    approve: list[object] = ["approve", "night", *consortium.clearing, "--yes"]
    consortium.open("night", nodes)
    alder.ok("watch", "night", "--until", "open")
    alder.ok("cancel", "night")
    assert is_taken(alder, *approve)

    alder.lose_disk()
    start([alder])
    assert is_taken(alder, *approve)
    assert is_cancelling(birch, "alder")
    alder.ok(*approve, "--revision", 2)
    assert not is_cancelling(alder, "alder")


def test_a_cancel_acts_at_once_and_succeeds_only_once_no_restore_undoes_it(
    consortium: Consortium,
) -> None:
    alder, birch, *away = nodes = consortium.found()
    consortium.open("night", nodes)
    consortium.open("unopened", [alder])
    alder.ok("watch", "night", "--until", "open")
    alder.back_up()
    start([alder])
    each(Node.kill, away)
    with subprocess.Popen(alder.command("cancel", "night")) as job:
        try:
            assert not soon(lambda: job.poll() is not None, 5), "it ended without a quorum"
            assert alder.run("cancel", "unopened", "--timeout", 1).returncode == TIMEOUT
            book = consortium.book("1.00")
            assert alder.run("submit", "unopened", book, "--timeout", 5).returncode == REFUSED
            start(away)
            assert job.wait(PATIENCE) == 0
        finally:
            job.kill()
    alder.lose_disk()
    start([alder])
    assert is_cancelling(alder, "alder") and is_cancelling(birch, "alder")


def test_an_order_without_a_quorum_times_out_and_lands_later(consortium: Consortium) -> None:
    alder, _, *away = consortium.found()
    set_order = [*order("nightly", time.time() + 7200), *consortium.clearing]
    each(Node.kill, away)
    assert alder.run(*set_order, "--timeout", 2).returncode == TIMEOUT
    assert alder.json("schedule", "show")["pending"]
    start(away)
    assert soon(lambda: not alder.json("schedule", "show").get("pending"), PATIENCE)
    alder.ok(*set_order)


def test_no_rerun_or_restore_brings_back_a_cleared_order(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    set_order = [*order("nightly", time.time() + 7200), *consortium.clearing]
    alder.ok(*set_order)
    alder.back_up()
    start([alder])
    alder.ok("schedule", "clear")
    alder.lose_disk()
    start([alder])
    assert is_taken(alder, *set_order)
    assert alder.json("schedule", "list") == []
    alder.ok(*set_order, "--revision", 2)


def test_a_backups_early_ending_ends_no_later_revision(consortium: Consortium) -> None:
    alder, _, *away = consortium.found()
    set_order = [*order("nightly", time.time() + 7200), *consortium.clearing]
    alder.ok(*set_order, "--revision", 5)
    each(Node.kill, [alder, *away])
    alder.start()
    assert alder.answer("schedule", "clear", "nightly", "--timeout", 3).returncode == TIMEOUT
    alder.back_up()
    start([alder, *away])
    assert alder.json("schedule", "list") == []
    alder.ok(*set_order, "--revision", 6)
    alder.lose_disk()
    start([alder])
    assert alder.json("status")["lost_orders"] == ["nightly"]


def test_python_numbers_its_decisions_and_waits_for_them(consortium: Consortium) -> None:
    alder, _, *away = consortium.found()
    client = Client.from_folder(alder.folder)
    set_order = python_order(consortium, client)
    set_order(revision=20300131)
    set_order(revision=20300131)
    with pytest.raises(TakenError, match="20300132"):
        set_order(disclose="alerts")
    each(Node.kill, away)
    with pytest.raises(TimeoutError):
        client.clear_schedule("nightly", timeout=1)
    assert client.schedules() == []


def test_the_old_spelling_of_a_cut_off_names_the_new(consortium: Consortium) -> None:
    alder = consortium.add("alder")
    done = alder.run("schedule", "set", "nightly", "--cutoff-utc", "17:00", *consortium.clearing)
    assert done.returncode == 2 and "--cutoff '" in done.stderr, done


def test_no_cancel_during_a_change_of_roster_is_lost(consortium: Consortium) -> None:
    alder, birch, *others = nodes = consortium.found()
    birch.ok("rotate-key")
    roster = consortium.propose(birch, "--replace", birch.card)
    approvals: list[list[object]] = []

    def approve_and_cancel(job: int) -> None:
        for number in range(100):
            name = f"night-{job}-{number}"
            approvals.append(approve := ["approve", name, *consortium.clearing, "--yes"])
            alder.ok(*approve)
            alder.ok("cancel", name)
            if change.done():
                return

    with ThreadPoolExecutor(5) as jobs:
        change = jobs.submit(switch, roster, [birch, *others], nodes)
        list(jobs.map(approve_and_cancel, range(4)))
        change.result()
    alder.lose_disk()
    start([alder])
    assert [it[1] for it in approvals if not is_taken(alder, *it)] == []


def test_the_status_tells_a_bank_how_to_join_an_open_night(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    consortium.open("night", others)
    assert soon(lambda: alder.session("night"), PATIENCE)
    assert "night: to take part, approve it and then submit a book" in alder.ok("status")
    consortium.open("night", [alder])
    assert "to take part" not in alder.ok("status")


def test_a_withdrawn_vote_to_abandon_stays_so(consortium: Consortium) -> None:
    alder, birch, *others = seal_a_night_that_is_held(consortium)
    each(Node.kill, others)
    for command in (["abandon", "night"], ["abandon", "night", "--withdraw"]):
        assert alder.run(*command, "--timeout", 1).returncode == TIMEOUT
    start(others)
    alder.ok("abandon", "night", "--withdraw")
    assert is_taken(alder, "abandon", "night")
    alder.kill()
    each(lambda node: node.ok("abandon", "night"), others)
    assert soon(lambda: birch.session("night")["abandoning"] == ["cedar", "dogwood"], PATIENCE)


def test_abandon_says_to_cancel_a_night_that_has_not_opened(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    consortium.open("monday", [alder])
    assert "has not opened; cancel it" in alder.answer("abandon", "monday").stderr
