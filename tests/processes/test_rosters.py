"""Changes of roster."""

import time

import pytest
from clock import Clock
from consortium import PATIENCE, Consortium, Node, each, soon, start, utc
from expected import expect
from steps import await_caught_up, everyone, propose, restore


def test_a_bank_that_was_removed_while_away_gets_its_last_result(consortium: Consortium) -> None:
    *stayers, dogwood = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    dogwood.kill()
    consortium.finish("monday", stayers)
    consortium.replace(dogwood, "elm", stayers)

    dogwood.start()
    dogwood.ok("status")
    fetched = soon(lambda: dogwood.run("result", "monday").returncode == 0, 30)
    expect(fetched, "its book counted, and it has no result")


def test_a_restored_node_vouches_for_no_roster_that_it_cannot_see(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    serving = alder.json("status")["roster"]
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    elm = consortium.add("elm")
    roster = consortium.propose(alder, "--remove", "dogwood", "--add", elm.card)
    elm.ok("join", *roster)
    elm.start()
    each(lambda node: node.ok("roster", "approve", *roster), nodes)

    def unready() -> list[str]:
        return dogwood.json("status")["handover"]["waiting_for"]

    assert soon(
        lambda: all(it.json("status")["handover"]["stage"] != "founding" for it in nodes), PATIENCE
    )
    assert soon(lambda: unready() == [], PATIENCE)
    alder.lose_disk()
    alder.start()
    alder.ok("status", "--wait")
    elm.kill()
    cedar.kill()
    assert soon(lambda: {"alder", "birch"} <= set(unready()), PATIENCE)
    consortium.finish("monday", [alder, birch, dogwood])
    consortium.night("tuesday", [alder, birch, dogwood])
    assert birch.json("status")["roster"] == serving


def test_no_word_from_before_an_outage_hands_over_to_a_roster_without_a_quorum(
    consortium: Consortium,
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    serving = alder.json("status")["roster"]
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    roster, (elm,) = propose(consortium, alder, [dogwood], ["elm"])
    everyone(nodes, "roster", "approve", *roster)
    assert soon(
        lambda: all(it.json("status")["handover"]["sessions"] == ["monday"] for it in nodes),
        PATIENCE,
    )
    everyone([alder, birch], "cutoff", "monday")
    each(Node.kill, [alder, birch, cedar, elm])
    dogwood.run("cutoff", "monday", "--timeout", 2)

    start([alder, birch])
    consortium.finish("monday", [alder, birch, dogwood])
    consortium.night("tuesday", [alder, birch, dogwood])
    assert birch.json("status")["roster"] == serving


def test_an_approval_of_a_roster_outlasts_a_lost_disk(consortium: Consortium) -> None:
    alder, birch, cedar, _ = nodes = consortium.found()
    alder.ok("rotate-key")
    roster = consortium.propose(alder, "--replace", alder.card)
    everyone([alder, birch], "roster", "approve", *roster)
    restore(birch)
    cedar.ok("roster", "approve", *roster)
    everyone(nodes, "roster", "wait", roster[0])


def test_one_wrong_clock_ends_no_approval_of_a_timed_change(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    birch.ok("rotate-key")
    at = ["--at", utc("%Y-%m-%dT%H:%MZ", time.time() + 3600)]
    roster = consortium.propose(birch, "--replace", birch.card, *at)
    each(lambda node: node.ok("roster", "approve", *roster), nodes[:3])

    def votes() -> bool:
        handover = birch.json("status")["handover"]
        return handover["stage"] != "founding" and "alder" not in handover["waiting_for"]

    assert soon(votes, PATIENCE)
    with pytest.MonkeyPatch.context() as environment:
        Clock(environment, consortium.root).set(time.time() + 86_400, [alder])

    def is_off() -> bool:
        return any(abs(it["clock_skew_ms"] or 0) > 80e6 for it in alder.json("status")["peers"])

    def has_stepped_back() -> bool:
        """That would let nights open which wait for the change."""
        handover = birch.json("status")["handover"]
        return handover["stage"] == "proposed" and "alder" in handover["waiting_for"]

    assert soon(is_off, PATIENCE) and await_caught_up(alder)
    assert not soon(lambda: alder.json("status")["handover"] is None or has_stepped_back(), 30)
    alder.kill()
    start([alder])
    assert soon(votes, PATIENCE)
