"""A folder that the last release has claimed, and that never served, joins after the switch."""

import shutil

import pytest
from consortium import PATIENCE, Consortium, Node, soon, start, switch
from releases import OWN, PACKAGED, Package, is_outdated, logs, release_of, stage, switch_to, wait
from steps import propose
from test_recovery import rotate_and_erase
from test_staging_readiness import found_on_the_last_release


def install_this_release(package: Package) -> None:
    package.link.unlink()
    package.link.symlink_to(package.root / f"lib/{OWN}/tidewater")


def exits(node: Node) -> bool:
    return soon(lambda: node.process and node.process.poll() is not None, PATIENCE)


def test_a_newcomer_whose_plan_was_dropped(consortium: Consortium, package: Package) -> None:
    nodes = found_on_the_last_release(consortium, package)
    _, (elm,) = propose(consortium, nodes[0], [], ["elm"])
    assert soon(lambda: (elm.folder / "history.json").exists(), PATIENCE)
    elm.kill()
    (elm.folder / "roster.json").unlink()
    switch_to(OWN, nodes)
    install_this_release(package)
    roster = consortium.propose(nodes[0], "--add", elm.card)
    elm.ok("join", *roster)
    elm.start()
    switch(roster, nodes, members := [*nodes, elm])
    consortium.night("monday", members)


@pytest.mark.parametrize("case", ["switched", "not-switched", "started-before-the-package"])
def test_a_newcomer_whose_node_waits_for_its_roster(
    consortium: Consortium, package: Package, case: str
) -> None:
    nodes = found_on_the_last_release(consortium, package, PACKAGED)
    elm = consortium.add("elm")
    if case != "not-switched":
        switch_to(OWN, nodes)
    if case != "started-before-the-package":
        install_this_release(package)
    elm.start()
    logs(elm, "waits for `tidewater join`")
    install_this_release(package)
    roster = consortium.propose(nodes[0], "--add", elm.card)
    elm.ok("join", *roster)
    if case == "started-before-the-package":
        assert soon(lambda: (elm.folder / "history.json").exists(), PATIENCE)
        elm.kill()
        elm.start()
    switch(roster, nodes, members := [*nodes, elm])
    consortium.night("monday", members)
    assert release_of(elm) == release_of(nodes[0])


def test_a_member_that_is_restored_with_its_old_release_file(
    consortium: Consortium, package: Package
) -> None:
    alder, birch, *_ = nodes = found_on_the_last_release(consortium, package, PACKAGED)
    consortium.night("monday", nodes)
    switch_to(OWN, nodes)
    install_this_release(package)
    alder.lose_disk()
    (alder.folder / "release").write_text(f"{OWN - 1}\n")
    for name in ["roster.json", "history.json"]:
        shutil.copy(birch.folder / name, alder.folder)
    alder.start()
    assert exits(alder) and f"write {OWN} to the file" in alder.log.read_text()
    (alder.folder / "release").write_text(f"{OWN}\n")
    start([alder])
    alder.ok("result", "monday", "--wait")


def test_a_whole_folder_from_before_two_rotations_follows_the_switch(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = found_on_the_last_release(consortium, package, PACKAGED)
    consortium.night("monday", nodes)
    alder.kill()
    backup = consortium.root / "backup"
    shutil.copytree(alder.folder, backup, ignore=shutil.ignore_patterns("*sock*"))
    start([alder])
    for _ in range(2):
        rotate_and_erase(consortium, alder, nodes)
    switch_to(OWN, nodes)
    consortium.night("tuesday", nodes)

    alder.kill()
    shutil.copytree(alder.folder / "keys", backup / "keys", dirs_exist_ok=True)
    shutil.rmtree(alder.folder)
    backup.rename(alder.folder)
    alder.start()
    assert is_outdated(alder)
    stage([alder], OWN)
    wait([alder], OWN)
    alder.ok("result", "tuesday", "--wait")


def test_one_whose_roster_is_the_last_releases_stays_with_that(
    consortium: Consortium, package: Package
) -> None:
    nodes = found_on_the_last_release(consortium, package)
    roster, (elm,) = propose(consortium, nodes[0], [], ["elm"])
    assert soon(lambda: (elm.folder / "history.json").exists(), PATIENCE)
    elm.kill()
    (elm.folder / "release").write_text(f"{OWN}\n")
    elm.start()
    assert exits(elm) and "no member shows" in elm.log.read_text()
    (elm.folder / "release").write_text(f"{OWN - 1}\n")
    elm.start()
    switch(roster, nodes, [*nodes, elm])
    assert release_of(elm) == OWN - 1
