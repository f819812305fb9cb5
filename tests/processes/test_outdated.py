"""A node that the others have left behind on the old release."""

import time
from pathlib import Path

import pytest
from clock import Clock
from consortium import PATIENCE, Consortium, Node, soon, start
from releases import NEXT, Package, approve, is_outdated, release_of, stage, wait
from test_kept import ask, await_kept, keep, random_blocks
from test_staging_faults import back_up, restore

BULKY = """axis lane = 50000
input x: integer in 0 .. 1000
keep for 30 minutes
keep all[lane]: integer = sum(x, bank) + index(lane)
output total: integer = sum(x, bank)
"""


def switch_releases(package: Package, ready: list[Node]) -> None:
    package.install(NEXT)
    stage(ready)
    approve(ready, "--need", 3)
    wait(ready)


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
def test_it_erases_a_kept_night_at_its_expiry_and_no_other(
    consortium: Consortium,
    package: Package,
    monkeypatch: pytest.MonkeyPatch,
    tmp_path: Path,
    restarts: bool,
) -> None:
    clock = Clock(monkeypatch, tmp_path)
    *_, dogwood = nodes = consortium.found()
    job = ["--program", consortium.write("bulky.tw", BULKY)]
    consortium.night("short", nodes, job, consortium.write("x.csv", "x\n5\n"))
    keep(consortium, "long", nodes)
    consortium.finish("long", nodes)
    await_kept(nodes, ["short", "long"])
    expiry = time.time() + 30 * 60
    switch_releases(package, nodes[:3])
    assert is_outdated(dogwood)
    shares = dogwood.folder / "data/kept"
    before = len(random_blocks(shares))
    assert before > 20

    clock.move(expiry)
    if restarts:
        dogwood.kill()
        dogwood.start()
    assert soon(lambda: len(random_blocks(shares)) < before / 10, PATIENCE)
    erased = [line for line in dogwood.log.read_text().splitlines() if "has expired" in line]
    assert not any('"long"' in line for line in erased)
    stage([dogwood])
    wait([dogwood])
    await_kept(nodes, ["long"])
    assert ask(consortium, "query", "long", nodes)[0] == "acme/fx,1000.00"


@pytest.mark.parametrize("missed", ["upgrade", "rotation"])
def test_a_bank_that_can_only_be_dialled_hears_of_what_it_missed(
    consortium: Consortium, package: Package, missed: str
) -> None:
    *others, dogwood = consortium.found()
    dogwood.kill()
    nowhere = consortium.free_address()
    addresses = ", ".join(f'{it.folder.name} = "{nowhere}"' for it in others)
    dogwood.configure(addresses=f"{{{addresses}}}")
    if missed == "upgrade":
        switch_releases(package, others)
    else:
        consortium.rotate(others[0], others)
    consortium.night("missed", others)
    dogwood.start()
    if missed == "upgrade":
        assert is_outdated(dogwood)
        stage([dogwood])
        wait([dogwood])
    dogwood.ok("result", "missed", "--wait")


@pytest.mark.parametrize("rotates", [False, True], ids=["at-once", "a-roster-later"])
def test_a_restore_after_the_switch_brings_no_staging_back(
    consortium: Consortium, package: Package, rotates: bool
) -> None:
    *others, dogwood = consortium.found()
    package.install(NEXT)
    stage([dogwood])
    back_up(dogwood)
    start([dogwood])
    dogwood.ok("upgrade", "unstage")
    switch_releases(package, others)
    restore(dogwood)
    if rotates:
        consortium.rotate(others[0], others)
    dogwood.start()
    assert soon(lambda: not (dogwood.folder / "staged.json").exists(), PATIENCE)
    assert release_of(dogwood) < NEXT and "has unstaged" in dogwood.ok("upgrade", "status")
    stage([dogwood])
    wait([dogwood])


def test_an_outdated_node_serves_its_results_to_a_token_after_a_restart(
    consortium: Consortium, package: Package
) -> None:
    *others, dogwood = nodes = consortium.found()
    token = dogwood.token("read")
    consortium.night("monday", nodes)
    switch_releases(package, others)
    assert is_outdated(dogwood)
    dogwood.kill()
    dogwood.start()
    assert is_outdated(dogwood)
    dogwood.ok("--token-file", token, "result", "monday")


@pytest.mark.parametrize("revokes", ["before", "after"])
def test_a_backup_of_an_outdated_node_revives_no_token(
    consortium: Consortium, package: Package, revokes: str
) -> None:
    *others, dogwood = nodes = consortium.found()
    read = ["--token-file", dogwood.token("read"), "result", "monday"]
    consortium.night("monday", nodes)
    back_up(dogwood)
    start([dogwood])
    dogwood.ok(*read)
    if revokes == "before":
        dogwood.ok("token", "revoke", "weak")
    switch_releases(package, others)
    if revokes == "after":
        stage([dogwood])
        wait([dogwood])
        dogwood.ok("token", "revoke", "weak")
    restore(dogwood)
    dogwood.start()
    assert is_outdated(dogwood)
    assert dogwood.run(*read).returncode == {"before": 4, "after": 7}[revokes]
    if revokes == "before":
        dogwood.ok("--token-file", dogwood.folder / "token", "result", "monday")


def test_without_a_quorums_word_it_tells_a_token_which_release_it_needs(
    consortium: Consortium, package: Package
) -> None:
    *others, dogwood = nodes = consortium.found()
    token = ["--token-file", dogwood.token("read", "file")]
    consortium.night("monday", nodes)
    switch_releases(package, others)
    others[0].kill()
    dogwood.kill()
    dogwood.start()
    assert is_outdated(dogwood)
    refused = dogwood.run(*token, "result", "monday")
    assert refused.returncode == 7 and f"upgrade stage {NEXT}" in refused.stderr
    job = ["night", "night", consortium.book("300.00"), "--out", consortium.root / "out"]
    for session in [[], ["--session", "tuesday"]]:
        assert dogwood.run(*token, *job, *session, "--timeout", 2).returncode in (3, 5)
    stage([dogwood])
    wait([dogwood])
    dogwood.ok(*token, "result", "monday")
