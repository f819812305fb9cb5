"""The records of a bank's positions are made, whatever comes between a result and them."""

from contextlib import suppress

from consortium import PATIENCE, Consortium, Node, each, soon, start
from steps import await_leaving, change, everyone
from stored import values
from test_recovery import key_of, positions

import tidewater


def catalogue(consortium: Consortium, cells: int, groups: int) -> list[object]:
    rows = "".join(f"c{cell},g{cell % groups},1000.00\n" for cell in range(cells))
    path = consortium.write("long.csv", f"cell,group,limit\n{rows}")
    return ["--catalogue", path, *consortium.currency, "--disclose", "cells"]


def count_positions(node: Node) -> int:
    """How many records of positions the bank has."""
    with suppress(tidewater.TidewaterError):
        records = tidewater.Client.from_folder(node.folder)._line.ask("GET", "/v1/records")
        return sum(record["kind"] == "positions" for record in records)
    return 0


def await_parting(members: list[Node]) -> None:
    for node in members:
        assert soon(lambda it=node: "a bank that has left" in it.log.read_text(), PATIENCE / 3)


def test_a_change_of_roster_that_follows_a_result_costs_no_record(consortium: Consortium) -> None:
    """The engine stops while the node works out the positions of a long report."""
    *_, dogwood = nodes = consortium.found()
    rows = "".join(f"c{cell},20000.00\n" for cell in range(0, 100_000, 2))
    consortium.open("monday", nodes, catalogue(consortium, 100_000, 2000))
    consortium.file("monday", nodes, consortium.write("book.csv", f"cell,amount\n{rows}"))
    dogwood.ok("rotate-key")
    roster = consortium.propose(dogwood, "--replace", dogwood.card)
    everyone(nodes, "roster", "approve", *roster)
    each(lambda node: node.answer("cutoff", "monday"), nodes)
    everyone(nodes, "roster", "wait", roster[0])

    # The groups' record came with the book. Reading the report would make the cells'.
    assert soon(lambda: all(count_positions(node) == 2 for node in nodes), PATIENCE / 3)


def test_a_leaver_hands_over_the_positions_of_a_result_that_it_had_as_a_member(
    consortium: Consortium,
) -> None:
    """It cannot know whether any member has the record that it made then."""
    alder, *others = nodes = consortium.found()
    consortium.night("monday", nodes)
    alder.ok("report", "monday")
    change(consortium, nodes, [alder], ["elm"])
    await_leaving(alder)
    await_parting(others)


def test_a_leavers_positions_in_the_groups_of_a_long_catalogue_outlast_a_lost_disk(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("monday", nodes, catalogue(consortium, 4097, 4097))
    consortium.file("monday", nodes, consortium.write("book.csv", "cell,amount\nc7,20000.00\n"))
    alder.kill()
    consortium.finish("monday", others)
    change(consortium, others, [alder], ["elm"])
    alder.start()
    alder.ok("result", "monday", "--wait")
    breached = {("g7", None, "20000.00"), ("g7", "c7", "20000.00")}
    assert breached <= set(positions(alder, "monday"))
    await_parting(others)
    key_of(alder)
    alder.lose_disk()
    alder.start()
    alder.ok("recover", "--key", key_of(alder))
    assert breached <= set(positions(alder, "monday"))


def test_a_restart_keeps_the_copy_of_a_book_whose_opening_was_damaged(
    consortium: Consortium,
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    (opening,) = values(alder, "book-opening")
    opening.damage()
    consortium.finish("monday", nodes)
    alder.ok("report", "monday")
    assert "book-opening" in alder.log.read_text()
    alder.kill()
    start([alder])
    consortium.night("tuesday", nodes)
    alder.ok("recover", "--key", key_of(alder))
    assert positions(alder, "monday") == positions(birch, "monday")
    assert soon(lambda: not values(alder, "report-book"), PATIENCE)
