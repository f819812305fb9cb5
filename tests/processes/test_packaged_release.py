"""The last release as this build's package has it: its last bug-fix build."""

import time

import pytest
from clock import Clock
from consortium import PATIENCE, Consortium, Node, soon, start
from releases import (
    LAST_RELEASE,
    OWN,
    PACKAGED,
    Package,
    approve,
    is_outdated,
    release_of,
    stage,
    wait,
)
from test_kept import await_kept, random_blocks
from test_outdated import BULKY
from test_staging_faults import back_up, restore
from test_staging_readiness import found_on_the_last_release

import tidewater

INVALID = 2


def switch_to_this_release(ready: list[Node]) -> None:
    stage(ready, OWN)
    approve(ready, "--need", 3, release=OWN)
    wait(ready, OWN)


def test_it_shares_nights_with_the_first_build_and_a_bank_can_go_back(
    consortium: Consortium, package: Package
) -> None:
    nodes = found_on_the_last_release(consortium, package)
    for name, binary in [("mixed", PACKAGED), ("back", LAST_RELEASE)]:
        consortium.open(name, nodes)
        consortium.file(name, nodes)
        for node in nodes[:2]:
            node.kill()
            node.binary = binary
            start([node])
        consortium.finish(name, nodes)
    nodes[0].ok("report", "mixed")


def test_a_node_that_stays_on_the_last_release_erases_an_expired_night(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    *others, dogwood = nodes = found_on_the_last_release(consortium, package, PACKAGED)
    job = ["--program", consortium.write("bulky.tw", BULKY)]
    consortium.night("monday", nodes, job, consortium.write("x.csv", "x\n5\n"))
    await_kept(nodes, ["monday"])
    switch_to_this_release(others)
    assert is_outdated(dogwood)
    dogwood.kill()
    before = len(random_blocks(shares := dogwood.folder / "data" / "kept"))
    assert before > 20
    clock.move(time.time() + 3600)
    dogwood.start()
    assert soon(lambda: len(random_blocks(shares)) < before / 10, PATIENCE)


@pytest.mark.parametrize("stood", [False, True], ids=["unstaged", "staged"])
def test_a_backup_follows_only_if_this_release_shows_that_its_staging_stood(
    consortium: Consortium, package: Package, stood: bool
) -> None:
    *others, dogwood = found_on_the_last_release(consortium, package, PACKAGED)
    stage([dogwood], OWN)
    back_up(dogwood)
    start([dogwood])
    if not stood:
        dogwood.ok("upgrade", "unstage")
    switch_to_this_release(others)
    restore(dogwood)
    dogwood.start()
    assert soon(lambda: not (dogwood.folder / "staged.json").exists(), PATIENCE)
    assert (release_of(dogwood) == OWN) == stood


def test_control_totals_count_before_the_switch_wherever_this_release_takes_them(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *_ = nodes = found_on_the_last_release(consortium, package, PACKAGED)
    consortium.open("monday", nodes)
    alder.binary = str(package.root / f"lib/{OWN}/tidewater")
    book, client = consortium.book("15.00"), tidewater.Client.from_folder(alder.folder)
    client.new_layout(book, out=consortium.root / "layout.txt", currency="USD", gross=(10, 999))
    for name in ["net", "gross"]:
        for total, status in [("15.00", 0), ("16.00", INVALID)]:
            monkeypatch.setenv(f"TIDEWATER_EXPECT_{name.upper()}", total)
            assert alder.answer("submit", "monday", book).returncode == status
        monkeypatch.delenv(f"TIDEWATER_EXPECT_{name.upper()}")
        header = {"Tidewater-Options": f"expect_{name}=16.00"}
        with pytest.raises(tidewater.InvalidError, match=name):
            client._line.ask("POST", "/v1/sessions/monday/check", book.read_bytes(), header)
    assert release_of(alder) == OWN - 1
