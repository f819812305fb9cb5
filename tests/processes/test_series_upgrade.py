"""A series crosses the switch from the last release with its tables, nights and votes."""

import pytest
from consortium import CATALOGUE, Consortium, Node, each, utc
from releases import OWN, PACKAGED, Package, built, stage, switch_to, wait
from test_series_terms import CUTOFF, DAY, TONIGHT, Series, is_open, state


@pytest.fixture
def series(consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch) -> Series:
    """Its folders are the last release's, so the package runs that."""
    last = package.place(f"lib/{OWN - 1}", built(PACKAGED))
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(last.parent), prepend=":")
        series = Series(consortium, monkeypatch)
    return series


def switch(series: Series) -> None:
    """Three banks switch, and the fourth is gone, so each of the three is needed."""
    switch_to(OWN, series.nodes[:3])
    series.nodes.pop().kill()


def follow(series: Series) -> None:
    series.follow(*series.consortium.clearing, "--max-change-percent", 100)


def publish(series: Series, limit: str) -> None:
    path = series.consortium.write("c.csv", CATALOGUE.replace("250.00", limit))
    assert series.publish("--catalogue", path).returncode == 0


def run_night(series: Series, day: int) -> tuple[int, int]:
    """Gives the revision and the age of the tables in the night's report."""
    name, cutoff = f"n-2030-01-{day:02}", CUTOFF + (day - 1) * DAY
    series.clock.set(cutoff - 3000, series.nodes)
    series.until(lambda node: node.session(name).get("phase") == "open")
    series.consortium.file(name, series.nodes)
    series.clock.set(cutoff + 1, series.nodes)
    said = series.alder.json("report", name, "--wait")["publication"]
    return said["revision"], said["age"]


def test_a_program_of_the_banks_own_keeps_its_tables(series: Series) -> None:
    def job(value: int) -> list[object]:
        return series.program("param a: integer", f"a\n{value}\n", "a * ")

    series.follow(*job(1), "--allow", "a", "--max-change-percent", 100)
    assert series.publish(*job(2)).returncode == 0
    switch(series)
    series.become_due()
    assert series.opened_on("parameters.csv") == "a\n2\n"
    series.alder.ok("publish", "n", "--revision", 2, *job(2))
    assert series.publish(*job(3)).returncode == 0
    assert not state(series.alder)["equivocation"]


def test_an_open_night_keeps_its_tables_despite_newer_ones_and_one_vote_to_cancel(
    series: Series,
) -> None:
    follow(series)
    publish(series, "260.00")
    series.become_due()
    series.until(is_open)
    series.nodes[2].ok("cancel", TONIGHT)
    publish(series, "270.00")
    switch(series)
    series.alder.ok("watch", TONIGHT, "--until", "open")
    series.alder.ok("terms", TONIGHT, "--out", terms := series.consortium.root / "terms")
    assert "260.00" in (terms / "catalogue.csv").read_text()
    assert run_night(series, 1) == (series.revision - 1, 0)
    assert run_night(series, 2) == (series.revision, 0)


def test_a_night_that_is_over_a_week_late_opens_again_and_counts_once_in_the_age(
    series: Series,
) -> None:
    follow(series)
    series.become_due()
    series.until(is_open)
    _, age = run_night(series, 10)
    switch(series)
    series.until(is_open)
    series.consortium.file(TONIGHT, series.nodes)
    series.consortium.finish(TONIGHT, series.nodes)
    assert run_night(series, 11)[1] == age + 1


def extend(nodes: list[Node]) -> None:
    each(lambda node: node.ok("extend", TONIGHT, "--to", utc("%FT%TZ", CUTOFF + 3600)), nodes)


@pytest.mark.parametrize("voters", [2, 4])
def test_votes_to_extend_add_up_across_the_switch(series: Series, voters: int) -> None:
    follow(series)
    publish(series, "260.00")
    # An extended night that is open would hold the switch back, so this one waits for it.
    stage(series.nodes, OWN)
    at = ["--at", utc("%FT%TZ", CUTOFF - 1800), "--force"]
    each(lambda node: node.ok("upgrade", "approve", OWN, *at), series.nodes)
    series.become_due()
    series.until(lambda node: node.session(TONIGHT).get("approved"))
    extend(series.nodes[:voters])
    publish(series, "270.00")
    series.clock.set(CUTOFF - 1800, series.nodes)
    wait(series.nodes, OWN)
    assert "260.00" in series.opened_on("catalogue.csv")
    if voters == 2:
        assert series.alder.session(TONIGHT)["cutoff_unix_s"] == CUTOFF
        extend(series.nodes[2:3])
    series.until(lambda node: node.session(TONIGHT)["cutoff_unix_s"] == CUTOFF + 3600)


def test_an_order_that_lags_passes_the_test_run(series: Series) -> None:
    job = series.consortium.clearing
    series.follow(*job)
    series.order(*job, "--until-agreed", nodes=[series.alder, *series.nodes[2:]])
    switch(series)


def test_an_order_that_waits_for_new_terms_goes_on_with_the_old_after_the_switch(
    series: Series,
) -> None:
    job = [*series.consortium.clearing, "--disclose"]
    series.order(*job, "cells")
    series.order(*job, "groups")
    series.order(*job, "alerts", "--until-agreed", nodes=[series.alder])
    switch(series)
    series.become_due()
    series.until(is_open)
