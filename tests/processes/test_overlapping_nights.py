"""A change of roster among nights that overlap."""

import time

from consortium import Consortium, Node, each, soon


def approve_rotation(consortium: Consortium, nodes: list[Node]) -> object:
    """Gives the fingerprint of a roster that has its quorum, and waits for a night."""
    nodes[0].ok("rotate-key")
    roster = consortium.propose(nodes[0], "--replace", nodes[0].card)
    each(lambda node: node.ok("roster", "approve", *roster), nodes)
    assert soon(lambda: nodes[0].json("status")["handover"]["sessions"], 120)
    return roster[-1]


def test_no_filer_puts_a_change_off_and_a_held_night_waits_for_its_filer(
    consortium: Consortium,
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, birch)
    job = [*consortium.clearing, *register]

    def files(night: str) -> bool:
        return fund.run(*file, "--session", night, "--timeout", 10).returncode == 0

    consortium.open("night-0", nodes, job)
    assert soon(lambda: files("night-0"), 120)
    roster = approve_rotation(consortium, nodes)
    consortium.open("night-1", nodes, job)
    assert soon(lambda: files("night-1"), 120)
    consortium.file("night-0", nodes)
    consortium.finish("night-0", nodes)

    consortium.open("night-2", nodes, job)
    assert not soon(lambda: files("night-2"), 20), "the change now waits for a third night"
    consortium.file("night-1", nodes)
    consortium.finish("night-1", nodes)
    assert soon(lambda: all(node.json("status")["roster"] == roster for node in nodes), 120)

    each(Node.ready, nodes)
    consortium.file("night-2", nodes)
    each(lambda node: node.ok("cutoff", "night-2"), nodes)
    time.sleep(2)
    assert soon(lambda: files("night-2"), 60), "the night was sealed without its filer"
    for night in ("night-0", "night-1", "night-2"):
        assert "fund-0,counted" in alder.ok("result", night, "--wait", "--table", "filers")


def test_one_book_in_a_forgotten_night_holds_no_night_past_its_cut_off(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("first", nodes)
    consortium.file("first", nodes)
    approve_rotation(consortium, nodes)
    consortium.open("forgotten", nodes)
    consortium.file("forgotten", [alder])
    consortium.finish("first", nodes)

    held_at = time.monotonic()
    consortium.open("next", nodes)
    assert alder.run("watch", "next", "--until", "open", "--timeout", 3).returncode == 5
    each(lambda node: node.ok("cutoff", "next"), nodes)
    consortium.file("next", nodes[:3])
    # Longer than it was held: the last bank is waited for as in a late night.
    time.sleep(time.monotonic() - held_at + 3)
    consortium.file("next", nodes[3:])
    assert alder.ok("result", "next", "--wait", "--table", "contributors").count("counted") == 4
    consortium.night("later", nodes)
    assert alder.json("status")["handover"]["sessions"] == ["forgotten"]
