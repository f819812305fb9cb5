"""A node votes for a switch only if it can and will follow."""

import shutil
from collections.abc import Sequence

import pytest
from consortium import PATIENCE, Consortium, Node, each, soon, switch
from releases import NEXT, OWN, SEVEN, Package, approve, is_outdated, release_of, stage, wait

PASS = """echo '{"event": "passed"}'"""


def goes_on(consortium: Consortium, nodes: Sequence[Node], release: int = OWN) -> None:
    """The attempt fails, and the next night runs under the old release."""

    def has_failed() -> bool:
        status = nodes[0].json("status")
        assert status["readiness"] != "outdated" and status["upgrade"]["release"] == release
        return (status["upgrade"]["approval"] or {}).get("state") == "failed"

    assert soon(has_failed, PATIENCE)
    consortium.night("next", nodes)
    assert [release_of(node) for node in nodes] == [release] * len(nodes)


@pytest.mark.parametrize("how", ["unstaged", "removed", "replaced"])
def test_a_binary_that_is_dropped_during_its_test_run_has_not_passed(
    consortium: Consortium, package: Package, how: str
) -> None:
    nodes, go = consortium.found(), consortium.root / "go"
    binary = package.wrap(NEXT, test_run=f"until [ -e {go} ]; do sleep 0.1; done; {PASS}")
    stage(nodes)
    approve(nodes)
    assert soon(lambda: all(package.calls_for(node, "test-run") for node in nodes), PATIENCE)
    if how == "unstaged":
        each(lambda node: node.run("upgrade", "unstage", "--timeout", 2), nodes)
        assert soon(lambda: not list(consortium.root.glob("*/staged.json")), PATIENCE)
    elif how == "removed":
        shutil.rmtree(binary.parent)
    else:
        package.install(NEXT)
    go.touch()
    goes_on(consortium, nodes)
    assert "passed" not in nodes[0].json("upgrade", "status")["approval"]["findings"].values()


def test_a_folder_that_no_longer_passes_its_check_has_not_passed(
    consortium: Consortium, package: Package
) -> None:
    nodes, full = consortium.found(), consortium.root / "full"
    probe = f'[ -e {full} ] && echo no room >&2 && exit 6; exec $real "$@"'
    all_begin = f"until [ $(grep -c test-run {package.calls}) -ge 4 ]; do sleep 0.1; done"
    package.wrap(NEXT, probe=probe, test_run=f"{all_begin}; {PASS}")
    stage(nodes)
    full.touch()
    approve(nodes)
    goes_on(consortium, nodes)
    assert any("no room" in node.ok("upgrade", "status") for node in nodes)


def test_checks_that_are_killed_end_no_staging_and_pass_no_test(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = consortium.found()
    short = consortium.root / "short-of-memory"
    kills = f'[ -e {short} -a "$5" = {alder.folder} ] && echo >>{short} && kill -9 $$'
    package.wrap(NEXT, probe=f'{kills}; exec $real "$@"')
    stage(nodes)
    short.touch()
    approve(nodes)
    goes_on(consortium, nodes)
    assert soon(lambda: len(short.read_text()) > 3, PATIENCE)
    assert "could not finish its check" in alder.ok("upgrade", "status")
    short.unlink()
    assert soon(lambda: alder.json("upgrade", "status")["staged_here"], PATIENCE)
    assert alder.json("upgrade", "status")["not_staged"] == []


def test_the_owner_hears_what_a_check_that_passes_has_said(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = consortium.found()
    package.wrap(NEXT, probe='echo mend your layout >&2; exec $real "$@"')
    staged = alder.answer("upgrade", "stage", NEXT)
    assert staged.returncode == 0 and "mend your layout" in staged.stderr
    assert "mend your layout" in alder.ok("upgrade", "status")


def test_a_bank_that_has_left_waits_for_the_release_that_it_follows(
    consortium: Consortium, package: Package
) -> None:
    *stayers, elm = nodes = consortium.found(SEVEN[:5])
    consortium.night("monday", nodes)
    switch(consortium.propose(stayers[0], "--remove", "elm"), nodes, stayers)
    package.install(NEXT)
    stage(stayers)
    approve(stayers)
    wait(stayers)
    assert is_outdated(elm)
    refused = elm.run("upgrade", "wait", NEXT)
    assert refused.returncode == 4 and f"upgrade stage {NEXT}" in refused.stderr
    stage([elm])
    wait([elm])
    assert release_of(elm) == NEXT
    elm.ok("result", "monday")


def test_a_bank_that_has_not_staged_a_release_does_not_wait_for_it(
    consortium: Consortium, package: Package
) -> None:
    *ready, dogwood = consortium.found()
    package.install(NEXT)
    stage(ready)
    approve(ready, "--need", 3, ago=-3600)
    for node, release in [(dogwood, NEXT), (ready[0], NEXT + 1)]:
        refused = node.run("upgrade", "wait", release)
        assert refused.returncode == 4 and f"has not staged release {release}" in refused.stderr
