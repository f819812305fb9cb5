"""A node votes for a switch only if it can and will follow."""

import os
import shutil
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import pytest
from consortium import PATIENCE, Consortium, Node, each, order, soon, start, switch, utc
from releases import (
    EARLIER,
    NEXT,
    OWN,
    PACKAGED,
    SEVEN,
    Package,
    approve,
    is_outdated,
    release_of,
    stage,
    wait,
)
from test_kept import ask, await_kept, keep
from test_small_disks import catalogue_of, disk_for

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


def found_on_the_last_release(
    consortium: Consortium, package: Package, build: str = PACKAGED
) -> list[Node]:
    package.go_back_to(build)
    return consortium.found()


def found_on_release_six(consortium: Consortium, package: Package) -> list[Node]:
    package.go_back_to(EARLIER[6])
    return consortium.found()


def test_a_node_of_the_last_release_that_unstages_during_the_test_run_has_not_passed(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = found_on_the_last_release(consortium, package)
    held = f"until [ -e {consortium.root}/go ]; do sleep 0.1; done"
    package.wrap(OWN, test_run=f'{held}; exec $real "$@"')
    stage(nodes, OWN)
    approve(nodes, release=OWN)
    assert soon(lambda: package.calls_for(alder, "test-run"), PATIENCE)
    alder.run("upgrade", "unstage", "--timeout", 2)
    assert soon(lambda: not (alder.folder / "staged.json").exists(), PATIENCE)
    consortium.write("go", "")
    goes_on(consortium, nodes, OWN - 1)
    assert "has unstaged the release" in alder.log.read_text()


def test_a_node_of_the_last_release_with_no_room_for_the_copy_has_not_passed(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = found_on_the_last_release(consortium, package)
    with disk_for(500, consortium.clearing, alder):
        stage(nodes, OWN)
        # The archive outgrows the free disk, on which nights still fit.
        archive = alder.folder / f"data/archive/release-{OWN - 1}"
        with (archive / "ballast").open("wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(archive).free * 11 // 20)
        approve(nodes, release=OWN)
        goes_on(consortium, nodes, OWN - 1)
    assert "a copy of the archive needs" in alder.log.read_text()


def test_damage_that_the_last_release_bears_does_not_stop_the_switch(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = found_on_the_last_release(consortium, package)
    cells = range(30_000)
    rows = "".join(f"c{cell},g{cell // 1000},10\n" for cell in cells)
    job = ["--catalogue", consortium.write("wide.csv", f"cell,group,limit\n{rows}")]
    rows = "".join(f"c{cell},987654321.23\n" for cell in cells)
    consortium.night("monday", nodes, job, consortium.write("book.csv", f"cell,amount\n{rows}"))
    alder.ok("report", "monday")
    figure = b"\xf6\x94\x87\xee\xdf\x05"

    def packs_with(value: bytes) -> list[Path]:
        found = []
        for pack in (alder.folder / f"data/archive/release-{OWN - 1}").glob("*.pack"):
            with suppress(FileNotFoundError):
                found += [pack] * (value in pack.read_bytes())
        return found

    # Once its copy of the book is erased it has only the positions, between the cells' names.
    assert soon(lambda: not packs_with(figure * 100), PATIENCE)
    alder.kill()
    (pack,) = packs_with(position := figure + b"\x06c20000")
    with pack.open("r+b") as file:
        os.pwrite(file.fileno(), b"\xf7", file.read().index(position))
    start([alder])
    stage(nodes, OWN)
    approve(nodes, release=OWN)
    wait(nodes, OWN)
    alder.ok("result", "monday")
    assert "damaged the bank's saved positions" in alder.ok("report", "monday")


def test_the_order_that_stands_is_checked_and_not_the_job_of_its_last_night(
    consortium: Consortium, package: Package
) -> None:
    def terms(members: Sequence[Node]) -> list[object]:
        source = "param weight[bank]: integer\ninput x: integer in 0 .. 1000\n"
        program = consortium.write("fees.tw", f"{source}output total: integer = sum(weight * x)\n")
        rows = "".join(f"{node.folder.name},2\n" for node in members)
        table = consortium.write("w.csv", f"bank,weight\n{rows}")
        return ["--program", program, "--table", table, "--allow-unaggregated"]

    *stayers, _ = nodes = consortium.found(SEVEN[:5])
    job, fees = terms(nodes), order("fees", time.time() + 16 * 3600, layout=None)
    last = utc("fees-%F", time.time() - 2 * 86_400)
    consortium.night(last, nodes, job, consortium.write("x.csv", "x\n5\n"))
    each(lambda node: node.ok(*fees, *job), nodes)
    switch(consortium.propose(stayers[0], "--remove", "elm"), nodes, stayers)
    package.install(NEXT)
    assert "give it again" in stayers[0].run("upgrade", "stage", NEXT).stderr
    job = terms(stayers)
    each(lambda node: node.ok(*fees, *job, "--revision", 2), stayers)
    stage(stayers)
    approve(stayers)
    wait(stayers)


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


def test_a_newcomer_whose_card_is_from_the_last_release_joins_on_this_one(
    consortium: Consortium, package: Package
) -> None:
    nodes = found_on_the_last_release(consortium, package)
    elm = consortium.add("elm")
    package.install(OWN)
    stage(nodes, OWN)
    approve(nodes, release=OWN)
    wait(nodes, OWN)
    roster = consortium.propose(nodes[0], "--add", elm.card)
    assert release_of(elm) == OWN - 1
    elm.ok("join", *roster)
    assert release_of(elm) == OWN
    elm.start()
    switch(roster, nodes, [*nodes, elm])


def asking_for(package: Package, condition: str) -> None:
    """Installs a next release whose check names this condition of its switch."""
    name = f"""sed 's/"conditions":.[^]]*]/"conditions":["{condition}"]/'"""
    package.wrap(NEXT, probe=f'said=$($real "$@") || exit; echo "$said" | {name}')


def test_a_release_that_needs_an_unknown_condition_is_not_staged(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = consortium.found()
    asking_for(package, "full-moon")
    refused = alder.answer("upgrade", "stage", NEXT)
    assert refused.returncode == 6 and '"full-moon"' in refused.stderr
    assert not (alder.folder / "staged.json").exists()


def waits_for(nodes: Sequence[Node], cause: str) -> None:
    """The test run passes, and yet the old release goes on. Each of these nodes names the cause."""
    old = release_of(nodes[0])

    def has_waited(node: Node) -> bool:
        # A node that is back from its test run has no approval until it has read its log.
        approval = node.json("upgrade", "status")["approval"] or {"state": None, "findings": {}}
        assert release_of(node) == old and approval["state"] != "chosen", "it has not waited"
        return list(approval["findings"].values()).count("passed") >= 3

    assert soon(lambda: all(map(has_waited, nodes)), PATIENCE)
    for node in nodes:
        assert cause in node.ok("upgrade", "status")


@pytest.mark.parametrize("ends_by", ["return", "forget", None])
def test_a_release_may_ask_that_every_member_hold_every_kept_night(
    consortium: Consortium, package: Package, ends_by: str | None
) -> None:
    *quorum, late = nodes = consortium.found()
    asking_for(package, "kept-shares") if ends_by else package.install(NEXT)
    stage(nodes)
    late.kill()
    keep(consortium, "monday", quorum)
    consortium.finish("monday", quorum)
    await_kept(quorum, ["monday"])
    approve(quorum, "--need", 3)
    if ends_by:
        waits_for(quorum, "kept night monday. Start the nodes of dogwood,")
    if ends_by == "forget":
        each(lambda node: node.ok("forget", "monday"), quorum)
    elif ends_by == "return":
        late.start()
    wait(nodes if ends_by == "return" else quorum)
    if ends_by == "return":
        quorum[0].kill()
        assert ask(consortium, "query", "monday", nodes[1:])[0] == "acme/fx,600.00"


def test_a_node_does_not_stage_while_its_disk_cannot_hold_a_night_of_its_series(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = found_on_the_last_release(consortium, package)
    job = [*catalogue_of(consortium, 70_000), "--currency", "USD"]
    mib = (alder.json("approve", "x", "--preview", *job)["cost"]["disk_bytes"] >> 20) // 2
    alder.ok(*order("nightly", time.time() + 7200), *job)
    alder.configure(disk_mib=str(mib))
    refused = alder.answer("upgrade", "stage", OWN)
    assert refused.returncode and '"nightly" would not run' in refused.stderr, refused
    assert f"MiB of disk, and this node has {mib}" in refused.stderr


def test_a_node_does_not_stage_while_its_disk_cannot_hold_an_open_night(
    consortium: Consortium, package: Package
) -> None:
    """This release may charge a night more than the last one did."""
    alder, *others = nodes = found_on_the_last_release(consortium, package)
    job = [*catalogue_of(consortium, 70_000), *consortium.currency, "--cold"]
    mib = (alder.json("approve", "x", "--preview", *job)["cost"]["disk_bytes"] >> 20) // 2
    consortium.open("monday", nodes, job)
    alder.ok("watch", "monday", "--until", "open")
    alder.configure(disk_mib=str(mib))
    refused = alder.answer("upgrade", "stage", OWN)
    assert refused.returncode and '"monday" would not open again' in refused.stderr, refused
    each(lambda node: node.ok("cancel", "monday"), others)
    assert soon(lambda: alder.run("upgrade", "stage", OWN).returncode == 0, PATIENCE)


def test_staging_names_an_order_that_will_need_consent(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = found_on_the_last_release(consortium, package)
    text = alder.ok("program", "example", "contagion")
    for prefix, source in [("shipped", text), ("changed", text.replace("repeat 20", "repeat n"))]:
        program = consortium.write(f"{prefix}.tw", source)
        alder.ok(*order(prefix, time.time() + 7200), "--program", program)
    staged = alder.answer("upgrade", "stage", OWN)
    said = staged.stdout + staged.stderr
    assert staged.returncode == 0 and '"changed" will approve no night' in said, staged
    assert "shipped" not in said
