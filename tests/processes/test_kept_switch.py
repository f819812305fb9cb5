"""Kept nights across the switch from the last release, which waits until every member holds them.

The next release may deal in another way, so a member cannot get its shares from the last release's
dealings once the switch is over.
"""

import json

import pytest
from clock import Clock
from codes import UNSOUND
from consortium import PATIENCE, Consortium, each, soon, start, utc
from releases import LAST_RELEASE, OWN, PACKAGED, Package, built, release_of, stage, wait
from test_kept import await_kept, keep
from test_last_release import ask


@pytest.mark.usefixtures("own_network")
def test_the_switch_waits_for_a_late_holder_whose_shares_a_query_then_needs(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Dogwood lacks its shares of both nights, and the first is from an earlier roster."""
    package.place(f"lib/{OWN - 1}", built(PACKAGED))
    alder, birch, cedar, dogwood = nodes = consortium.unpack("sixth-late")
    quorum, clock = nodes[:3], Clock(monkeypatch, consortium.root)
    now = json.loads((consortium.root / "nights.json").read_text())["tuesday"] + 600
    clock.set(now, quorum)
    stage(quorum, OWN)
    approval = ["upgrade", "approve", OWN, "--at", utc("%FT%TZ", now), "--need", 3]
    each(lambda node: node.ok(*approval), quorum)
    cause = "Not every member holds the kept night"
    assert soon(lambda: cause in alder.ok("upgrade", "status"), PATIENCE)
    # Longer than the two minutes after which a change of roster goes on without a holder.
    clock.jump(now + 300, quorum)
    assert alder.run("upgrade", "wait", OWN, "--timeout", 10).returncode == 5
    assert "dogwood" in alder.ok("upgrade", "status") and release_of(alder) == OWN - 1

    start([dogwood])
    wait(quorum, OWN)
    cedar.kill()
    stage([dogwood], OWN)
    wait([dogwood], OWN)
    live = [alder, birch, dogwood]
    assert ask(consortium, "monday", live) == nets("1093.80", "-8.00")
    assert ask(consortium, "tuesday", live) == nets("670.35", "-4.50")


def nets(acme: str, zen: str) -> list[str]:
    return [f"acme/fx,{acme}", "acme/rates,0.00", f"zen/fx,{zen}"]


def test_a_node_of_the_first_build_with_a_kept_night_is_told_which_build_to_take(
    consortium: Consortium, package: Package
) -> None:
    package.go_back_to(LAST_RELEASE)
    alder, *_ = nodes = consortium.found()
    keep(consortium, "monday", nodes)
    consortium.finish("monday", nodes)
    await_kept(nodes, ["monday"])
    refused = alder.answer("upgrade", "stage", OWN)
    assert refused.returncode == UNSOUND and "version 0.5.1" in refused.stderr, refused

    package.go_back_to(PACKAGED)
    alder.kill()
    start([alder])
    stage([alder], OWN)
