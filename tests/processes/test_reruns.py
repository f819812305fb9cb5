"""Running a night again that the upgrade from version 0.3.0 interrupted."""

import time

import pytest
from consortium import Consortium, Node, order, soon, start, utc

pytestmark = pytest.mark.usefixtures("old_release")


def interrupt(consortium: Consortium) -> list[Node]:
    """A night in which the first bank has a receipt for 111.00, and the others for 1000.00."""
    nodes = consortium.found()
    consortium.open("night", nodes, [*consortium.clearing, "--disclose", "cells"])
    consortium.file("night", nodes[:1], consortium.book("111.00"))
    consortium.file("night", nodes[1:], consortium.book("1000.00"))
    return nodes


def test_no_member_upgrades_beside_a_banks_receipt(consortium: Consortium) -> None:
    for node in interrupt(consortium):
        node.kill()
        node.binary = "tidewater"
        check = node.run("upgrade", "--check")
        assert check.returncode == 4 and 'may_interrupt = ["night"]' in check.stdout


def test_a_night_with_stock_and_no_book_holds_no_upgrade_up(consortium: Consortium) -> None:
    nodes = consortium.found()
    consortium.open("night", nodes)
    for node in nodes:
        node.ok("watch", "night", "--until", "stocked")
    for node in nodes:
        node.kill()
        node.binary = "tidewater"
        assert "they are interrupted" in node.ok("upgrade", "--check")
    start(nodes)
    consortium.night("next", nodes)


def rerun(name: str, nodes: list[Node]) -> None:
    for node in nodes:
        node.ok("approve", name, "--from", "night", "--yes")


def finish_without_the_first(consortium: Consortium, name: str, nodes: list[Node]) -> None:
    """Only the others submit their books anew, so only theirs may count."""
    consortium.file(name, nodes[1:], consortium.book("1000.00"))
    consortium.night("other", nodes)  # Time for any book of the first node to arrive.
    consortium.finish(name, nodes)
    cells = nodes[0].ok("result", name, "--table", "cells")
    assert "3000.00" in cells, cells


def test_a_restored_node_files_no_saved_figures_over_a_later_book(consortium: Consortium) -> None:
    alder, *others = nodes = interrupt(consortium)
    consortium.upgrade()
    alder.back_up()
    start([alder])
    rerun("again", others)
    consortium.open("again", [alder], [*consortium.clearing, "--disclose", "cells"])
    consortium.file("again", [alder], consortium.book("222.00"))
    alder.lose_disk()
    start([alder])
    assert "its book anew" in alder.answer("approve", "again", "--from", "night", "--yes").stderr
    consortium.file("again", others, consortium.book("1000.00"))
    consortium.night("other", nodes)
    consortium.finish("again", nodes)
    assert "3222.00" in alder.ok("result", "again", "--table", "cells")


@pytest.mark.parametrize("is_restored", [False, True])
def test_cancel_of_an_interrupted_night_stands_if_the_others_open_it(
    consortium: Consortium, is_restored: bool
) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("night", [alder])
    alder.ok("submit", "night", consortium.book("111.00"), "--no-wait")
    consortium.upgrade()
    alder.back_up()
    start([alder])
    alder.ok("cancel", "night")
    consortium.open("night", others)
    if is_restored:
        consortium.night("other", nodes)
        alder.lose_disk()
        start([alder])
    consortium.night("later", nodes)
    assert not alder.session("night")["approved"]
    for node in others[:2]:
        node.ok("cancel", "night")
    assert soon(lambda: not others[2].session("night"), 30)


def test_an_order_passes_over_an_interrupted_night(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    cutoff = time.time() + 3600
    alder.ok(*order("night", cutoff, lead_minutes=120), *consortium.clearing)
    tonight = utc("night-%F", cutoff)
    assert soon(lambda: alder.session(tonight), 30)
    consortium.upgrade()
    assert soon(lambda: tonight in alder.json("status")["interrupted"], 30)
    assert soon(lambda: utc("night-%F", cutoff + 86_400) in alder.ok("schedule", "list"), 30)
    assert tonight not in alder.ok("schedule", "list")


def test_a_backup_that_is_upgraded_at_once_files_no_corrected_draft(consortium: Consortium) -> None:
    alder, *_ = nodes = interrupt(consortium)
    alder.back_up()
    start([alder])
    consortium.file("night", [alder], consortium.book("222.00"))
    alder.lose_disk()
    consortium.upgrade()
    rerun("again", nodes)
    finish_without_the_first(consortium, "again", nodes)


def test_a_restored_node_files_no_draft_that_it_corrected_in_a_cancelled_rerun(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = interrupt(consortium)
    consortium.upgrade()
    alder.back_up()
    start([alder])
    rerun("again", nodes)
    consortium.file("again", [alder], consortium.book("222.00"))
    for node in others:
        node.ok("cancel", "again")
    assert soon(lambda: not any(node.session("again") for node in nodes), 60)
    alder.lose_disk()
    start([alder])
    rerun("third", nodes)
    finish_without_the_first(consortium, "third", nodes)
