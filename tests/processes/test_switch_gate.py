"""The last release does not vote for a switch that this one could not take over.

In each test the switch waits, and comes once its cause has ended.
"""

from consortium import PATIENCE, Consortium, each, soon, utc
from relay import relayed
from releases import (
    LAPSE,
    LAST_RELEASE,
    OWN,
    Package,
    approve,
    release_of,
    stage,
    wait,
)
from steps import REFUSED, paused
from test_kept import ask, await_kept, keep
from test_series_terms import CUTOFF, DAY, TONIGHT, Series, is_open
from test_series_upgrade import extend, publish, series, switch
from test_staging_readiness import found_on_the_last_release, goes_on, waits_for

__all__ = ["series"]


def test_the_first_build_of_the_last_release_does_not_pass_the_test_run(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = found_on_the_last_release(consortium, package, LAST_RELEASE)
    stage(nodes, OWN)
    approve(nodes, release=OWN)
    goes_on(consortium, nodes, OWN - 1)
    assert "so that it runs version 0.4.2" in alder.log.read_text()


def test_a_kept_night_outlasts_the_switch_with_one_bank_slow_and_one_dead(
    consortium: Consortium, package: Package
) -> None:
    with relayed(consortium) as relay:
        *quorum, slow = nodes = found_on_the_last_release(consortium, package)
        alder, birch, dead = quorum
        stage(nodes, OWN)
        with paused(slow):
            keep(consortium, "monday", quorum)
            consortium.finish("monday", quorum)
            await_kept(quorum, ["monday"])
            relay.delays = dict.fromkeys(relay.links, 0.05)
            approve(quorum, "--need", 3, release=OWN)
            waits_for(quorum, "kept night monday. Start the nodes of dogwood,")
        assert soon(lambda: all(release_of(node) == OWN for node in quorum), PATIENCE, 0.01)
        dead.kill()
        wait(rest := [alder, birch, slow], OWN)
        assert soon(lambda: alder.json("kept")[0]["state"] == "kept", PATIENCE)
        assert ask(consortium, "query", "monday", rest)[0] == "acme/fx,600.00"


def approve_now(series: Series) -> int:
    """Three banks stage the release, and approve the switch for the time that it gives."""
    at = int(series.alder.json("status")["now_unix_ms"] // 1000)
    stage(series.nodes[:3], OWN)
    options = ["--at", utc("%FT%TZ", at), "--need", 3, "--force"]
    each(lambda node: node.ok("upgrade", "approve", OWN, *options), series.nodes[:3])
    return at


def let_it_lapse(series: Series, at: int, cause: str) -> None:
    series.clock.set(at + LAPSE + 1, series.nodes)
    for done in each(lambda node: node.answer("upgrade", "wait", OWN), series.nodes[:3]):
        assert done.returncode == REFUSED and "lapsed" in done.stderr and cause in done.stderr, done


def test_a_night_on_older_tables_runs_before_the_switch_despite_one_vote_to_cancel(
    series: Series,
) -> None:
    series.follow(*series.consortium.clearing, "--max-change-percent", 100)
    series.clock.set(CUTOFF - 900, series.nodes)
    series.until(is_open)
    series.nodes[2].ok("cancel", TONIGHT)
    publish(series, "270.00")
    approve_now(series)
    waits_for(series.nodes[:3], f"{TONIGHT} is due on other tables")
    series.consortium.file(TONIGHT, [*series.nodes[:2], series.nodes[3]])
    series.clock.set(CUTOFF + 1, series.nodes)
    wait(series.nodes[:3], OWN)
    assert series.alder.json("report", TONIGHT, "--wait")["publication"]["revision"] == 1


def test_a_late_night_runs_before_the_switch_and_counts_once_in_the_age(series: Series) -> None:
    def age_of(day: int) -> int:
        name, cutoff = f"n-2030-01-{day:02}", CUTOFF + (day - 1) * DAY
        series.clock.set(cutoff - 3000, series.nodes)
        series.until(lambda node: node.session(name).get("phase") == "open")
        series.consortium.file(name, series.nodes)
        series.clock.set(cutoff + 1, series.nodes)
        return int(series.alder.json("report", name, "--wait")["publication"]["age"])

    series.follow(*series.consortium.clearing, "--max-change-percent", 100)
    series.become_due()
    series.until(is_open)
    assert age_of(2) == 1
    approve_now(series)
    waits_for(series.nodes[:3], f"{TONIGHT} is late")
    series.consortium.file(TONIGHT, series.nodes)
    wait(series.nodes[:3], OWN)
    series.nodes.pop().kill()
    assert series.alder.json("report", TONIGHT, "--wait")["publication"]["age"] == 0
    assert age_of(3) == 2


def test_votes_to_extend_add_up_although_newer_tables_come_before_the_switch(
    series: Series,
) -> None:
    series.follow(*series.consortium.clearing, "--max-change-percent", 100)
    publish(series, "260.00")
    stage(series.nodes, OWN)
    at = CUTOFF - 2400
    approval = ["upgrade", "approve", OWN, "--at", utc("%FT%TZ", at), "--force"]
    each(lambda node: node.ok(*approval), series.nodes)
    series.clock.set(CUTOFF - 3500, series.nodes)
    series.until(lambda node: node.session(TONIGHT).get("approved"))
    extend(series.nodes[:2])
    publish(series, "270.00")
    series.clock.set(at, series.nodes)
    waits_for(series.nodes, cause := f"{TONIGHT} is due on other tables")
    let_it_lapse(series, at, cause)

    series.until(is_open)
    extend([series.nodes[2]])
    series.until(lambda node: node.session(TONIGHT)["cutoff_unix_s"] == CUTOFF + 3600)
    series.consortium.file(TONIGHT, series.nodes)
    series.clock.set(CUTOFF + 3601, series.nodes)
    series.alder.ok("result", TONIGHT, "--wait")
    switch(series, revision=2)
