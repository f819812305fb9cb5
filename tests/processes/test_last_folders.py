"""The folders that the last release's first binary recorded open whole after the switch.

`tests/golden/folders/record.py` tells each one's story.
"""

import json
from collections.abc import Sequence
from pathlib import Path

import pytest
from clock import Clock
from codes import REFUSED, UNAVAILABLE
from consortium import PATIENCE, Consortium, Node, each, soon, start
from releases import OWN, PACKAGED, Package, release_of, switch_to, wait
from test_control import ask
from test_kept import table
from test_last_release import NETS, Recorded
from test_old_folders import assert_reads_the_same

pytestmark = pytest.mark.usefixtures("own_network")


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Clock:
    return Clock(monkeypatch, tmp_path)


def reopen(package: Package, nodes: Sequence[Node]) -> None:
    """Starts the nodes and switches. They give all that they gave when they were recorded."""
    package.add_earlier(OWN - 1)
    each(lambda node: node.configure(compute_threads="2"), nodes)
    start(nodes)
    switch_to(OWN, nodes)
    each(assert_reads_the_same, nodes)
    each(lambda node: node.ok("audit", "verify"), nodes)
    assert {release_of(node) for node in nodes} == {OWN}


def unpack_at_its_time(consortium: Consortium, clock: Clock, case: str) -> list[Node]:
    nodes = consortium.unpack(case)
    (recorded,) = json.loads((consortium.root / "nights.json").read_text()).values()
    clock.move(recorded + 600)
    return nodes


def recover(node: Node) -> None:
    """The node loses its disk, and gets its records back from the others' recorded ones."""
    node.lose_disk()
    start([node])
    node.ok("recover", "--key", node.folder / "keys/recovery.secret")


def test_nights_that_were_open_or_sealed_end_with_every_receipt_counted(
    consortium: Consortium, package: Package, clock: Clock
) -> None:
    old = Recorded(consortium, package, clock, "seventh-midnight", PACKAGED)
    nodes, second = old.nodes, old.nights[1]
    old.close(second, nodes, NETS)
    each(lambda node: node.ok("result", "sealed", "--wait"), nodes)
    switch_to(OWN, nodes)
    power = pow(1 + 2 + 3 + 4, 2**600, 2**61 - 1)
    for node in nodes:
        assert table(node, "sealed", "power") == [str(power)]
        assert f"{node.folder.name},counted" in table(node, second, "contributors")
        old.seen_by(node)
    assert old.ask(second, nodes) == NETS


def test_a_register_and_long_orders_come_back_from_chunks_and_deposits(
    consortium: Consortium, package: Package, clock: Clock
) -> None:
    alder, *others = nodes = unpack_at_its_time(consortium, clock, "seventh-register")
    assert b"~chunk/" in (alder.folder / f"data/archive/release-{OWN - 1}/index").read_bytes()
    with pytest.MonkeyPatch.context() as patch:
        # The test run has nights of these orders' 33,000 cells, and may take ten minutes.
        patch.setattr("consortium.PATIENCE", 600)
        reopen(package, nodes)

    def owned() -> list[object]:
        orders = [alder.json("schedule", "show", prefix) for prefix in ["long", "lone"]]
        report = alder.ok("report", "register", "--show", "current")
        return [report, *(order["next"]["proposal"] for order in orders)]

    before = owned()
    assert "firm-00000" in str(before[0])
    groups = table(others[0], "register", "groups")
    assert len(groups) == 33_000 and groups[0] == "firm-00000,1,0,1200.00,360000.0000"
    recover(alder)
    assert owned() == before


def test_a_policy_its_persons_and_a_secret_axis_hold(
    consortium: Consortium, package: Package, clock: Clock
) -> None:
    alder, *others = unpack_at_its_time(consortium, clock, "seventh-control")
    root = consortium.root
    anna, ben = (["--token-file", root / f"{person}.token"] for person in ["anna", "ben"])
    package.add_earlier(OWN - 1)
    start([alder, *others])
    alder.ok(*anna, "confirm", ask(alder, "upgrade", "stage", OWN), "--yes")
    switch_to(OWN, others)
    wait([alder], OWN)
    each(assert_reads_the_same, [alder, *others])
    assert alder.ok(
        "result", "flags", "--book", root / "alder.csv", "--table", "mules"
    ).split() == [
        "bank,account,hit",
        "alder,GB29NWBK60161331926819,1",
        "alder,DE89370400440532013000,0",
    ]

    confirm = ["confirm", (root / "waiting.txt").read_text(), "--yes"]
    assert soon(lambda: alder.session("confirmed"), PATIENCE)
    assert not alder.session("waiting")
    assert alder.answer(*anna, *confirm).returncode == REFUSED
    alder.ok(*ben, *confirm)
    assert soon(lambda: alder.session("waiting"), PATIENCE)
    assert (
        alder.run(*anna, "approve", "new", *consortium.clearing, "--yes").returncode == UNAVAILABLE
    )

    # The chain goes on from the rotated file, whose lines an earlier key has signed.
    assert alder.json("audit", "verify")["unsigned_lines"] == 0
    (alder.folder / "audit.log.1").unlink()
    assert "are missing" in alder.run("audit", "verify").stderr


@pytest.mark.long
def test_filers_of_encrypted_books_keep_their_receipts_and_get_their_proofs(
    consortium: Consortium, package: Package
) -> None:
    nodes, root = consortium.unpack("seventh-encrypted"), consortium.root
    nodes += [consortium.adopt(f"bank-{number}") for number in range(5, 17)]
    fund, trust = (Node(root / name, "tidewater-outsider") for name in ["fund", "trust"])
    book, via = root / "book.csv", [f"--via=http://127.0.0.1:{port}" for port in (19426, 19427)]
    for filer in (fund, trust):
        filer.ok("filer", "verify", "night-1", "--book", book)
    reopen(package, nodes)
    assert table(nodes[-1], "night-1", "cells")[0] == f"acme/fx,1,{18 * 77}.00,{18 * 77**2}.0000"
    assert not (proof := trust.folder / "nights/night-1/proof.json").exists()
    assert "counted in night-1" in trust.ok("filer", "submit", book, "--session", "night-1", *via)
    assert proof.exists()
    trust.ok("filer", "verify", "night-1", "--book", book)
