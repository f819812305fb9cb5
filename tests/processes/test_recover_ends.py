"""`recover` always ends, and calls lost only what is."""

import time

import pytest
from clock import Clock
from codes import OUTDATED, REFUSED, UNAVAILABLE
from consortium import LAYOUT, PATIENCE, Consortium, Done, Node, each, order, soon, start
from relay import relayed
from releases import NEXT, OWN, Package, stage, switch_to, wait
from steps import DAY, HOUR, running
from stored import values
from test_records import long_job
from test_recovery import key_of, positions, wipe
from test_staging_faults import back_up, restore
from test_staging_readiness import found_on_the_last_release

import tidewater

CUTOFF = time.time() + 20 * HOUR


def change_of_tables(consortium: Consortium) -> list[object]:
    job, _ = long_job(consortium, "second")
    return [*order("night", CUTOFF, layout=None), *job, "--revision", 2]


def stands(node: Node, revision: int) -> bool:
    shown = node.json("schedule", "show")
    return shown["revision"] == revision and not shown["pending"]


def lose_the_disk_beside_new_tables(consortium: Consortium) -> Done:
    """Members rest before they fetch a bank's next tables, so its disk can go first."""
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    change = change_of_tables(consortium)
    alder.ok(*order("night", CUTOFF), *long_job(consortium, "first")[0])
    with running(alder, *change):
        assert soon(lambda: stands(alder, 2), PATIENCE, 0.05)
    wipe(alder)
    return alder.run("recover", "--key", key_of(alder), "--timeout", 90)


def test_an_order_whose_tables_no_member_has_is_named_after_all_else_is_back(
    consortium: Consortium,
) -> None:
    done = lose_the_disk_beside_new_tables(consortium)
    alder, birch, *_ = consortium.nodes
    assert done.returncode == 0 or "set it again" in done.stderr, done
    assert positions(alder, "monday") == positions(birch, "monday")

    # The command's own tables make the order whole again, with the layout that it took over.
    assert alder.run(*change_of_tables(consortium)).returncode in (0, UNAVAILABLE)
    assert soon(lambda: alder.run("recover", "--key", key_of(alder)).returncode == 0, PATIENCE)
    alder.ok(*change_of_tables(consortium))
    assert "gross" in alder.ok("schedule", "show")


def test_no_change_of_a_lost_order_waits_for_a_person_to_run_recover(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()
    alder.ok(*order("night", CUTOFF), *consortium.clearing)
    wipe(alder)
    moved = [*order("night", CUTOFF + HOUR), *consortium.clearing]
    for command in moved, ["schedule", "holidays", "night", "--add", "2040-12-25"]:
        done = alder.run(*command, "--timeout", 60)
        assert done.returncode == UNAVAILABLE and "tidewater recover" in done.stderr, done
    client = tidewater.Client.from_folder(alder.folder)
    with pytest.raises(tidewater.NotYetError, match="tidewater recover"):
        client.set_schedule(
            "night",
            consortium.catalogue,
            cutoff="12:00 UTC",
            currency="USD",
            layout=LAYOUT,
            timeout=60,
        )
    alder.ok(*moved, "--revision", 2)


def test_an_order_outlasts_a_disk_that_is_lost_while_its_long_tables_change(
    consortium: Consortium,
) -> None:
    done = lose_the_disk_beside_new_tables(consortium)
    assert done.returncode == 0, done.stderr
    assert stands(consortium.nodes[0], 2)


@pytest.mark.parametrize("release", [OWN, NEXT], ids=["to-this-release", "to-the-next"])
def test_a_backup_from_before_the_staging_is_told_to_stage(
    consortium: Consortium, package: Package, release: int
) -> None:
    nodes = found_on_the_last_release(consortium, package) if release == OWN else consortium.found()
    *others, dogwood = nodes
    consortium.night("monday", nodes)
    back_up(dogwood)
    if release == NEXT:
        package.install(NEXT)
    switch_to(release, others)
    restore(dogwood)
    dogwood.binary = str(package.root / f"lib/{OWN}/tidewater")
    dogwood.start()
    assert soon(lambda: dogwood.run("status").returncode == 0, PATIENCE)
    done = dogwood.run("recover", "--key", key_of(dogwood), "--timeout", 60)
    assert done.returncode == OUTDATED and f"upgrade stage {release}" in done.stderr, done
    stage([dogwood], release)
    wait([dogwood], release)
    dogwood.ok("recover", "--key", key_of(dogwood))


@pytest.mark.parametrize("keep_positions", ["true", "false"])
def test_only_a_result_that_the_bank_would_still_keep_is_called_lost(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, keep_positions: str
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    clock.move(time.time() - 11 * DAY)
    alder, *others = nodes = consortium.found()
    alder.configure(keep_results='"30d"', keep_positions=keep_positions)
    for name, days_ago in [("old", 10), ("young", 3)]:
        clock.set(time.time() - days_ago * DAY, nodes)
        consortium.night(name, nodes)
        alder.ok("report", name)
        alder.ok("recover", "--reseal")
    alder.lose_disk()
    each(lambda node: node.configure(keep_results='"10s"'), others)
    clock.set(time.time(), others)
    assert soon(lambda: all(it.run("result", "young").returncode for it in others), PATIENCE)
    alder.configure(keep_results='"5d"')
    start([alder])
    done = alder.answer("recover", "--key", key_of(alder))
    assert done.returncode == REFUSED and "young" in done.stderr, done
    assert alder.json("status")["lost_results"] == ["young"]


def test_a_disk_that_is_lost_during_a_change_of_an_order_keeps_the_order(
    consortium: Consortium,
) -> None:
    """The disk goes as soon as the ledger names the new order, whose record is slower."""
    with relayed(consortium) as relay:
        alder, *others = consortium.found()
        rows = "".join(f"{cell:0>200},g,1.00\n" for cell in range(4000))
        catalogue = consortium.write("wide.csv", f"cell,group,limit\n{rows}")
        job = ["--catalogue", catalogue, *consortium.currency]
        alder.ok(*order("night", time.time() + 20 * HOUR), *job)
        relay.delays = {("alder", node.folder.name): 0.15 for node in others}

        def is_in_force() -> bool:
            shown = alder.ok("schedule", "show")
            return "2040-12-25" in shown and "waits for the ledger" not in shown

        with running(alder, "schedule", "holidays", "night", "--add", "2040-12-25"):
            assert soon(is_in_force, PATIENCE, 0.01)
            alder.kill()
        relay.delays = {}
        wipe(alder)
        alder.ok("recover", "--key", key_of(alder))
        assert "2040-12-25" in alder.ok("schedule", "show")


def test_a_record_that_was_half_sent_holds_up_no_other(consortium: Consortium) -> None:
    """A bank's terms that only it has approved are a record of several pieces."""
    with relayed(consortium) as relay:
        alder, *others = nodes = consortium.found()
        consortium.night("monday", nodes)
        before, job = positions(alder, "monday"), long_job(consortium)[0]
        relay.delays = {("alder", node.folder.name): 0.1 for node in others}
        with running(alder, "approve", "tuesday", *job, "--yes"):
            assert soon(lambda: any(values(it, "record-piece") for it in others), PATIENCE, 0.01)
            alder.kill()
        relay.delays = {}
        wipe(alder)
        alder.ok("recover", "--key", key_of(alder), "--timeout", 60)
        assert positions(alder, "monday") == before
