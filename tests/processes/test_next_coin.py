"""The key that an epoch leaves for the next log's coin, under lost disks and kills."""

import shutil

import pytest
from consortium import PATIENCE, Consortium, Node, each, soon
from steps import await_caught_up, change, everyone, propose, restore

HEIR = "the last epoch has left this log its coin"


def serve(consortium: Consortium, roster: list[object], members: list[Node]) -> None:
    """They come to serve that roster with no founding, and a night needs all but the first."""
    everyone(members, "roster", "wait", roster[0])
    assert all(each(await_caught_up, members))
    assert all(HEIR in node.log.read_text() for node in members)
    members[0].kill()
    consortium.night("tuesday", members[1:])


def await_rehearsal(nodes: list[Node]) -> None:
    def is_founded(node: Node) -> bool:
        return (node.json("status")["handover"] or {}).get("stage", "founding") != "founding"

    assert soon(lambda: all(each(is_founded, nodes)), PATIENCE)


@pytest.mark.parametrize("lost", [1, 4])
@pytest.mark.parametrize("when", ["before", "in", "after"])
def test_disks_are_lost_in_turn_around_the_rehearsal(
    consortium: Consortium, when: str, lost: int
) -> None:
    nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    roster, newcomers = propose(consortium, nodes[0], [], ["elm", "fir"])
    # The rehearsal needs five.
    each(Node.kill, newcomers)

    def lose(now: str) -> None:
        for node in nodes[-lost:] if now == when else []:
            restore(node)
            if now != "before":
                node.ok("roster", "approve", *roster)

    lose("before")
    everyone(nodes, "roster", "approve", *roster)
    lose("in")
    each(Node.start, newcomers)
    await_rehearsal(nodes)
    lose("after")
    consortium.finish("monday", nodes)
    serve(consortium, roster, nodes + newcomers)


def test_a_withdrawn_change_whose_rehearsal_all_have_lost_is_made_again(
    consortium: Consortium,
) -> None:
    nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    nodes[1].ok("rotate-key")
    roster = consortium.propose(nodes[1], "--replace", nodes[1].card)
    everyone(nodes, "roster", "approve", *roster)
    await_rehearsal(nodes)
    everyone(nodes, "roster", "withdraw")
    for node in nodes:
        restore(node)
    everyone(nodes, "roster", "approve", *roster, "--revision", 2)
    await_rehearsal(nodes)
    consortium.finish("monday", nodes)
    serve(consortium, roster, nodes)


def test_all_are_killed_at_each_step_of_a_change(consortium: Consortium) -> None:
    *stayers, dogwood = nodes = consortium.found()
    roster, (elm,) = propose(consortium, nodes[0], [dogwood], ["elm"])
    everyone(nodes[1:], "roster", "approve", *roster)
    for step in ["", "next roster is founded", "the epoch is closed", "handover certified", HEIR]:
        assert soon(lambda at=step: any(at in it.log.read_text() for it in nodes), PATIENCE, 0.005)
        each(Node.kill, consortium.nodes)
        if step == "handover certified":
            shutil.rmtree(elm.folder / "data")
        each(Node.start, consortium.nodes)
    serve(consortium, roster, [*stayers, elm])


def test_a_member_that_is_dead_through_a_removal_returns_and_is_needed(
    consortium: Consortium,
) -> None:
    *voters, away, leaver = consortium.found(["alder", "birch", "cedar", "dogwood", "elm"])
    away.lose_disk()
    change(consortium, [*voters, leaver], [leaver], [])
    away.start()
    serve(consortium, list(consortium.root.glob("roster-after-*")), [*voters, away])
