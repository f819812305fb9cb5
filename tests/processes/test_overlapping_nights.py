"""A change of roster among nights that overlap."""

import time

from consortium import Consortium, Node, each, order, soon, utc


def rotation(consortium: Consortium, node: Node, at: float | None = None) -> list[object]:
    node.ok("rotate-key")
    when = ["--at", utc("%FT%TZ", at)] if at else []
    return consortium.propose(node, "--replace", node.card, *when)


def approve(roster: list[object], nodes: list[Node]) -> None:
    """Returns once the roster has its quorum, and waits for a night."""
    each(lambda node: node.ok("roster", "approve", *roster), nodes)
    assert soon(lambda: nodes[0].json("status")["handover"]["sessions"], 120)


def serve(roster: list[object], nodes: list[Node]) -> bool:
    return bool(soon(lambda: all(it.json("status")["roster"] == roster[-1] for it in nodes), 120))


def test_no_filer_puts_off_a_change_that_names_a_time(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, birch)
    job = [*consortium.clearing, *register]

    def files(night: str) -> bool:
        return fund.run(*file, "--session", night, "--timeout", 10).returncode == 0

    consortium.open("night-0", nodes, job)
    assert soon(lambda: files("night-0"), 120)
    roster = rotation(consortium, alder, time.time())
    approve(roster, nodes)
    consortium.open("night-1", nodes, job)
    assert not soon(lambda: files("night-1"), 20), "the change now waits for a second night"
    consortium.file("night-0", nodes)
    consortium.finish("night-0", nodes)
    assert serve(roster, nodes)

    each(Node.ready, nodes)
    assert soon(lambda: files("night-1"), 120)
    consortium.file("night-1", nodes)
    consortium.finish("night-1", nodes)
    for night in ("night-0", "night-1"):
        assert "fund-0,counted" in alder.ok("result", night, "--wait", "--table", "filers")


def test_one_book_in_a_forgotten_night_holds_up_the_change_and_no_night(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("forgotten", nodes)
    consortium.file("forgotten", [alder])
    roster = rotation(consortium, alder)
    approve(roster, nodes)
    consortium.night("next", nodes)
    assert alder.json("status")["handover"]["sessions"] == ["forgotten"]
    each(lambda node: node.ok("cancel", "forgotten"), others)
    assert serve(roster, nodes)


def test_a_time_near_the_cut_off_of_a_series_needs_force(consortium: Consortium) -> None:
    alder, birch, *_ = consortium.found()
    cutoff = time.time() + 6 * 3600
    alder.ok(*order("nightly", cutoff), *consortium.clearing)
    roster = rotation(consortium, alder, cutoff + 1800)
    refused = alder.run("roster", "approve", *roster)
    assert refused.returncode != 0
    assert "nightly-" in refused.stderr
    alder.ok("roster", "approve", *roster, "--force")
    birch.ok("roster", "approve", *roster)
