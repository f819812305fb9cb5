"""Kept nights and their queries."""

import time

import pytest
from clock import Clock
from consortium import (
    Consortium,
    soon,
)
from expected import expect, known_issue
from releases import OWN, Package, approve, is_outdated, stage, wait
from steps import (
    HOUR,
    program,
)
from test_kept import await_kept, random_blocks
from test_outdated import BULKY
from test_staging_readiness import found_on_the_last_release


@known_issue("the package's release 5 is version 0.4.0, with none of the later fixes")
def test_a_node_that_stays_on_the_last_release_erases_an_expired_night(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    *others, dogwood = nodes = found_on_the_last_release(consortium, package)
    consortium.night(
        "monday", nodes, program(consortium, BULKY), consortium.write("x.csv", "x\n5\n")
    )
    await_kept(nodes, ["monday"])
    package.install(OWN)
    stage(others, OWN)
    approve(others, "--need", 3, release=OWN)
    wait(others, OWN)
    assert is_outdated(dogwood)
    dogwood.kill()
    before = len(random_blocks(shares := dogwood.folder / "data" / "kept"))
    assert before > 20
    clock.move(time.time() + HOUR)
    dogwood.start()
    expect(soon(lambda: len(random_blocks(shares)) < before / 10, 45, 3), "its shares stay")
