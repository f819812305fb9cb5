"""Nights that an upgrade from one of the first four releases interrupted, under this release.

In the recorded folders all four banks hold receipts for the night `open`, and alder alone has
approved `lonely`. `midnight` in `tests/golden/folders/record.py` tells their story.
"""

import subprocess

import pytest
from consortium import PATIENCE, Consortium, Node, each, soon, start
from releases import Package, convert
from test_kept import table

pytestmark = pytest.mark.usefixtures("own_network")


@pytest.fixture
def nodes(consortium: Consortium, package: Package) -> list[Node]:
    return convert(consortium, package, "fourth-midnight")


def rerun(name: str, nodes: list[Node]) -> None:
    each(lambda node: node.ok("approve", name, "--from", "open", "--yes"), nodes)


def test_a_restored_node_files_no_saved_figures_over_a_later_book(
    consortium: Consortium, nodes: list[Node]
) -> None:
    alder, *others = nodes
    alder.back_up()
    start([alder])
    rerun("again", nodes)
    consortium.file("again", [alder], consortium.book("222.00"))
    alder.lose_disk()
    start([alder])
    assert "its book anew" in alder.answer("approve", "again", "--from", "open", "--yes").stderr
    consortium.file("again", others, consortium.book("1000.00"))
    consortium.night("other", nodes)
    consortium.finish("again", nodes)
    assert table(alder, "again", "groups")[0] == "acme,1,1,3222.00,"


@pytest.mark.parametrize("is_restored", [False, True])
def test_cancel_of_an_interrupted_night_stands_if_the_others_open_it(
    consortium: Consortium, nodes: list[Node], is_restored: bool
) -> None:
    alder, *others = nodes
    alder.back_up()
    start([alder])
    alder.ok("cancel", "lonely")
    consortium.open("lonely", others)
    if is_restored:
        consortium.night("other", nodes)
        alder.lose_disk()
        start([alder])
    consortium.night("later", nodes)
    assert not alder.session("lonely")["approved"]
    for node in others[:2]:
        node.ok("cancel", "lonely")
    assert soon(lambda: not others[2].session("lonely"), 30)


def test_a_restored_node_files_no_draft_that_it_corrected_in_a_cancelled_rerun(
    consortium: Consortium, nodes: list[Node]
) -> None:
    alder, *others = nodes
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
    consortium.file("third", others, consortium.book("1000.00"))
    consortium.night("other", nodes)  # Time for any book of the first node to arrive.
    consortium.finish("third", nodes)
    assert "alder,absent" in table(alder, "third", "contributors")


def test_an_interrupted_nights_receipt_outlasts_a_lost_disk(
    consortium: Consortium, nodes: list[Node]
) -> None:
    alder = nodes[0]
    before = alder.json("receipt", "open")["receipt"]
    alder.ok("status", "--wait")
    consortium.night("tuesday", nodes)
    alder.lose_disk()
    start([alder])
    assert alder.json("receipt", "open")["receipt"] == before


def test_a_later_roster_that_opens_an_interrupted_name_gets_no_saved_book(
    consortium: Consortium, nodes: list[Node]
) -> None:
    alder, *others = nodes
    consortium.rotate(others[0], nodes)
    assert "lonely" in alder.json("status")["interrupted"]
    consortium.open("lonely", others)
    consortium.file("lonely", others)
    assert soon(lambda: "lonely" not in alder.json("status")["interrupted"], PATIENCE)
    consortium.finish("lonely", others)
    assert "alder,absent" in table(alder, "lonely", "contributors")


def test_newcomers_cannot_use_an_interrupted_sessions_name(
    consortium: Consortium, package: Package
) -> None:
    alder, *founders = members = convert(consortium, package, "third-netting")
    for leaver, name in zip(founders, ["elm", "fir", "ginkgo"], strict=True):
        members = consortium.replace(leaver, name, members)
    approve = ["approve", "open", *consortium.clearing, "--yes"]
    assert "interrupted" in alder.answer(*approve).stderr

    for node in members[1:]:
        assert "interrupted by the upgrade" in node.answer(*approve).stderr


def test_a_bank_that_leaves_erases_its_book_of_an_interrupted_night(
    consortium: Consortium, nodes: list[Node]
) -> None:
    alder = nodes[0]

    def has_book() -> bool:
        # The recorded figures 12345, 0 and -50, as the archive encodes them.
        figures = r"\x03\xf2\xc0\x01\x00\x63"
        search = ["env", "LC_ALL=C", "grep", "-rqaP", figures, str(alder.folder / "data")]
        return subprocess.run(search).returncode != 1

    assert has_book()
    consortium.replace(alder, "elm", nodes)
    assert soon(lambda: not has_book(), PATIENCE)
