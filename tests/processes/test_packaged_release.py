"""The last release as this build's package has it: its last bug-fix build."""

import time

import pytest
from clock import Clock
from consortium import LAYOUT, PATIENCE, Consortium, Node, order, soon, start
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
    nodes = found_on_the_last_release(consortium, package, LAST_RELEASE)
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


def test_a_layout_without_an_order_of_dates_is_named_and_mended_before_the_switch(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = found_on_the_last_release(consortium, package, PACKAGED)
    layout = consortium.write("layout.txt", f"{LAYOUT.read_text()}date = as_of\n")
    standing = [*order("night", time.time() + 16 * 3600, layout=layout), *consortium.clearing]
    alder.ok(*standing)
    staged = alder.answer("upgrade", "stage", OWN)
    assert staged.returncode == 0 and "date-order" in staged.stderr
    layout.write_text(f"{layout.read_text()}date-order = dmy\n")
    alder.ok(*standing, "--revision", 2)
    staged = alder.answer("upgrade", "stage", OWN)
    assert staged.returncode == 0 and "date-order" not in staged.stderr
    book = consortium.write("book.csv", "cell,amount,as_of\nacme/fx,300.00,01/02/2030\n")
    check = ["check", book, "--layout", layout, *consortium.clearing, "--expect-date"]

    def answers() -> list[int]:
        return [alder.answer(*check, day).returncode for day in ["2030-02-01", "2030-01-02"]]

    assert answers() == [0, INVALID]
    switch_to_this_release(nodes)
    assert answers() == [0, INVALID]
    alder.ok(*standing, "--revision", 2)


def test_a_new_filer_can_repeat_its_book_before_the_switch_and_after(
    consortium: Consortium, package: Package
) -> None:
    nodes = found_on_the_last_release(consortium, package)
    package.link.unlink()
    package.link.symlink_to(package.root / f"lib/{OWN}/tidewater")
    (fund,), register, file = consortium.admit_filers(1, nodes[0])
    assert (release_of(fund), release_of(nodes[0])) == (OWN, OWN - 1)

    def run(night: str) -> None:
        consortium.open(night, nodes, [*consortium.clearing, *register])
        for _ in range(2):
            assert "is accepted" in fund.ok(*file, "--session", night)
        consortium.file(night, nodes)
        consortium.finish(night, nodes)

    run("night-1")
    switch_to_this_release(nodes)
    assert "counted" in fund.ok(*file, "--session", "night-1")
    run("night-2")
