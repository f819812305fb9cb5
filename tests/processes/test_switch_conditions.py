"""The first build of the last release has no gate, so it switches only while nothing is kept."""

import time

from codes import UNSOUND
from consortium import Consortium, Node, order
from releases import LAST_RELEASE, OWN, Package, approve, stage
from test_kept import await_kept, keep
from test_staging_readiness import found_on_the_last_release, goes_on


def refusal(node: Node) -> str:
    done = node.answer("upgrade", "stage", OWN)
    assert done.returncode == UNSOUND and "version 0.5.1" in done.stderr, done
    return done.stderr


def test_a_bank_whose_order_or_approval_keeps_is_told_when_it_stages(
    consortium: Consortium, package: Package
) -> None:
    alder, birch, cedar, _ = found_on_the_last_release(consortium, package, LAST_RELEASE)
    job = [*consortium.clearing, "--keep", "1h"]
    alder.ok(*order("night", time.time() + 16 * 3600), *job)
    consortium.open("monday", [birch], job)
    assert "the series night keeps" in refusal(alder)
    assert "the session monday is to keep" in refusal(birch)
    stage([cedar], OWN)


def test_a_night_that_is_kept_after_the_staging_fails_the_test_run(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = found_on_the_last_release(consortium, package, LAST_RELEASE)
    stage(nodes, OWN)
    keep(consortium, "monday", nodes)
    consortium.finish("monday", nodes)
    await_kept(nodes, ["monday"])
    approve(nodes, release=OWN)
    goes_on(consortium, nodes, OWN - 1)
    assert set(alder.json("upgrade", "status")["approval"]["findings"].values()) == {"exited"}
    assert "the night monday keeps" in refusal(alder)
