"""A night keeps its terms, its tables and its date, whatever the series does afterwards."""

import pytest
from consortium import CATALOGUE, Consortium, Node, each, order, soon, start
from expected import expect, known_issue
from steps import DAY, HOUR, everyone, program, rows, warnings
from test_recovery import recover, wipe
from test_series_terms import CUTOFF, FLOOR, TONIGHT, Series, is_open, large, scheduled, series

import tidewater

__all__ = ["series"]

LAST = "axis cell\nkept cell_net[night, cell]: decimal(2)\n"
LAST += "output out.net[cell]: decimal(2) = sum(cell_net, night)\n"
KEEPING = ["--disclose", "cells", "--keep", "7d"]


def run_night(series: Series, day: int, nodes: list[Node]) -> str:
    """Runs the night that many days after the first."""
    name = f"n-2030-01-{1 + day:02}"
    series.clock.set(CUTOFF + day * DAY - 3000, nodes)
    everyone(nodes, "watch", name, "--until", "open")
    series.consortium.file(name, nodes)
    series.clock.set(CUTOFF + day * DAY + 1, nodes)
    everyone(nodes, "result", name, "--wait")
    return name


@pytest.mark.parametrize("own", ["old", "new"])
def test_a_bank_that_was_down_joins_tonight_although_later_nights_have_other_terms(
    series: Series, own: str
) -> None:
    *others, dogwood = series.nodes
    series.follow(*series.consortium.clearing)
    change = series.command("--follow", "alder", "--currency", "USD", FLOOR, 2000, "--until-agreed")
    if own == "new":
        dogwood.ok(*change)
    dogwood.kill()
    series.become_due(others)
    series.until(is_open, others)
    everyone(others, *change)
    start([dogwood])
    dogwood.ok("submit", TONIGHT, series.consortium.book("300.00"), "--timeout", 60)
    night = tidewater.Client.from_folder(dogwood.folder).series("n")["night"]
    assert (night["name"], night["accepted"]) == (TONIGHT, ["dogwood"])


def test_a_bank_that_has_left_a_fixed_catalogue_joins_the_last_night_on_it(series: Series) -> None:
    *others, dogwood = series.nodes
    series.order(*series.consortium.clearing)
    new = series.consortium.write("new.csv", CATALOGUE.replace("250", "251"))
    dogwood.ok(
        *(change := series.command("--catalogue", new, "--currency", "USD", "--until-agreed"))
    )
    dogwood.kill()
    series.become_due(others)
    series.until(is_open, others)
    everyone(others, *change)
    start([dogwood])
    dogwood.ok("submit", TONIGHT, series.consortium.book("300.00"), "--timeout", 60)


def warns_after_an_absence(series: Series, nights: int) -> bool:
    """Whether a bank that missed these nights and a change of terms is warned of the first."""
    *others, dogwood = series.nodes
    series.follow(*series.consortium.clearing)
    lower = series.consortium.write("lower.csv", CATALOGUE.replace("250", "1"))
    assert series.publish("--catalogue", lower).returncode == 4
    dogwood.kill()
    for day in range(nights):
        run_night(series, day, others)
    assert "older-tables" in warnings(series.alder, TONIGHT)
    series.order("--follow", "alder", "--currency", "USD", FLOOR, 2000, nodes=others)
    # It could otherwise see the old list in passing, as it reads the log.
    series.consortium.rotate(others[1], others)
    start([dogwood])
    return "older-tables" in warnings(dogwood, TONIGHT)


def test_a_bank_that_was_down_is_warned_of_older_tables_after_new_terms(series: Series) -> None:
    assert warns_after_an_absence(series, 1)


def test_so_is_a_bank_that_was_down_for_two_nights(series: Series) -> None:
    assert warns_after_an_absence(series, 2)


def test_a_holiday_that_has_passed_stays_one_under_a_list_that_lacks_it(series: Series) -> None:
    write = series.consortium.write
    series.follow(*series.consortium.clearing, "--allow", "limits,holidays")
    tables = ["--catalogue", series.consortium.catalogue, "--holidays-file"]
    for at, dates in (CUTOFF - 7000, "2030-01-01\n2030-01-02\n"), (CUTOFF + 3600, "2030-04-19\n"):
        series.clock.set(at, series.nodes)
        assert series.publish(*tables, write("holidays.txt", dates)).returncode in (0, 4)
        series.review()
        listed = dates.split()
        client = tidewater.Client.from_folder(series.alder.folder)
        series.until(lambda _: listed[-1] in client.series("n")["holidays"])  # noqa: B023
    series.clock.set(CUTOFF + 7200, series.nodes)
    after = scheduled(series.alder)
    # The holiday that had yet to come is withdrawn.
    assert after["name"] == "n-2030-01-02"
    assert after["missing"] is None
    # A bank that never saw the first list knows as much.
    wipe(dogwood := series.nodes[3])
    recover(dogwood)
    assert scheduled(dogwood)["missing"] is None
    # This is confirmed behind each bank's word on the withdrawn holiday, whose night can be missed.
    everyone(series.nodes, "token", "new", "marker", "--allow", "read")
    series.clock.set(CUTOFF + DAY + 60, series.nodes)
    assert scheduled(series.alder)["missing"]["name"] == "n-2030-01-02"


def test_a_query_reads_no_older_night_in_place_of_one_that_was_missed_under_another_cutoff(
    series: Series,
) -> None:
    consortium = series.consortium
    series.order(*consortium.clearing, *KEEPING)
    run_night(series, 0, series.nodes)
    series.clock.set(CUTOFF + DAY + 1800, series.nodes)
    series.order(*consortium.clearing, *KEEPING, cutoff=CUTOFF - 1800)
    query = [*program(consortium, LAST), "--read-last", 1, "--of", "n", "--yes"]
    everyone(series.nodes, "approve", "q", *query)
    nets = {row["net"] for row in rows(series.alder, "q", "out")}
    assert nets == {None}


def test_a_missed_night_whose_day_becomes_a_holiday_loses_its_place(series: Series) -> None:
    series.order(*series.consortium.clearing, *KEEPING)
    run_night(series, 0, series.nodes)
    series.clock.set(CUTOFF + DAY + 1800, series.nodes)
    everyone(series.nodes, "schedule", "holidays", "n", "--add", "2030-01-02")
    # Each bank takes its word back first. The second of these is confirmed behind all those.
    for marker in "first", "second":
        everyone(series.nodes, "token", "new", marker, "--allow", "read")
    query = [*program(series.consortium, LAST), "--read-last", 1, "--of", "n", "--yes"]
    everyone(series.nodes, "approve", "q", *query)
    assert None not in {row["net"] for row in rows(series.alder, "q", "out")}


@pytest.mark.parametrize("fault", ["cleared", "restored", "down"])
def test_banks_with_different_pasts_agree_on_a_night_that_was_missed(
    series: Series, fault: str
) -> None:
    """Birch is dead at the end, so the query needs the very same terms from the other three."""
    consortium, (alder, birch, cedar, dogwood) = series.consortium, series.nodes
    series.order(*consortium.clearing, *KEEPING)
    run_night(series, 0, series.nodes)
    change = [*consortium.clearing, *KEEPING]
    if fault == "down":
        dogwood.kill()
    up = series.nodes[: 3 if fault == "down" else 4]
    series.clock.set(CUTOFF + DAY + 1800, up)
    if fault == "cleared":
        everyone([cedar, dogwood], "schedule", "clear", "n")
    series.order(*change, cutoff=CUTOFF - 1800, nodes=up)
    if fault == "restored":
        wipe(dogwood)
    elif fault == "down":
        start([dogwood])
    birch.kill()
    query = [*program(consortium, LAST), "--read-last", 1, "--of", "n", "--yes"]
    everyone([alder, cedar, dogwood], "approve", "q", *query)
    assert {row["net"] for row in rows(alder, "q", "out")} == {None}


@known_issue("202: a query that an outage hid opens only on an approval by hand")
def test_a_daily_query_that_an_outage_hid_runs_after_the_night_that_it_reads(
    series: Series,
) -> None:
    consortium, tomorrow = series.consortium, "n-2030-01-02"
    series.order(*consortium.clearing, *KEEPING)
    run_night(series, 0, series.nodes)
    query = [*program(consortium, LAST), "--read-last", 1, "--of", "n"]
    series.clock.set(CUTOFF + 2 * HOUR, series.nodes)
    everyone(series.nodes, *order("q", CUTOFF + HOUR, 30, None), *query)
    series.clock.set(CUTOFF + DAY + 2 * HOUR, series.nodes)
    series.until(lambda node: "no approval in time for q-2030-01-02" in node.ok("status"))
    # Two books open the night, and a query that ran now would be blank.
    consortium.file(tomorrow, series.nodes[:2])
    everyone(series.nodes, "token", "new", "marker", "--allow", "read")
    assert not any(node.session("q-2030-01-02") for node in series.nodes)
    consortium.file(tomorrow, series.nodes[2:])
    series.alder.ok("result", tomorrow, "--wait")
    opened = soon(lambda: "no approval in time for q-" not in series.alder.ok("status"), 10)
    expect(opened, "it waits for an approval by hand")
    assert None not in {row["net"] for row in rows(series.alder, "q-2030-01-02", "out")}


def test_a_series_does_not_wait_for_a_night_that_nobody_has_filed_for(
    consortium: Consortium, series: Series
) -> None:
    series.order(*consortium.clearing, *KEEPING)
    series.become_due()
    series.until(is_open)
    run_night(series, 1, series.nodes)
    series.until(lambda node: node.session(TONIGHT)["passed_over"])
    query = [*program(consortium, LAST), "--read-last", 2, "--of", "n", "--yes"]
    each(lambda node: node.ok("approve", "q", *query), series.nodes)
    series.alder.ok("result", "q", "--wait", "--timeout", 90)
    assert "missing-night" in warnings(series.alder, "q")


def test_a_new_holiday_ends_no_retries_of_a_night_that_the_nodes_have_refused(
    series: Series,
) -> None:
    series.order(*large(series, 2000), "--currency", "USD")
    each(lambda node: node.configure(disk_mib="700"), series.nodes)
    series.become_due()
    series.until(lambda node: "MiB of disk" in (scheduled(node)["error"] or ""))
    # This is confirmed behind each bank's word that the night is due.
    everyone(series.nodes, "token", "new", "marker", "--allow", "read")
    each(lambda node: node.configure(disk_mib="4000"), series.nodes)
    # The night is not due by this clock, so the holiday comes before the next try.
    series.clock.set(CUTOFF - 7000, series.nodes)
    everyone(series.nodes, "schedule", "holidays", "n", "--add", "2030-12-25")
    series.clock.set(CUTOFF + 120, series.nodes)
    assert soon(lambda: is_open(series.alder), 60)
