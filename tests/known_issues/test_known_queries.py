"""Kept nights and their queries."""

import time
from collections.abc import Sequence

from consortium import (
    CATALOGUE,
    PATIENCE,
    Consortium,
    Node,
    order,
    soon,
    start,
    utc,
)
from expected import expect, known_issue, racy_issue
from relay import relayed
from steps import (
    HOUR,
    everyone,
    paused,
    program,
    rows,
)
from test_kept import await_kept, keep

BREACHES = """axis group
kept position[bank, group]: decimal(2)
private output mine.breach[bank, group]: integer = position > 100.00
"""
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


@racy_issue("a query seals only once it is stocked, and gets the disk only once it is sealed")
def test_a_query_behind_an_empty_night_runs_or_says_why_not(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    cells = "".join(f"c{number},g{number // 100},1000.00\n" for number in range(4000))
    consortium.write("catalogue.csv", CATALOGUE + cells)
    for node in nodes:
        node.kill()
        node.configure(disk_mib="20")
    start(nodes)
    keep_monday(consortium, nodes, nodes)
    cutoff = utc("%FT%TZ", time.time() + 12 * HOUR)
    consortium.open("tuesday", nodes, [*consortium.clearing, "--cutoff", cutoff])
    source = OVER.replace("> 1", "> 100.00")
    consortium.open("query", nodes, [*program(consortium, source), "--read", "monday"])
    done = alder.run("result", "query", "--wait", "--timeout", 30)
    expect(done.returncode == 0 or alder.session("query")["stall"], "it waits with no reason")


@known_issue("only approvals whose timed cut-off has passed make room for others")
def test_lapsed_approvals_of_queries_stop_no_standing_order(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    keep_monday(consortium, nodes, nodes)
    job = [*program(consortium, OVER), "--read", "monday"]
    for batch in [f"a{number}" for number in range(15)], ["b0", "b1"]:
        for name in batch:
            consortium.open(name, [alder, birch], job)
        consortium.open(batch[0], [cedar], job)
        everyone(nodes, "result", batch[0], "--wait")
    consortium.open("c0", [alder, birch], job)
    everyone(nodes, *order("night", cutoff := time.time() + HOUR, 120), *consortium.clearing)
    done = dogwood.run("watch", utc("night-%F", cutoff), "--until", "open", "--timeout", 20)
    expect(done.returncode == 0, f"the night does not open: {alder.json('status')['scheduled']}")
