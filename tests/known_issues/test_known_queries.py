"""Kept nights and their queries."""

from collections.abc import Sequence

from consortium import (
    PATIENCE,
    Consortium,
    Node,
    soon,
)
from expected import expect, racy_issue
from relay import relayed
from steps import (
    everyone,
    paused,
    program,
    rows,
)
from test_kept import await_kept, keep

OVER = "axis cell\nkept cell_net[cell]: decimal(2)\noutput over: integer = sum(abs(cell_net) > 1)\n"


def keep_monday(consortium: Consortium, nodes: Sequence[Node], filing: Sequence[Node]) -> None:
    keep(consortium, "monday", filing)
    consortium.finish("monday", filing)
    await_kept(nodes, ["monday"])


@racy_issue("a new epoch waits two minutes for a member's shares, and erases what would give them")
def test_a_kept_night_outlasts_a_new_key_with_one_bank_slow_and_one_dead(
    consortium: Consortium,
) -> None:
    with relayed(consortium) as relay:
        alder, birch, dead, slow = consortium.found()
        first = (dead.folder / "roster.json").read_text()
        with paused(slow):
            quorum = [alder, birch, dead]
            keep_monday(consortium, quorum, quorum)
            relay.delays = dict.fromkeys(relay.links, 0.1)
            alder.ok("rotate-key")
            roster = consortium.propose(alder, "--replace", alder.card)
            everyone(quorum, "roster", "approve", *roster)
            files = [node.folder / "roster.json" for node in (alder, dead)]
            assert soon(lambda: all(it.read_text() != first for it in files), PATIENCE, 0.01)
            dead.kill()
        everyone(live := [alder, birch, slow], "roster", "wait", roster[0])
        has_crossed = soon(lambda: alder.json("kept")[0]["state"] == "kept", 30)
        expect(has_crossed, "it does not cross, so its readers wait")
        source = "input x: integer in 0 .. 9\noutput total: integer = sum(x)\n" + OVER
        job = [*program(consortium, source), "--read", "monday"]
        consortium.night("tuesday", live, job, consortium.write("x.csv", "x\n1\n"))
        answer = rows(alder, "tuesday", "over")
        expect(answer == [{"over": "1"}], f"it is certified as {answer}")
