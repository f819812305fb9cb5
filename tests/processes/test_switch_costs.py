"""An upgrade costs no node, no quorum and no night."""

import os
import re
import shutil
import time

import pytest
from codes import UNSOUND
from consortium import LAYOUT, PATIENCE, Consortium, Node, order, soon
from releases import NEXT, OWN, Package, approve, is_outdated, logs, stage, switch_to, wait
from steps import HOUR
from test_small_disks import disk_for
from test_staging_readiness import found_on_the_last_release

MIB = 1 << 20


def leave_free(node: Node, size: int) -> None:
    (ballast := node.folder / "data" / "ballast").unlink(missing_ok=True)
    with ballast.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(ballast).free - size)


def test_the_least_disk_that_staging_takes_holds_both_copies(
    consortium: Consortium, package: Package
) -> None:
    """The switch reads the old archive through a copy of its index, while it writes the new one."""
    alder, *_ = nodes = found_on_the_last_release(consortium, package)
    rows = "".join(f"c{cell},g{cell},1\n" for cell in range(4000))
    job = ["--catalogue", consortium.write("wide.csv", f"cell,group,limit\n{rows}")]
    for night in range(6):
        consortium.night(f"n{night}", nodes, job, consortium.write("b.csv", "cell,amount\nc1,2\n"))
    with disk_for(500, consortium.clearing, alder):
        leave_free(alder, 10 * MIB)
        archive = alder.folder / f"data/archive/release-{OWN - 1}"
        taken = sum(file.stat().st_blocks * 512 for file in archive.iterdir())
        index = (archive / "index").stat().st_size
        refusal = alder.answer("upgrade", "stage", OWN).stderr
        asked = int(re.findall(r"needs (\d+) MiB", refusal)[0]) * MIB
        assert index > MIB and asked >= taken + index + 16 * MIB, refusal
        leave_free(alder, asked + 4 * MIB)
        stage(nodes, OWN)
        approve(nodes, release=OWN)
        wait(nodes, OWN)
        alder.ok("result", "n0")


@pytest.mark.long
def test_the_others_leave_a_test_run_that_has_lost_its_quorum(
    consortium: Consortium, package: Package
) -> None:
    """Two nodes restart into the old release, and need one of the other two to serve."""
    alder, birch, *others = nodes = consortium.found()
    struck = f'"$4" = {alder.folder} -o "$4" = {birch.folder}'
    package.wrap(NEXT, test_run=f'[ {struck} ] && sleep 900; exec $real "$@"')
    stage(nodes)
    approve(nodes, "--test-only")
    for node in nodes:
        logs(node, "the test run begins")
    for node in [alder, birch]:
        node.kill()
        node.start()
    assert soon(
        lambda: all("the test run is over" in it.log.read_text() for it in others), PATIENCE
    )
    consortium.night("monday", nodes)
    findings = alder.json("upgrade", "status")["approval"]["findings"]
    assert "passed" not in findings.values() and "exited" not in findings.values(), findings


def test_a_node_that_missed_the_switch_stages_although_its_order_is_faulty(
    consortium: Consortium, package: Package
) -> None:
    """Only the new release's ledger can take the mended order."""
    *others, dogwood = found_on_the_last_release(consortium, package)
    words = consortium.write("words.txt", f"{LAYOUT.read_text()}constant = ccy=Indian Rupee\n")
    dogwood.ok(*order("night", time.time() + 20 * HOUR, layout=words), *consortium.clearing)
    assert dogwood.answer("upgrade", "stage", OWN).returncode == UNSOUND
    switch_to(OWN, others)
    assert is_outdated(dogwood)
    stage([dogwood], OWN)
    wait([dogwood], OWN)
    dogwood.ok("schedule", "clear", "night")
