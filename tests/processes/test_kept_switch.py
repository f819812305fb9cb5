"""Kept nights across the switch from the last release, which waits for no member's shares."""

import json

import pytest
from clock import Clock
from consortium import Consortium
from releases import OWN, Package, follow_to_this_release, switch_to
from steps import await_caught_up
from test_last_release import ask


@pytest.mark.usefixtures("own_network")
def test_a_late_holder_gets_its_shares_from_the_last_releases_dealings(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Dogwood lacks its shares of both nights, and the first is from an earlier roster."""
    package.add_earlier(OWN - 1)
    alder, birch, cedar, dogwood = nodes = consortium.unpack("seventh-late")
    quorum, clock = nodes[:3], Clock(monkeypatch, consortium.root)
    clock.set(json.loads((consortium.root / "nights.json").read_text())["tuesday"] + 600, quorum)
    switch_to(OWN, quorum, "--revision", 2)
    dogwood.start()
    follow_to_this_release(dogwood)
    assert await_caught_up(dogwood)
    cedar.kill()
    live = [alder, birch, dogwood]
    assert ask(consortium, "monday", live) == nets("1093.80", "-8.00")
    assert ask(consortium, "tuesday", live) == nets("670.35", "-4.50")


def nets(acme: str, zen: str) -> list[str]:
    return [f"acme/fx,{acme}", "acme/rates,0.00", f"zen/fx,{zen}"]
