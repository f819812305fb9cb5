"""Standing orders."""

import os
import subprocess
import time
from contextlib import ExitStack

import pytest
from consortium import CATALOGUE, PATIENCE, Consortium, order, soon, start, utc
from expected import expect
from steps import await_leaving, paused, running

import tidewater

OVER_BANKS = """param limit[bank]: integer
input exposure: integer in 0 .. 1000
output over[bank]: integer = exposure > limit
"""


def test_an_outdated_table_over_the_banks_hides_no_order(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    table = consortium.write("limits.csv", "bank,limit\nalder,1\nbirch,2\ncedar,3\ndogwood,4\n")
    job = ["--program", consortium.write("limits.tw", OVER_BANKS), "--table", table]
    alder.ok(*order("limits", time.time() + 7200), *job, "--allow-unaggregated")
    alder.ok(*order("nightly", time.time() + 7200), *consortium.clearing)
    alder.ok("schedule", "list")

    consortium.replace(birch, "elm", nodes)
    listed = alder.answer("schedule", "list")
    expect("nightly" in listed.stdout and "It cannot approve" in listed.stdout, listed.stderr)
    expect(soon(lambda: any(it["error"] for it in alder.json("status")["orders"]), 30), "no error")


def test_a_night_that_is_cancelled_while_the_node_is_down_is_the_last(
    consortium: Consortium,
) -> None:
    """The status page's tile of the last night goes by `is_last`."""
    alder, *others = nodes = consortium.found()
    cutoff = time.time() + 3600
    tonight = utc("nightly-%F", cutoff)
    for node in nodes:
        node.ok(*order("nightly", cutoff, lead_minutes=120), *consortium.clearing)
    assert soon(lambda: all(node.session(tonight).get("phase") == "open" for node in nodes), 60)
    consortium.night("noon", nodes)
    alder.kill()
    for node in others:
        node.ok("cancel", tonight)
    assert soon(lambda: not any(node.session(tonight) for node in others), 60)

    start([alder])
    assert soon(lambda: alder.json("status")["scheduled"].get("ended"), 60)
    expect(alder.json("status")["scheduled"]["ended"]["is_last"], "noon passes for the last night")


def test_stale_approvals_by_hand_stop_no_standing_order(consortium: Consortium) -> None:
    alder, birch, _, dogwood = nodes = consortium.found()
    for number in range(16):
        consortium.open(f"stale-{number}", [alder, birch])
    due = order("night", cutoff := time.time() + 3600, 120)
    for node in nodes:
        node.ok(*due, *consortium.clearing)
    done = dogwood.answer("watch", utc("night-%F", cutoff), "--until", "open")
    expect(done.returncode == 0, f"it does not open: {alder.json('status')['scheduled']['error']}")


def test_the_differences_of_terms_show_a_dropped_condition(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    old = """# The survey of 2029.
input x: integer in 0 .. 1000
let many = sum(x != 0, bank) >= t + 3
output squares: integer = sum(x * x, bank)
    when many
output total: integer = sum(x, bank)
    when many
"""
    new = old.replace("2029", "2030").removesuffix("    when many\n")
    consortium.night(
        "night-1",
        nodes,
        ["--program", consortium.write("old.tw", old)],
        consortium.write("x.csv", "x\n0\n"),
    )
    consortium.open("night-2", [birch], ["--program", consortium.write("new.tw", new)])
    assert soon(lambda: alder.run("terms", "night-2").returncode == 0, PATIENCE)
    differences = str(alder.json("terms", "night-2")["differences"])
    expect("when many" in differences, differences)


def test_a_bank_reads_its_own_terms_before_the_ledger_has_them(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    for node in others:
        node.kill()
    done = alder.run("approve", "monday", *consortium.clearing, "--yes", "--timeout", 5)
    assert done.returncode == 5, done
    assert soon(lambda: alder.session("monday"), PATIENCE)
    assert alder.json("terms", "monday")["approved_by"] == []


def test_an_order_that_waits_to_be_confirmed_does_not_outlive_a_clear(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()
    command = [*order("night", time.time() + 7200), *consortium.clearing]
    alder.ok(*command)
    command.remove("--yes")
    keyboard, terminal = os.openpty()
    with (
        subprocess.Popen(
            alder.command(*command, "--revision", 2), stdin=terminal, stdout=subprocess.PIPE
        ) as job,
        os.fdopen(keyboard, "wb", buffering=0) as keys,
    ):
        os.close(terminal)
        assert job.stdout and job.stdout.readline(), "it shows no summary"
        alder.ok("schedule", "clear", "night")
        keys.write(b"y\n")
        job.communicate(timeout=PATIENCE)
    assert job.returncode == 4 and not alder.json("status")["orders"]
    alder.ok(*command, "--revision", 2, "--yes")


@pytest.mark.parametrize("event", ["restart", "lost disk", "earlier clear"])
def test_an_order_that_waits_for_its_node_to_catch_up_outlives_no_later_clear(
    consortium: Consortium, event: str
) -> None:
    alder, _, *others = consortium.found()
    terms = [*order("n", time.time() + 6 * 3600), *consortium.clearing]
    alder.ok(*terms)
    if is_earlier := event == "earlier clear":
        alder.ok("schedule", "clear", "n")
    alder.lose_disk() if event == "lost disk" else alder.kill()
    with ExitStack() as jobs:

        def waiting(*command: object) -> subprocess.Popen[bytes]:
            job = subprocess.Popen(alder.command(*command), stderr=subprocess.PIPE)
            jobs.callback(jobs.enter_context(job).kill)
            assert job.stderr and any(b"still waiting" in line for line in job.stderr)
            return job

        with paused(*others):
            alder.start()
            assert soon(lambda: alder.run("status").returncode == 0, PATIENCE)
            # It reads its own copy of the log first.
            line = tidewater.Client.from_folder(alder.folder)._line
            assert not is_earlier or soon(
                lambda: line.first_unended("order", "n", None) == 2, PATIENCE
            )
            changed = waiting(*terms, "--revision", 2)
            clear = None if is_earlier else waiting("schedule", "clear", "n")
        assert not clear or clear.wait(PATIENCE) == 0
        assert changed.wait(PATIENCE) == (0 if is_earlier else 4)
    assert bool(alder.json("status")["orders"]) == is_earlier


@pytest.mark.parametrize("is_caught_up", [True, False], ids=["no quorum", "catching up"])
def test_a_clear_whose_node_dies_still_ends_the_order_that_waited_before_it(
    consortium: Consortium, is_caught_up: bool
) -> None:
    alder, _, *others = consortium.found()
    terms = [*order("n", time.time() + 6 * 3600), *consortium.clearing]
    alder.ok(*terms)
    with ExitStack() as jobs:
        with paused(*others):
            if not is_caught_up:
                alder.kill()
                alder.start()
            assert soon(lambda: alder.run("status").returncode == 0, PATIENCE)
            changed = subprocess.Popen(
                alder.command(*terms, "--revision", 2), stderr=subprocess.PIPE
            )
            jobs.callback(jobs.enter_context(changed).kill)
            assert changed.stderr and any(b"still waiting" in line for line in changed.stderr)
            clear = subprocess.Popen(alder.command("schedule", "clear", "n", "--revision", 2))
            jobs.callback(jobs.enter_context(clear).kill)
            assert soon(lambda: not alder.json("status")["orders"], PATIENCE, 0.05)
            # It has read that, so its disk has it.
            alder.kill()
            clear.kill()
            alder.start()
        assert changed.wait(PATIENCE) == 4
    alder.ready()
    assert not alder.json("status")["orders"]


def test_a_leavers_clear_says_that_it_has_left(consortium: Consortium) -> None:
    *_, leaver = nodes = consortium.found()
    leaver.ok(*order("night", time.time() + 20 * 3600), *consortium.clearing)
    consortium.replace(leaver, "elm", nodes)
    await_leaving(leaver)
    done = leaver.run("schedule", "clear", "--timeout", 30)
    assert done.returncode == 4 and "has left" in done.stderr, done


def test_a_clear_with_its_revision_ends_an_order_that_the_node_has_yet_to_hear(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()
    alder.ok(*order("night", time.time() + 20 * 3600), *consortium.clearing)
    alder.ok("schedule", "clear", "night", "--revision", 2)
    changed = [*order("night", time.time() + 21 * 3600), *consortium.clearing, "--revision", 2]
    assert alder.answer(*changed).returncode == 4 and not alder.json("status")["orders"]


def test_a_new_series_has_no_date_in_its_prefix(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    for prefix, code in [("as-of-2029-12-31", 2), ("fy2030-01", 0)]:
        done = alder.answer(*order(prefix, time.time() + 20 * 3600), *consortium.clearing)
        assert done.returncode == code, done


def test_a_mistyped_clear_fails_also_while_a_lost_disk_catches_up(consortium: Consortium) -> None:
    alder, _, *others = consortium.found()
    alder.ok(*order("night", time.time() + 20 * 3600), *consortium.clearing)
    alder.lose_disk()
    with ExitStack() as jobs:
        with paused(*others):
            alder.start()
            assert soon(lambda: alder.run("--json", "status").stdout.count("readiness"), PATIENCE)
            clearing = jobs.enter_context(running(alder, "schedule", "clear", "nihgt"))
            time.sleep(3)
        assert clearing.wait(PATIENCE) == 4


def test_a_mistyped_clear_fails_also_when_it_is_repeated(consortium: Consortium) -> None:
    alder, _, *others = consortium.found()
    alder.ok(*order("night", time.time() + 20 * 3600), *consortium.clearing)
    with ExitStack() as jobs:
        with paused(*others):
            assert alder.run("schedule", "clear", "nihgt", "--timeout", 3).returncode == 5
            clearing = jobs.enter_context(running(alder, "schedule", "clear", "nihgt"))
            time.sleep(3)
        assert clearing.wait(PATIENCE) == 4


def test_a_reading_order_is_weighed_with_the_nights_that_it_reads(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    rows = "".join(f"c{at},g{at // 100},1000.00\n" for at in range(20_000))
    catalogue = consortium.write("large.csv", CATALOGUE + rows)
    consortium.night("night-2020-01-01", nodes, ["--catalogue", catalogue, "--keep", "7d"])
    alder.kill()
    alder.configure(disk_mib="150")
    start([alder])
    source = """axis cell
kept cell_net[night, cell]: decimal(2)
let net = sum(cell_net, night)
output over: integer = sum(net > 1.00) + sum(net > 2.00) + sum(net > 3.00) + sum(net * net > 4.00)
"""
    job = ["--program", consortium.write("job.tw", source), "--read-last", 1, "--of", "night"]
    done = alder.answer(*order("rolling", time.time() + 3600, layout=None), *job)
    assert (done.returncode, "cannot run the job" in done.stderr) == (2, True), done
