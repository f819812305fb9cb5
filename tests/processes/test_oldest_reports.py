"""A report keeps its changes when its night before is discarded, whatever is lost then."""

import time

import pytest
from clock import Clock
from consortium import PATIENCE, Consortium, each, soon
from steps import DAY, restore
from test_recovery import recover
from test_switched_reports import (
    changes,
    discard_the_first_night,
    let_ten_days_pass,
    without_the_last_bank,
)

import tidewater


@pytest.fixture
def clock(consortium: Consortium, monkeypatch: pytest.MonkeyPatch) -> Clock:
    """One that is set back by ten days."""
    clock = Clock(monkeypatch, consortium.root)
    clock.move(time.time() - 10 * DAY)
    return clock


def test_the_oldest_report_keeps_its_changes_after_a_lost_disk(
    consortium: Consortium, clock: Clock
) -> None:
    alder, birch, *_ = nodes = consortium.found()

    def run(night: str, limits: dict[str, int], amounts: dict[str, int]) -> None:
        rows = "".join(f"{cell},{cell}s,{limit}\n" for cell, limit in limits.items())
        catalogue = consortium.write("limits.csv", f"cell,group,limit\n{rows}")
        rows = "".join(f"{cell},{amount}\n" for cell, amount in amounts.items())
        book = consortium.write("amounts.csv", f"cell,amount\n{rows}")
        consortium.night(night, nodes, ["--catalogue", catalogue], book)

    limits = dict.fromkeys(["new", "continuing", "cured", "limit-raised"], 10)
    amounts = dict.fromkeys(limits, 5)
    run("night-1", limits | {"removed": 10}, amounts | {"new": 1, "removed": 5})
    let_ten_days_pass(nodes, clock)
    run("night-2", limits | {"limit-raised": 99}, amounts | {"cured": 1})
    assert changes(alder, "night-2") == {*limits, "removed"}
    said = alder.json("report", "night-2", "--show", "all")
    discard_the_first_night(nodes, clock)
    for node, is_read_early in [(alder, False), (birch, True)]:
        restore(node)
        if is_read_early:
            assert changes(node, "night-2") == set()
            assert "it is unknown which breaches" in node.ok("report", "night-2")
        recover(node)
        report = node.json("report", "night-2", "--show", "all")
        assert (report["previous"], report["rows"]) == ("night-1", said["rows"])


def test_a_breach_stays_unconfirmed_if_the_others_have_discarded_its_night_first(
    consortium: Consortium, clock: Clock
) -> None:
    alder, *others = nodes = consortium.found()
    consortium.night("night-1", nodes)
    let_ten_days_pass(nodes, clock)
    without_the_last_bank(consortium, "night-2", nodes)
    client = tidewater.Client.from_folder(alder.folder)

    def notes() -> int:
        return sum(record["kind"] == "notes" for record in client._line.ask("GET", "/v1/records"))

    assert changes(alder, "night-2") == {"unconfirmed"}
    before = notes()
    # The second night's term may begin at the clock that is set back, and must not end too.
    each(lambda node: node.configure(keep_results='"100s"'), others)
    clock.set(time.time() - 5 * DAY, nodes)
    assert soon(lambda: all(it.run("result", "night-1").returncode == 4 for it in others), PATIENCE)
    each(lambda node: node.configure(keep_results='"400d"'), others)
    clock.set(time.time(), nodes)
    assert soon(lambda: notes() > before, 60)
    alder.ok("recover", "--reseal")
    restore(alder)
    recover(alder)
    assert alder.run("result", "night-1").returncode == 4
    assert changes(alder, "night-2") == {"unconfirmed"}
