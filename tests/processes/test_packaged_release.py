"""The last release as this build's package has it: its last bug-fix build."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clock import Clock
from consortium import CATALOGUE, PATIENCE, Consortium, Node, soon, start
from releases import (
    LAST_OUTSIDER,
    OWN,
    PACKAGED,
    Package,
    built,
    is_outdated,
    release_of,
    stage,
    switch_to,
)
from test_kept import await_kept, random_blocks
from test_outdated import BULKY
from test_staging_faults import back_up, restore
from test_staging_readiness import found_on_the_last_release


def test_a_node_that_stays_on_the_last_release_erases_an_expired_night(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    *others, dogwood = nodes = found_on_the_last_release(consortium, package, PACKAGED)
    job = ["--program", consortium.write("bulky.tw", BULKY)]
    consortium.night("monday", nodes, job, consortium.write("x.csv", "x\n5\n"))
    await_kept(nodes, ["monday"])
    switch_to(OWN, others)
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
    switch_to(OWN, others)
    restore(dogwood)
    dogwood.start()
    assert soon(lambda: not (dogwood.folder / "staged.json").exists(), PATIENCE)
    assert (release_of(dogwood) == OWN) == stood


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
    switch_to(OWN, nodes)
    assert "counted" in fund.ok(*file, "--session", "night-1")
    run("night-2")
    assert release_of(fund) == OWN

    # A folder of the last release goes on with that release's daily job.
    daily = Node(shutil.copytree(fund.folder, consortium.root / "daily"), fund.binary)
    (daily.folder / "release").write_text(f"{OWN - 1}\n")
    consortium.open("night-3", nodes, [*consortium.clearing, *register])
    job = ["filer", "night", *file[2:], "--session", "night-3", "--out", consortium.root / "out"]
    with ThreadPoolExecutor() as pool:
        done = pool.submit(daily.ok, *job)
        receipt = daily.folder / "nights/night-3/receipt.json"
        assert soon(lambda: done.done() or receipt.exists(), PATIENCE)
        consortium.file("night-3", nodes)
        consortium.finish("night-3", nodes)
        assert "counted" in done.result()


@pytest.mark.parametrize("floor", ["100", "none"])
def test_a_filer_of_the_last_release_files_for_a_night_with_screens(
    consortium: Consortium, floor: str
) -> None:
    """It compiles the job itself, and sends nothing unless it comes to the members' plan."""
    nodes = consortium.found()
    consortium.binary = str(built(LAST_OUTSIDER))
    (fund,), register, file = consortium.admit_filers(1, nodes[0])
    fund.ok("filer", "allow", "--concentrated-above", floor)
    rows = "".join(f"c{at},g{at},1000.00\n" for at in range(33_000))
    job = ["--catalogue", consortium.write("long.csv", CATALOGUE + rows), *consortium.currency]
    job += [*register, "--concentrated-above", floor, "--cold"]
    assert "only where flags are 1" in nodes[0].ok("approve", "night-1", *job, "--preview")
    consortium.open("night-1", nodes, job)
    assert "is accepted" in fund.ok(*file, "--session", "night-1")
