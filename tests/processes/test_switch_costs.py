"""An upgrade costs no node, no quorum and no night."""

import os
import re
import shutil
import time

import pytest
from clock import Clock, before_noon
from codes import UNSOUND
from consortium import PATIENCE, Consortium, Node, order, soon, start, utc
from releases import NEXT, OWN, Package, approve, is_outdated, logs, stage, switch_to, wait
from steps import HOUR, await_caught_up, everyone, paused, rows
from test_damage import QUERY, long_night
from test_small_disks import catalogue_of, disk_for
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
    lines = "".join(f"c{cell},g{cell},1\n" for cell in range(4000))
    job = ["--catalogue", consortium.write("wide.csv", f"cell,group,limit\n{lines}")]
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
    job = [*catalogue_of(consortium, 70_000), *consortium.currency]
    dogwood.ok(*order("night", time.time() + 20 * HOUR), *job)
    mib = dogwood.json("approve", "x", "--preview", *job)["cost"]["disk_bytes"] >> 20
    dogwood.configure(disk_mib=str(mib // 2))
    assert dogwood.answer("upgrade", "stage", OWN).returncode == UNSOUND
    switch_to(OWN, others)
    assert is_outdated(dogwood)
    stage([dogwood], OWN)
    wait([dogwood], OWN)
    dogwood.ok("schedule", "clear", "night")


def test_a_clock_that_is_ahead_begins_no_test_run(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    *_, dogwood = nodes = consortium.found()
    package.install(NEXT)
    stage(nodes)
    approve(nodes, ago=-HOUR)
    with monkeypatch.context() as patch:
        Clock(patch, consortium.root).set(time.time() + HOUR, [dogwood])
    # Twice as long as a node that is called serves on.
    assert not soon(lambda: "the test run begins" in dogwood.log.read_text(), 12)
    assert dogwood.json("status")["readiness"] != "upgrading"


def test_a_node_that_comes_to_the_time_last_joins_the_test_run(
    consortium: Consortium, package: Package
) -> None:
    """It then has no peer left whose clock could agree with its own."""
    *others, dogwood = nodes = consortium.found()
    package.install(NEXT)
    stage(nodes)
    approve(nodes, "--test-only")
    assert soon(lambda: len(dogwood.json("upgrade", "status")["approval"]["approved_by"]) == 4, 60)
    with paused(dogwood):
        for node in others:
            logs(node, "the test run begins")
    wait(nodes)


def test_a_node_that_is_back_after_the_others_test_run_makes_none_alone(
    consortium: Consortium, package: Package
) -> None:
    """The others say that they have passed only after a second check, which takes a while."""
    *others, dogwood = nodes = consortium.found()
    slow = consortium.root / "slow"
    probe = f'[ "$5" = {dogwood.folder} ] || while [ -e {slow} ]; do sleep 0.1; done'
    package.wrap(NEXT, probe=f'{probe}; exec $real "$@"')
    stage(nodes)
    dogwood.kill()
    slow.touch()
    approve(others, "--need", 3)
    for node in others:
        logs(node, "the test run is over")
    start([dogwood])
    assert not soon(lambda: "the test run begins" in dogwood.log.read_text(), 10)
    slow.unlink()
    wait(nodes)


@pytest.mark.long
def test_a_quorum_switches_to_the_next_release_beside_a_bank_that_lacks_a_kept_night(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The dead bank lacks its shares of a series' kept night."""
    clock, cutoff = before_noon(monkeypatch, consortium.root)
    alder, birch, cedar, dogwood = nodes = consortium.found()
    package.install(NEXT)
    everyone(nodes, *order("night", cutoff, 120), *consortium.clearing, "--keep", "7d")
    dogwood.kill()
    everyone(live := nodes[:3], "watch", name := utc("night-%F", cutoff), "--until", "open")
    consortium.file(name, live)
    clock.set(cutoff + 1, live)
    everyone(live, "result", name, "--wait")
    switch_to(NEXT, live)
    dogwood.start()
    assert is_outdated(dogwood)
    stage([dogwood])
    wait(nodes)
    assert await_caught_up(dogwood)
    cedar.kill()
    query = ["--program", consortium.write("query.tw", QUERY), "--read", name]
    consortium.open("query", [alder, birch, dogwood], query)
    assert rows(dogwood, "query", "total") == [{"total": "900.00"}]


def test_a_certificate_that_would_stop_the_next_start_fails_the_staging(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = found_on_the_last_release(consortium, package)
    tls = '{certificate = "gone.crt", key = "gone.key"}'
    alder.configure(filers=f'{{listen = "{consortium.free_address()}", tls = {tls}}}')
    refused = alder.answer("upgrade", "stage", OWN)
    assert refused.returncode == UNSOUND and "gone.crt" in refused.stderr, refused


def test_long_terms_that_nights_share_cross_the_switch(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = consortium.found()
    for name in ["monday", "tuesday"]:
        long_night(consortium, name, nodes)
        consortium.finish(name, nodes)
    package.install(NEXT)
    switch_to(NEXT, nodes)
    for name in ["monday", "tuesday"]:
        alder.ok("result", name)
    assert "damaged" not in alder.log.read_text()


@pytest.mark.parametrize(("seconds", "end"), [(600, "has ended"), (0, "is left unfinished")])
def test_a_long_night_is_tried_at_its_true_size_for_as_long_as_there_is_time(
    consortium: Consortium, package: Package, seconds: int, end: str
) -> None:
    nodes = found_on_the_last_release(consortium, package)
    source = "axis firm\nparam w[firm]: integer\ninput x: integer in 0 .. 9\n"
    program = consortium.write("long.tw", f"{source}output y: integer = sum(x) * sum(w)\n")
    firms = "".join(f"f{at},1\n" for at in range(250_001))
    job = ["--program", program, "--table", consortium.write("w.csv", f"firm,w\n{firms}")]
    everyone(nodes, *order("long", time.time() + 20 * HOUR, layout=None), *job)
    retime = consortium.write("retime.sed", f's/"seconds":[0-9]*/"seconds":{seconds}/')
    run = f"""exec bash -c 'exec "$0" "$@" < <(sed -u -f {retime})' $real "$@" """
    package.wrap(OWN, test_run=run)
    switch_to(OWN, nodes, "--test-only")
    for node in nodes:
        assert f"a night of the true size {end}" in node.log.read_text()
