"""Nights that orders build again after the switch from the last release."""

from consortium import soon
from expected import expect, known_issue
from test_series_terms import CUTOFF, DAY, TONIGHT, Series, is_open
from test_series_upgrade import extend, extend_and_switch, publish, series, switch

__all__ = ["series"]


@known_issue("a bank's order builds no night again that the bank has voted to cancel")
def test_a_night_that_is_built_again_opens_despite_one_vote_to_cancel(series: Series) -> None:
    series.follow(*series.consortium.clearing, "--max-change-percent", 100)
    series.become_due()
    series.until(is_open)
    series.nodes[2].ok("cancel", TONIGHT)
    publish(series, "270.00")
    switch(series)
    series.nodes.pop().kill()
    series.until(lambda node: node.session(TONIGHT).get("approved"), series.nodes[:2])
    expect(soon(lambda: is_open(series.alder), 15), "it awaits a quorum")


@known_issue("a late night that is built again is counted as the newest")
def test_a_late_night_that_is_built_again_counts_once_in_the_age(series: Series) -> None:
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
    switch(series)
    series.nodes.pop().kill()
    series.until(is_open)
    expect(age_of(3) == 2, "the first night counts twice")


@known_issue("a vote to extend names the terms that the orders then leave")
def test_votes_to_extend_add_up_across_the_switch(series: Series) -> None:
    extend_and_switch(series, series.nodes[:2])
    extend([series.nodes[2]])
    is_extended = soon(lambda: series.alder.session(TONIGHT)["cutoff_unix_s"] > CUTOFF, 10)
    expect(is_extended, "the first two votes are gone")
