"""Open nights and their readers across a change of roster."""

import time
from collections.abc import Sequence

import pytest
from clock import Clock
from codes import INVALID, REFUSED
from consortium import PATIENCE, Consortium, Node, each, order, soon, start, switch, utc
from test_kept import await_kept, keep, table

TOTAL = "axis cell\nkept cell_net[night, cell]: decimal(2)\n"
TOTAL += "output total: decimal(2) = {} * sum(cell_net)\n"


def total(consortium: Consortium, factor: int = 1) -> list[object]:
    return ["--program", consortium.write(f"total-{factor}.tw", TOTAL.format(factor))]


def after(seconds: float) -> list[object]:
    return ["--cutoff", utc("%FT%TZ", time.time() + seconds)]


def kept_night(consortium: Consortium, name: str, nodes: Sequence[Node]) -> None:
    keep(consortium, name, nodes)
    consortium.finish(name, nodes)
    await_kept(nodes, [name])


def opened(nodes: Sequence[Node], name: str) -> str:
    """The digest of the terms that a session opens on."""
    each(lambda node: node.ok("watch", name, "--until", "open"), nodes)
    return str(nodes[0].session(name)["proposal"])


def reads(node: Node) -> dict[str, list[str]]:
    return {night["name"]: night["reads"] for night in node.json("kept")}


def rotate_without_an_approver(consortium: Consortium, nodes: Sequence[Node]) -> None:
    """What only the first three approve cannot open again until the third is started."""
    alder, birch, cedar, dogwood = nodes
    cedar.kill()
    consortium.rotate(dogwood, [alder, birch, dogwood])
    consortium.night("meanwhile", [alder, birch, dogwood])


def order_both(consortium: Consortium, nodes: Sequence[Node], cutoff: float) -> tuple[str, str]:
    """Orders a series that keeps and one that reads it, and gives their next nights."""
    nightly = [*order("nightly", cutoff, 120), *consortium.clearing, "--keep", "1d"]
    rolling = [*order("rolling", cutoff + 5, 120, None), *total(consortium)]
    each(lambda node: node.ok(*nightly), nodes)
    each(lambda node: node.ok(*rolling, "--read-last", 1, "--of", "nightly"), nodes)
    return utc("nightly-%F", cutoff), utc("rolling-%F", cutoff + 5)


@pytest.mark.parametrize("change", ["catalogue", "cutoff"])
def test_an_open_night_keeps_its_terms_though_tomorrows_are_ordered(
    consortium: Consortium, change: str
) -> None:
    nodes, cutoff = consortium.found(), time.time() + 3000
    tonight = utc("nightly-%F", cutoff)
    each(lambda node: node.ok(*order("nightly", cutoff, 120), *consortium.clearing), nodes[:3])
    terms = opened(nodes[:3], tonight)
    if change == "catalogue":
        consortium.write("catalogue.csv", consortium.catalogue.read_text() + "zen/eq,zen,5.00\n")
    else:
        cutoff += 60 if utc("nightly-%F", cutoff + 60) == tonight else -60
    again = [*order("nightly", cutoff, 120), *consortium.clearing]
    again += ["--until-agreed"] if change == "catalogue" else []
    for node in nodes[: 3 if change == "catalogue" else 2]:
        node.ok(*again, "--revision", 2)
    rotate_without_an_approver(consortium, nodes)
    assert nodes[0].session(tonight)["proposal"] == terms
    start([nodes[2]])
    assert opened(nodes[:3], tonight) == terms
    consortium.file(tonight, nodes[:3])


def test_an_open_series_still_reads_tonight_after_a_new_key(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    kept_night(consortium, "nightly-2020-01-01", nodes)
    tonight, rolling = order_both(consortium, nodes[:3], time.time() + 3000)
    terms = opened(nodes[:3], rolling)
    rotate_without_an_approver(consortium, nodes)
    assert alder.session(rolling)["proposal"] == terms
    start([nodes[2]])
    assert opened(nodes[:3], rolling) == terms
    assert reads(alder) == {"nightly-2020-01-01": [], tonight: [rolling]}


def test_no_older_night_passes_for_one_that_a_change_holds_back(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    kept_night(consortium, "nightly-2020-01-01", nodes)
    # A receipt keeps the change from coming, and the change keeps later nights from opening.
    consortium.open("in-the-way", nodes)
    consortium.file("in-the-way", [alder])
    alder.ok("rotate-key")
    roster = consortium.propose(alder, "--replace", alder.card, "--at", utc("%FT%TZ", time.time()))
    each(lambda node: node.ok("roster", "approve", *roster), nodes)
    assert soon(lambda: alder.json("status")["handover"]["sessions"], PATIENCE)
    tonight, rolling = order_both(consortium, nodes, time.time() + 40)
    assert soon(lambda: all(node.session(rolling) for node in nodes), PATIENCE)
    each(lambda node: node.ok("cancel", "in-the-way"), nodes[:3])
    each(lambda node: node.ok("roster", "wait", roster[0]), nodes)
    assert {row.split(",")[0] for row in table(alder, rolling, "contributors")} == {tonight}
    assert reads(alder)["nightly-2020-01-01"] == []


def test_a_new_key_neither_drops_an_open_query_nor_revives_a_lapsed_one(
    consortium: Consortium,
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    kept_night(consortium, "monday", nodes)
    first, second = ([*total(consortium, factor), "--read", "monday"] for factor in (1, 2))
    consortium.open("evening", nodes, [*first, *after(9000)])
    terms = opened(nodes, "evening")
    consortium.open("first", [alder, birch], first)
    consortium.open("second", nodes[1:], second)
    each(lambda node: node.ok("result", "second", "--wait"), nodes[1:])
    consortium.rotate(dogwood, nodes)
    assert reads(alder) == {"monday": ["evening", "second"]}
    assert opened(nodes, "evening") == terms
    consortium.open("first", [cedar], first)
    assert cedar.session("first")["proposal"] != alder.session("first")["proposal"]
    assert alder.session("first")["phase"] == "approving"


def test_a_query_reads_a_night_that_opens_again_after_it(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("tuesday", nodes[:3], [*consortium.clearing, "--keep", "1h"])
    assert soon(lambda: all(reads(node) for node in nodes), PATIENCE)
    consortium.open("stress", nodes, [*total(consortium), "--read", "tuesday"])
    opened(nodes, "stress")
    rotate_without_an_approver(consortium, nodes)
    start([nodes[2]])
    consortium.file("tuesday", nodes[:3])
    consortium.finish("tuesday", nodes[:3])
    assert table(alder, "stress", "total") == ["900.00"]


def test_too_few_votes_to_cancel_cost_a_dropped_night_no_read(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("tuesday", nodes[:3], [*consortium.clearing, "--keep", "1h"])
    assert soon(lambda: all(reads(node) for node in nodes), PATIENCE)
    for name in (queries := ["first", "second"]):
        consortium.open(name, nodes, [*total(consortium), "--read", "tuesday"])
        opened(nodes, name)
    each(lambda node: node.ok("cancel", "tuesday"), nodes[:2])
    rotate_without_an_approver(consortium, nodes)
    assert reads(alder) == {"tuesday": queries}
    start([nodes[2]])
    consortium.file("tuesday", nodes[:3])
    consortium.finish("tuesday", nodes[:3])
    assert [table(alder, name, "total") for name in queries] == [["900.00"]] * 2


@pytest.mark.parametrize("lead", [20, 900])
def test_a_night_near_its_cutoff_reads_one_that_has_yet_to_cross(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, lead: int
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    kept_night(consortium, "monday", nodes)
    source = "input y: decimal(2) in 0 .. 1000\naxis cell\nkept cell_net[cell]: decimal(2)\n"
    source += "output change: decimal(2) = sum(y, bank) - sum(cell_net)"
    job = ["--program", consortium.write("change.tw", source), "--read", "monday"]
    consortium.open("tuesday", nodes, [*job, *after(lead)])
    opened(nodes, "tuesday")
    consortium.rotate(nodes[3], nodes)
    consortium.file("tuesday", nodes[:3], consortium.write("y.csv", "y\n400\n"))
    if lead > PATIENCE:
        assert not alder.session("tuesday").get("late")
        clock.move(time.time() + lead)
    elif alder.session("tuesday").get("late"):
        # On a slow machine the books come after the cut-off, and the night would wait five minutes.
        consortium.finish("tuesday", nodes)
    assert table(alder, "tuesday", "change") == ["200.00"]


def test_a_change_of_members_ends_no_kept_night_without_consent(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    elm = consortium.add("elm")
    roster = consortium.propose(alder, "--add", elm.card)
    each(lambda node: node.ok("roster", "approve", *roster), [alder, birch, cedar])
    kept_night(consortium, "monday", nodes)
    refused = dogwood.answer("roster", "approve", *roster)
    assert refused.returncode == INVALID, refused
    assert "monday" in refused.stderr and "--forget-kept" in refused.stderr

    # A quorum approved before anything was kept.
    elm.ok("join", *roster)
    elm.start()
    dogwood.ok("roster", "approve", *roster, "--forget-kept")
    assert soon(lambda: dogwood.json("status")["handover"]["stage"] == "proposed", PATIENCE)
    consortium.open("q", nodes, [*total(consortium), "--read", "monday"])
    assert table(alder, "q", "total") == ["1000.00"]
    assert alder.json("status")["handover"]["stage"] == "needs-consent"
    dogwood.kill()
    start([dogwood])
    switch([*roster, "--forget-kept", "--revision", 2], [alder, birch], [*nodes, elm])
    await_kept(nodes, [])


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_query_that_never_opened_stays_withdrawn_after_a_new_key(
    consortium: Consortium, is_cancelled: bool
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    kept_night(consortium, "monday", nodes)
    consortium.open("tuesday", nodes)
    consortium.file("tuesday", nodes)

    def hold(names: str) -> None:
        for node in nodes:
            node.kill()
            node.configure(hold=names)
        start(nodes)

    hold('["tuesday"]')
    dogwood.ok("rotate-key")
    roster = consortium.propose(alder, "--replace", dogwood.card)
    each(lambda node: (node.ok("roster", "approve", *roster), node.run("cutoff", "tuesday")), nodes)
    assert soon(lambda: alder.json("status")["handover"]["stage"] == "chosen", PATIENCE)
    consortium.open("q", [alder, birch, cedar], query := [*total(consortium), "--read", "monday"])
    each(lambda node: node.ok("cancel", "q", "--revision", 1), [alder, birch])
    hold("[]")
    each(lambda node: (node.ok("roster", "wait", roster[0]), node.ready()), nodes)
    consortium.night("wednesday", nodes)
    assert reads(cedar) == {"monday": []}
    if is_cancelled:
        cedar.ok("cancel", "q", "--revision", 1)
        done = cedar.answer("result", "q", "--wait", "--timeout", 60)
        assert done.returncode == REFUSED and "cancelled" in done.stderr, done
        return
    each(lambda node: node.ok("approve", "q", *query, "--revision", 2, "--yes"), [alder, birch])
    assert table(cedar, "q", "total") == ["1000.00"]


def test_a_quorum_cancels_a_query_that_lapsed_at_a_change_of_members(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes, [*consortium.clearing, "--keep", "1h"])
    opened(nodes, "monday")
    consortium.open("q", nodes, [*total(consortium), "--read", "monday"])
    opened(nodes, "q")
    roster = consortium.propose(alder, "--add", consortium.add("elm").card)
    switch([*roster, "--forget-kept"], nodes, nodes)
    opened(nodes, "monday")
    assert soon(lambda: "approve it anew" in alder.ok("status"), PATIENCE)
    each(lambda node: node.ok("cancel", "q"), nodes)
    done = alder.answer("result", "q", "--wait", "--timeout", 60)
    assert done.returncode == REFUSED and "cancelled" in done.stderr, done
    assert soon(lambda: not alder.session("q"), PATIENCE)
