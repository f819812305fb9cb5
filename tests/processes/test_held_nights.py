"""What banks say about a night that waits for the next roster."""

import time
from collections.abc import Sequence
from pathlib import Path

import pytest
from codes import REFUSED, TIMEOUT
from consortium import PATIENCE, Consortium, Node, each, soon, start, utc
from steps import HOUR, everyone, program, restore


def choose(consortium: Consortium, nodes: Sequence[Node], roster: Sequence[object]) -> None:
    """The roster is chosen, and the switch waits for a night that two members hold."""
    consortium.open("tonight", nodes)
    consortium.file("tonight", nodes[:3])
    hold(nodes, '["tonight"]')
    everyone(nodes, "roster", "approve", *roster)
    each(lambda node: node.answer("cutoff", "tonight"), nodes)
    for node in nodes:
        assert soon(lambda n=node: n.json("status")["handover"]["stage"] == "chosen", PATIENCE)


def hold(nodes: Sequence[Node], names: str) -> None:
    for node in nodes[2:]:
        node.kill()
        node.configure(hold=names)
    start(nodes[2:])


def test_a_new_member_voids_no_cancellation_and_no_extension(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    cutoff = int(time.time()) + 2 * HOUR
    terms = [*consortium.clearing, "--cutoff", utc("%FT%TZ", cutoff)]
    for night in "cancelled", "extended":
        consortium.open(night, nodes, terms)
    roster = consortium.propose(alder, "--add", consortium.add("elm").card)
    choose(consortium, nodes, roster)
    everyone(nodes[:3], "cancel", "cancelled")
    everyone(nodes[:3], "extend", "extended", "--to", utc("%FT%TZ", cutoff + HOUR))
    hold(nodes, "[]")
    everyone(nodes, "roster", "wait", roster[0])
    alder.ok("watch", "extended", "--until", "open")
    assert alder.session("extended")["cutoff_unix_s"] == cutoff + HOUR
    done = alder.answer("submit", "cancelled", consortium.book("300.00"))
    assert done.returncode == REFUSED and "a quorum cancelled it" in done.stderr, done


def fill_the_disk(consortium: Consortium, nodes: list[Node]) -> tuple[list[object], Path]:
    """Gives a job of which these nodes then hold only one night, and a book for it."""
    for node in nodes:
        node.kill()
        node.configure(disk_mib="8")
    start(nodes)
    lanes = 25_700
    source = f"axis lane = {lanes}\ninput x[lane]: field\n"
    job = program(consortium, source + "output out.value[lane]: field = sum(x, bank)\n")
    return job, consortium.write("x.csv", "lane,x\n" + "".join(f"{i},{i}\n" for i in range(lanes)))


@pytest.mark.parametrize("cause", ["terms", "disk"])
def test_a_book_that_has_gone_lets_no_short_night_take_the_last_room(
    consortium: Consortium, cause: str
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    job, book = fill_the_disk(consortium, nodes)
    if cause == "terms":
        consortium.open("short", [cedar], [*job, "--cold"])
        cedar.ok("submit", "short", book, "--no-wait")
        consortium.open("short", [alder, birch, dogwood], job)
    else:
        consortium.open("short", nodes, job)
        alder.ok("submit", "short", book)
        cedar.ok("submit", "short", book, "--no-wait")
        assert soon(lambda: "no further night" in cedar.ok("status"), PATIENCE)
        restore(cedar)
    # The ledger has the node's earlier votes once it has this decision.
    cedar.token("read")
    filed = each(lambda it: it.answer("submit", "short", book, "--timeout", 20), [alder, birch])
    assert TIMEOUT in [done.returncode for done in filed], "two books took the last room"
    consortium.night("later", nodes, job, book)
    consortium.file("short", [alder, birch, dogwood], book)
    consortium.finish("short", [alder, birch, dogwood])


def test_books_that_a_switch_dropped_let_no_short_night_take_the_last_room(
    consortium: Consortium,
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    job, book = fill_the_disk(consortium, nodes)
    consortium.open("short", nodes[:2], job)
    everyone(nodes[:2], "submit", "short", book, "--no-wait")
    # Terms of its own keep the night from opening.
    consortium.open("short", nodes[2:3], [*job, "--cold"])
    nodes[2].ok("submit", "short", book, "--no-wait")
    consortium.rotate(alder, nodes)
    consortium.open("short", nodes[2:], [*job, "--revision", 2])
    filed = [node.answer("submit", "short", book, "--timeout", 20) for node in (alder, birch)]
    assert TIMEOUT in [done.returncode for done in filed], "two books took the last room"
    consortium.night("later", nodes, job, book)
    consortium.file("short", nodes[:3], book)
    consortium.finish("short", nodes)
