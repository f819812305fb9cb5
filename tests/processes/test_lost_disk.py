"""What a bank lacks after it has lost `data/`."""

import time

import pytest
from consortium import Consortium, Node, order, soon, start
from expected import expect
from test_recovery import recover, wipe

import tidewater


def has_receipt(node: Node, night: str) -> bool:
    return node.answer("receipt", night).returncode == 0


def test_receipts_outlast_lost_disks_in_turn(consortium: Consortium) -> None:
    nodes = consortium.found()
    nights = ["monday", "tuesday"]
    for night in nights:
        consortium.night(night, nodes)

    for node in nodes:
        before = [node.json("receipt", night)["receipt"]["statement"] for night in nights]
        node.lose_disk()
        start([node])
        assert soon(lambda it=node: all(has_receipt(it, night) for night in nights), 60)
        assert [node.json("receipt", night)["receipt"]["statement"] for night in nights] == before
        node.ok("receipt", "monday", "--out", consortium.root / "receipt.json")
        node.ok("verify", consortium.root / "receipt.json")


def test_a_receipt_outlasts_a_change_of_roster_and_a_lost_disk(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.rotate(birch, nodes)
    assert has_receipt(alder, "monday")

    alder.lose_disk()
    start([alder])
    alder.ok("result", "monday", "--wait")
    expect(soon(lambda: has_receipt(alder, "monday"), 10), "the receipt is lost")


def test_an_order_that_the_disk_lacks_is_not_denied(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.ok(*order("night", time.time() + 7200), *consortium.clearing)
    wipe(alder)
    client = tidewater.Client.from_folder(alder.folder)
    for ask in [lambda: client.schedule("night"), client.schedule, client.schedules]:
        with pytest.raises(tidewater.NotYetError, match="lacks the order for night"):
            ask()
    assert client.schedule("other") is None
    recover(alder)
    assert len(client.schedules()) == 1
