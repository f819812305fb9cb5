"""Kills and restores at each step of a staged upgrade, and what a test run must not touch."""

import itertools
import json
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from consortium import PATIENCE, RECORDED, Consortium, Node, each, order, soon, start, switch
from releases import (
    NEXT,
    OWN,
    PACKAGED,
    SEVEN,
    Package,
    approve,
    copy_folder,
    is_outdated,
    logs,
    release_of,
    shim,
    stage,
    wait,
)

FROZEN = json.loads((RECORDED.parent / "frozen" / "commands.json").read_text())


def back_up(node: Node) -> None:
    node.kill()
    copy_folder(node.folder, node.folder.with_suffix(".whole"))


def restore(node: Node) -> None:
    node.kill()
    copy_folder(node.folder.with_suffix(".whole"), node.folder)


def serve_one_epoch(consortium: Consortium, nodes: list[Node]) -> None:
    wait(nodes)
    consortium.night("after", nodes)
    assert len({node.json("status")["roster"] for node in nodes}) == 1
    each(lambda node: node.ok("result", "before", "--wait"), nodes)


@pytest.mark.parametrize("restores", [False, True], ids=["kills", "restores"])
@pytest.mark.long
def test_a_node_that_fails_at_each_step_ends_in_the_same_epoch(
    consortium: Consortium, package: Package, restores: bool
) -> None:
    nodes = consortium.found(SEVEN)
    package.install(NEXT)
    stage(nodes)
    # At most t may lose their disks at once.
    restored = [nodes[0], nodes[4]] if restores else []
    for node in restored:
        back_up(node)
        start([node])
    consortium.night("before", nodes)
    steps = [
        "the test run begins",
        'approved session="sample"',
        "the test run is over",
        "a quorum has switched",
        f"Upgraded({NEXT})",
        "converting the archive",
        "the test run is over",
    ]

    def strike(node: Node) -> None:
        logs(node, steps[nodes.index(node)])
        restore(node) if node in restored else node.kill()
        node.start()

    approve(nodes, "--need", 5)
    each(strike, nodes)
    serve_one_epoch(consortium, nodes)


def kills_at_syncs(
    node: Node, release: int, old_store: str, first: int, scratch: Path
) -> Iterator[None]:
    """Has a backup follow a switch again and again, under a later kill each time.

    It takes every third sync, since peers answer a repeated request ever more slowly.
    """
    library = shim(scratch)
    reached: set[tuple[int, bool, bool]] = set()
    for sync in itertools.count(first, 3):
        restore(node)
        epochs = len(json.loads((node.folder / "history.json").read_text()))
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            # The old log and engine are only opened and closed, as at any restart.
            patch.setenv("UNCOUNTED", old_store)
            patch.setenv("KILL_AT", str(sync))
            patch.setenv("SYNCS", str(scratch / f"syncs-{sync}"))
            node.start()
        assert node.process and node.process.wait(PATIENCE) == -signal.SIGKILL
        is_converted = f"release {release}" in (node.folder / "data/archive/owner").read_text()
        is_settled = len(json.loads((node.folder / "history.json").read_text())) == epochs + 1
        reached.add((release_of(node), is_converted, is_settled))
        node.start()
        wait([node], release)
        yield
        if is_settled:
            break
    assert reached == {
        (release - 1, False, False),
        (release, False, False),
        (release, True, False),
        (release, True, True),
    }


@pytest.mark.parametrize("first", [1, 2, 3])
@pytest.mark.long
def test_a_kill_before_or_after_each_write_of_the_switch_loses_nothing(
    consortium: Consortium, package: Package, tmp_path: Path, first: int
) -> None:
    *others, dogwood = nodes = consortium.found()
    package.install(NEXT)
    consortium.night("before", nodes)
    stage(nodes)
    back_up(dogwood)
    start([dogwood])
    old_store = dogwood.json("status")["roster"]
    approve(others)
    wait(nodes)
    for _ in kills_at_syncs(dogwood, NEXT, old_store, first, tmp_path):
        dogwood.ok("receipt", "before")
    serve_one_epoch(consortium, nodes)


def test_each_kind_of_old_disk_follows_again_in_turn(
    consortium: Consortium, package: Package
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    package.install(NEXT)
    consortium.night("before", nodes)
    back_up(alder)
    birch.back_up()
    start([alder, birch])
    stage(nodes)
    back_up(dogwood)
    start([dogwood])
    approve(nodes)
    wait(nodes)

    # A whole folder from before its staging.
    restore(alder)
    alder.start()
    assert is_outdated(alder)
    stuck = alder.run("approve", "stale", *consortium.clearing, "--yes", "--timeout", 1)
    assert stuck.returncode != 0 and f"needs release {NEXT}" in stuck.stderr
    stage([alder])
    wait([alder])
    # An old `data/`, none at all, and a whole folder that has its staging.
    for node, lose in [(birch, Node.lose_disk), (cedar, Node.lose_disk), (dogwood, restore)]:
        lose(node)
        node.start()
        wait([node])
        node.ok("result", "before", "--wait")
    serve_one_epoch(consortium, nodes)


def test_a_revocation_at_each_step_of_the_switch_lasts_through_a_restore(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = consortium.found()
    package.install(NEXT)
    stage(nodes)
    steps = [
        "upgrade approved",
        "the test run begins",
        "the test run is over",
        "a quorum has switched",
        f"Upgraded({NEXT})",
    ]
    tokens = [consortium.root / f"token-{number}" for number in range(len(steps))]
    for token in tokens:
        alder.ok("token", "new", token.name, "--allow=read", "--out", token)
    back_up(alder)
    start([alder])

    def revoke(step: str, token: Path) -> int:
        logs(alder, step)
        return alder.run("token", "revoke", token.name).returncode

    approve(nodes)
    with ThreadPoolExecutor(len(steps)) as pool:
        assert list(pool.map(revoke, steps, tokens)) == [0] * len(steps)
    wait(nodes)
    restore(alder)
    alder.start()
    wait([alder])
    assert [alder.answer("--token-file", it, "results").returncode for it in tokens] == [4] * len(
        steps
    )
    alder.ok("--token-file", alder.folder / "token", "results")


def test_the_child_ends_with_its_parent(consortium: Consortium, package: Package) -> None:
    def is_running(process: int) -> bool:
        try:
            return "zombie" not in Path(f"/proc/{process}/status").read_text()
        except OSError:
            return False

    alder, birch, cedar, _ = nodes = consortium.found()
    # Alder's never reads its input. The others' is a grandchild, which has the port and no quorum.
    package.wrap(NEXT, test_run='case "$4" in *alder|*dogwood) exec sleep 900;; esac; $real "$@"')
    stage(nodes)
    approve(nodes)
    for node in [birch, cedar]:
        assert soon((node.folder / "data/test-run/admin.sock").exists, PATIENCE)
    assert soon(lambda: package.calls_for(alder, "test-run"), PATIENCE)
    assert alder.json("status")["readiness"] == "upgrading"

    assert cedar.process
    cedar.process.terminate()
    assert cedar.process.wait(PATIENCE) == 0
    each(Node.kill, nodes)
    children = [child for node in nodes for child in package.calls_for(node, "test-run")]
    assert soon(lambda: not any(map(is_running, children)), PATIENCE)
    start(nodes)
    assert "was stopped during the test run" in alder.run("upgrade", "wait", NEXT).stderr
    assert not (birch.folder / "data/test-run").exists()


def test_nothing_of_a_test_run_counts_in_either_epoch(
    consortium: Consortium, package: Package
) -> None:
    def arguments(node: Node, command: str) -> list[str]:
        places = {"FOLDER": str(node.folder), "SCRATCH": f"{node.folder}-scratch"}
        return ["tidewater", *(places.get(it, it) for it in FROZEN[command]["arguments"])]

    def files(node: Node) -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in node.folder.rglob("*") if path.is_file()}

    def test_run(node: Node) -> list[object]:
        pipe = subprocess.PIPE
        with subprocess.Popen(
            arguments(node, "test-run"), stdin=pipe, stdout=pipe, text=True
        ) as child:
            assert child.stdin and child.stdout
            print(json.dumps(FROZEN["test-run"]["input"]), file=child.stdin, flush=True)
            assert child.wait(PATIENCE) == 0
            return [json.loads(line) for line in child.stdout]

    *others, dogwood = nodes = consortium.found()
    consortium.night("before", nodes)
    each(lambda node: node.ok(*order("night", time.time() + 6 * 3600), *consortium.clearing), nodes)
    each(Node.kill, nodes)
    before = files(dogwood)
    # The bank's own binary, which has no lab in it, as the golden contract has it.
    assert each(test_run, nodes) == [FROZEN["test-run"]["output"]] * 4
    probed = subprocess.run(arguments(dogwood, "probe"), input=b"no state", capture_output=True)
    assert probed.returncode == FROZEN["probe"]["failure"]
    assert json.loads(dogwood.ok("upgrade", "probe")).keys() >= FROZEN["probe"]["output"].keys()
    assert files(dogwood) == before

    # This node offers the whole log of the test run, with the bank's key and at its address.
    ghost = consortium.adopt("dogwood-scratch")
    assert not list((ghost.folder / "keys").glob("*.key"))
    shutil.copytree(dogwood.folder / "keys", ghost.folder / "keys", dirs_exist_ok=True)
    ghost.start()
    ghost.ok("result", "night", "--out", consortium.root / "sample")
    certificate = json.loads((consortium.root / "sample/certificate.json").read_text())

    def is_refused(member: Node) -> bool:
        soon(lambda: "another roster" in str(member.json("status")["peers"][3]), PATIENCE)
        status = member.json("status")
        relabelled = consortium.write(
            "forged.json", json.dumps({**certificate, "roster": status["roster"]})
        )
        verified = member.run("verify", relabelled)
        assert verified.returncode == 6 and "signature" in verified.stderr, verified
        return "another roster" in status["peers"][3]["last_error"] and status["results"] == 1

    start(others)
    assert is_refused(others[0])
    package.install(NEXT)
    stage(others)
    approve(others, "--need", 3)
    wait(others)
    assert is_refused(others[0])


def test_the_converted_archive_is_erased_while_a_result_is_awaited(
    consortium: Consortium, package: Package
) -> None:
    alder, birch, cedar, dogwood = consortium.found()
    package.install(NEXT)
    dogwood.kill()
    consortium.night("missed", quorum := [alder, birch, cedar])
    stage(quorum)
    approve(quorum, "--need", 3)
    wait(quorum)
    for node in [birch, cedar]:
        node.kill()
        node.configure(keep_results='"1s"')
        start([node])
        assert soon(lambda node=node: node.run("result", "missed").returncode == 4, PATIENCE)
    alder.kill()
    dogwood.start()
    assert is_outdated(dogwood)
    stage([dogwood])
    wait([dogwood])
    converted = dogwood.folder / f"data/archive/release-{OWN}"
    assert soon(lambda: not converted.exists(), PATIENCE)
    assert dogwood.json("status")["readiness"] == "active"


@pytest.mark.parametrize("release", [OWN, NEXT], ids=["to-this-release", "to-the-next"])
def test_a_leaver_that_missed_two_rosters_and_an_upgrade_gets_its_results(
    consortium: Consortium, package: Package, release: int
) -> None:
    if release == OWN:
        package.go_back_to(PACKAGED)
    *stayers, leaver = nodes = consortium.found(SEVEN[:5])
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    old_store = leaver.folder / "data" / leaver.json("status")["roster"]
    leaver.kill()
    consortium.finish("monday", stayers)
    consortium.rotate(stayers[0], stayers)
    switch(consortium.propose(stayers[0], "--remove", "elm"), stayers, stayers)
    without = stayers[0].json("status")["roster"]
    package.install(release)
    stage(stayers, release)
    approve(stayers, release=release)
    wait(stayers, release)
    assert old_store.exists()

    leaver.start()
    assert soon(lambda: f"needs release {release}" in leaver.ok("status"), PATIENCE)
    stage([leaver], release)
    for trouble in [leaver.kill, leaver.lose_disk, leaver.kill]:
        assert soon(lambda: leaver.run("result", "monday").returncode == 0, PATIENCE)
        assert leaver.json("status")["handover"]["successor"] == without
        assert len(json.loads((leaver.folder / "history.json").read_text())) == 4
        assert not old_store.exists(), "its book and its shares are still there"
        trouble()
        leaver.start()
