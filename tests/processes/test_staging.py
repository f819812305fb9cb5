"""Staged upgrades, from this build to itself under the next release's number."""

import json
import shutil
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import pytest
from clock import Clock
from codes import INVALID, OUTDATED, REFUSED, UNSOUND
from consortium import (
    LAYOUT,
    PATIENCE,
    Consortium,
    Node,
    each,
    order,
    soon,
    start,
    switch,
    utc,
)
from releases import (
    LAPSE,
    LAST_END,
    LATER,
    NEXT,
    OWN,
    SEVEN,
    Package,
    approve,
    is_outdated,
    logs,
    refusals,
    release_of,
    stage,
    verify_chain,
    version,
    wait,
)
from test_next_coin import HEIR


def test_seven_banks_stage_in_their_own_time_and_miss_no_night(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    *ready, ginkgo = nodes = consortium.found(SEVEN)
    alder = nodes[0]
    (fund,), register, file = consortium.admit_filers(1, alder)
    cutoffs = [int(time.time()) + seconds for seconds in (900, 1800, 2700, 3600)]
    names = [utc("night-%F-%H%M%S" if at % 60 else "night-%F-%H%M", at) for at in cutoffs]
    times = ",".join(utc("%T", at) for at in cutoffs)
    timetable = ["--cutoff", f"{times} UTC", "--lead-minutes", 90, "--layout", LAYOUT, "--yes"]
    job = [*consortium.clearing, *register]
    each(lambda node: node.ok("schedule", "set", "night", *timetable, *job), nodes)
    book = consortium.book("300.00")

    def night(name: str, banks: Sequence[Node]) -> None:
        def run(node: Node) -> None:
            own = file if node is fund else ["night", "night", book, "--out", node.folder / name]
            node.ok(*own, "--session", name)

        def have_filed() -> bool:
            return all((bank.folder / name / "receipt.json").exists() for bank in banks)

        with ThreadPoolExecutor(len(banks)) as pool:
            jobs = pool.map(run, banks)
            run(fund)
            assert soon(have_filed, PATIENCE)
            # A restart is quicker, but from the approval on each process must last.
            move = clock.set if name == names[0] else clock.jump
            move(cutoffs[names.index(name)], banks)
            list(jobs)
        result = alder.folder / name
        assert (result / "contributors.csv").read_text().count(",counted") == len(banks)
        assert "fund-0,counted" in (result / "filers.csv").read_text()

    assert alder.run("upgrade", "stage", NEXT).returncode == INVALID
    package.install(NEXT)
    for bank in ready:
        stage([bank])
        if bank is ready[2]:
            night(names[0], nodes)
    staged = (
        f"Release {OWN} is in service. Release {NEXT} ({version(NEXT)}) is staged at 6 of 7 "
        "members, and 7 must pass its test run."
    )
    assert ready[5].ok("upgrade", "status").startswith(f"{staged}\nNot staged: ginkgo\n")
    approval = ["upgrade", "approve", NEXT, "--at", utc("%FT%TZ", cutoffs[1] + 5), "--need", 6]
    assert (alder.run(*approval).returncode, ginkgo.run(*approval).returncode) == (INVALID, REFUSED)
    each(lambda node: node.ok(*approval, "--force"), ready[:5])
    night(names[1], nodes)

    # These jobs start under the old release, and wait through the test run and the switch.
    night(names[2], ready)
    wait(ready)
    assert [release_of(node) for node in [*nodes, fund]] == [NEXT] * 6 + [OWN, OWN]
    assert all(node.process and node.process.poll() is None for node in nodes)
    assert 'series=["night"]' in alder.log.read_text()
    assert is_outdated(ginkgo) and f"needs release {NEXT}" in ginkgo.ok("status")
    assert f"needs release {NEXT}" in refusals([ginkgo])[0].stderr
    ginkgo.ok("result", names[1])

    stage([ginkgo])
    wait([ginkgo])
    night(names[3], nodes)
    for node in [alder, ginkgo]:
        verify_chain(consortium, node, names)
        assert HEIR in node.log.read_text()
        assert not (node.folder / f"data/archive/release-{OWN}").exists()
    # Now there is no way back.
    ginkgo.kill()
    (ginkgo.folder / "release").write_text(f"{OWN}\n")
    assert f"written by release {NEXT}" in ginkgo.run("node").stderr
    rosters = [result["roster"] for result in alder.json("results")]
    assert rosters[0] == rosters[1] != rosters[2] == rosters[3]


@pytest.mark.parametrize(
    ("test_run", "finding"),
    [
        ("exit 0", "exited"),
        ('echo \'{"event": "passed"}\'; kill -SEGV $$', "exited"),
        ("trap '' TERM; echo '{\"event\": \"linked\"}'; sleep 900", "had no result"),
        ('sed -u "s/\\(approval...\\)......../\\1$(printf %08d $$)/" | $real "$@"', "never linked"),
    ],
    ids=["exits", "crashes", "hangs", "never-links"],
)
def test_the_next_night_runs_under_the_old_release_if_the_new_one_fails(
    consortium: Consortium, package: Package, test_run: str, finding: str
) -> None:
    alder, *_ = nodes = consortium.found()
    # A member makes no run once the ledger knows of two that have failed.
    all_begin = f"until [ $(grep -c test-run {package.calls}) -ge 4 ]; do sleep 0.1; done"
    package.wrap(NEXT, test_run=f"{all_begin}; {test_run}")
    stage(nodes)
    approve(nodes, ago=LAST_END - 25)
    consortium.open("next", nodes)
    assert all(finding in done.stderr for done in refusals(nodes))
    consortium.file("next", nodes)
    consortium.finish("next", nodes)
    for node in nodes:
        assert release_of(node) == OWN and len(package.calls_for(node, "test-run")) == 1
        assert not (node.folder / "data/test-run").exists()

    # A bug-fix build needs no new staging.
    package.install(NEXT)
    approve(nodes, "--revision", 2)
    wait(nodes)
    alder.ok("result", "next")


def test_a_mere_test_changes_nothing_and_a_late_night_keeps_its_receipt(
    consortium: Consortium, package: Package, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *others = nodes = consortium.found()
    package.install(NEXT)
    stage(nodes)
    consortium.open("late", nodes)
    consortium.file("late", [alder])
    approve(nodes, "--test-only")
    wait(nodes)
    assert "has passed" in alder.ok("upgrade", "status") and release_of(alder) == OWN

    approve(nodes, "--revision", 2)
    assert soon(
        lambda: "Passed: alder, birch, cedar, dogwood\nIn the way" in alder.ok("upgrade", "status"),
        PATIENCE,
    )
    Clock(monkeypatch, tmp_path).set(time.time() + LAPSE, nodes)
    assert all("receipts that stand: late" in done.stderr for done in refusals(nodes))
    consortium.file("late", others)
    consortium.finish("late", nodes)
    alder.ok("result", "late", "--out", tmp_path / "late")
    assert "alder,counted" in (tmp_path / "late/contributors.csv").read_text()
    assert release_of(alder) == OWN


def test_an_approval_a_month_ahead_holds_no_query_back(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = consortium.found()
    package.install(NEXT)
    stage(nodes)
    approve(nodes, ago=-30 * 86_400)
    consortium.night("query", nodes)
    assert "by 4 members, where a quorum is 3." in alder.ok("upgrade", "status")
    assert alder.run("upgrade", "wait", NEXT, "--timeout", 1).returncode == 5
    each(lambda node: node.ok("upgrade", "withdraw"), nodes)
    refusals(nodes)

    # A staging outlasts the roster, and so does its ending, whatever the disk says.
    backup = (alder.folder / "staged.json").read_bytes()
    alder.ok("upgrade", "unstage")
    alder.ok("rotate-key")
    switch([*consortium.propose(alder, "--replace", alder.card), "--revision", 2], nodes, nodes)
    (alder.folder / "staged.json").write_bytes(backup)
    assert soon(lambda: not (alder.folder / "staged.json").exists(), PATIENCE)
    assert alder.json("upgrade", "status")["not_staged"] == ["alder"]


def test_a_test_run_finds_one_job_although_the_orders_differ(
    consortium: Consortium, package: Package
) -> None:
    nodes = consortium.found()
    package.install(NEXT)
    for limit, node in enumerate(nodes[:3]):
        catalogue = consortium.write(f"{limit}.csv", f"cell,group,limit\nacme/fx,acme,{limit}\n")
        node.ok(
            *order("night", time.time() + 6 * 3600), "--catalogue", catalogue, *consortium.currency
        )
    stage(nodes)
    approve(nodes, "--test-only")
    wait(nodes)
    assert all('series=["night"]' in node.log.read_text() for node in nodes)


def test_no_node_runs_a_binary_on_its_peers_word(consortium: Consortium, package: Package) -> None:
    *ready, dogwood = consortium.found()
    script = package.wrap(NEXT)
    weak = ["--token-file", dogwood.folder / "token"]
    assert dogwood.answer(*weak, "upgrade", "stage", NEXT).returncode == REFUSED
    assert dogwood.run("upgrade", "stage", OWN - 1).returncode == INVALID
    stage([*ready, dogwood])
    script.chmod(0o757)
    assert soon(lambda: "staged at" not in dogwood.ok("upgrade", "status"), PATIENCE)
    assert "writable by nobody else" in dogwood.ok("upgrade", "status")
    assert dogwood.run("upgrade", "stage", NEXT).returncode == UNSOUND
    script.chmod(0o755)

    stage(ready)
    approve(ready, "--need", 3)
    wait(ready)
    assert is_outdated(dogwood)
    dogwood.kill()
    dogwood.start()
    assert is_outdated(dogwood) and len(package.calls_for(dogwood, "--folder")) == 1

    package.wrap(LATER)
    assert dogwood.run("upgrade", "stage", LATER).returncode == REFUSED
    package.wrap(NEXT, probe='$real "$@" | sed "s/\\(rulebook...\\)......../\\100000000/"')
    refused = dogwood.run("upgrade", "stage", NEXT)
    assert refused.returncode == UNSOUND and "another rulebook" in refused.stderr
    assert release_of(dogwood) == OWN and not package.calls_for(dogwood, "node")


def test_a_binary_in_the_wrong_folder_stops_with_one_message(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = consortium.found()
    wrong = package.place(f"lib/{NEXT}", package.bank)
    refused = alder.run("upgrade", "stage", NEXT)
    assert refused.returncode == UNSOUND and f"is release {OWN}" in refused.stderr
    alder.kill()
    (alder.folder / "release").write_text(f"{NEXT}\n")
    stopped = alder.run("node")
    assert (stopped.returncode, stopped.stderr) == (
        1,
        f"error: {wrong} is release {OWN}; install release {NEXT} there\n",
    )
    wrong.unlink()
    stopped = alder.run("node")
    assert stopped.returncode == 1 and "not installed" in stopped.stderr

    # Nor does the right binary take a folder that no quorum has given it.
    package.install(NEXT)
    stopped = alder.run("node")
    assert stopped.returncode == 1 and "no member shows" in stopped.stderr
    (alder.folder / "release").write_text(f"{OWN}\n")
    start([alder])


def test_a_series_that_has_no_job_yet_holds_up_no_test_run(
    consortium: Consortium, package: Package
) -> None:
    nodes = consortium.found()
    bare = [*order("night", time.time() + 6 * 3600), "--publisher", "alder", *consortium.currency]
    each(lambda node: node.ok(*bare, *consortium.no_floor), nodes)
    package.install(NEXT)
    stage(nodes)
    approve(nodes)
    wait(nodes)


def test_a_package_that_is_ahead_serves_a_newcomer_and_a_folder_without_a_release(
    consortium: Consortium, package: Package
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    package.install(NEXT)
    birch.lose_disk()
    (birch.folder / "release").unlink()
    start([birch])
    *_, elm = consortium.replace(dogwood, "elm", nodes)
    assert [release_of(birch), release_of(elm)] == [OWN, OWN]
    cedar.kill()
    consortium.night("night", [alder, birch, elm])


def test_filers_and_a_bank_that_missed_two_releases_follow_as_far_as_their_packages_go(
    consortium: Consortium, package: Package
) -> None:
    *ready, dogwood = nodes = consortium.found()
    (fund, stale), register, file = consortium.admit_filers(2, ready[0])
    stale.binary = str(package.place(f"stale/{OWN}", package.bank))
    job = [*consortium.clearing, *register]
    consortium.night("night-5", nodes, job)
    dogwood.kill()
    consortium.rotate(ready[1], ready)
    for release in [NEXT, LATER]:
        package.install(release)
    stage(ready)
    approve(ready, "--need", 3)
    wait(ready)

    # Each later release serves the clients of the one before it.
    stage(ready, LATER)
    consortium.open("night-6", ready, job)
    filed = [filer.answer(*file, "--session", "night-6") for filer in [fund, stale]]
    assert [(done.returncode, f"version {version(LATER)}" in done.stderr) for done in filed] == [
        (0, False),
        (0, True),
    ]
    consortium.file("night-6", ready)
    consortium.finish("night-6", ready)
    assert release_of(fund) == OWN

    approve(ready, "--need", 3, release=LATER)
    wait(ready, LATER)
    consortium.open("night-7", ready, job)
    fund.ok(*file, "--session", "night-7")
    refused = stale.answer(*file, "--session", "night-7")
    assert refused.returncode == OUTDATED and f"version {version(LATER)}" in refused.stderr
    assert (release_of(fund), release_of(stale)) == (LATER, OWN)
    assert not (stale.folder / "nights/night-7").exists()
    package.place(f"stale/{NEXT}", package.lab)
    stale.ok(*file, "--session", "night-7")
    assert release_of(stale) == NEXT
    consortium.file("night-7", ready)
    consortium.finish("night-7", ready)

    for dropped in [OWN, NEXT]:
        shutil.rmtree(package.root / f"lib/{dropped}")
    start([dogwood])
    logs(dogwood, "converting the archive")
    assert release_of(dogwood) == LATER
    verify_chain(consortium, dogwood, ["night-5", "night-6", "night-7"])


def test_a_listener_that_shares_only_the_notice_outdates_a_filer_if_a_quorum_signed_that(
    consortium: Consortium, package: Package
) -> None:
    nodes = consortium.found()
    for release in [NEXT, LATER]:
        package.install(release)
        stage(nodes, release)
        approve(nodes, release=release)
        wait(nodes, release)
    notice = {"terms": json.loads((nodes[0].folder / "history.json").read_text())}

    class Listener(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.send_header("content-type", "application/json")
            self.end_headers()
            self.wfile.write(
                json.dumps(notice if self.path.startswith("/v1/notice?") else {}).encode()
            )

    fund, pinned = consortium.adopt("fund"), notice["terms"][1]["succession"]["roster"]
    fund.binary = str(package.place(f"stale/{OWN}", package.bank))
    fund.ok("filer", "init", "fund", "--roster", pinned, "--prefix", "night", f"--layout={LAYOUT}")
    publisher = Node(consortium.root / "sec", str(package.place(f"wheel/{OWN}", package.bank)))
    package.place(f"wheel/{LATER}", package.lab)
    publisher.ok("publisher", "init", "sec", "--roster", pinned)
    with ThreadingHTTPServer((consortium.host, 0), Listener) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        via = ["--via", f"http://{consortium.host}:{server.server_port}", "--timeout", 1]
        file = ["filer", "submit", consortium.book("111.00"), "--session", "night", *via]
        assert fund.run(*file).returncode == OUTDATED
        # The newer binary would find the pipe empty.
        tables = ["--catalogue", consortium.catalogue, "--holidays-file", "-"]
        publish = publisher.command("publish", "n", "--revision", 1, *tables, *via)
        piped = subprocess.run(publish, input="2030-01-01\n", capture_output=True, text=True)
        assert piped.returncode in (3, 5) and "read its pipe; run it again" in piped.stderr, piped
        assert release_of(publisher) == LATER
        del notice["terms"][2]["succession"]["signatures"][2:]
        assert fund.run(*file).returncode not in (0, OUTDATED)
        server.shutdown()


def test_an_outdated_listener_fails_no_filer_and_still_gives_its_proofs(
    consortium: Consortium, package: Package
) -> None:
    *ready, dogwood = nodes = consortium.found()
    healthy = consortium.free_address()
    ready[0].kill()
    ready[0].configure(filers=f'{{listen = "{healthy}"}}')
    start(ready[:1])
    # Each asks the listeners in an order of its own.
    (early, *funds), register, file = consortium.admit_filers(9, dogwood)
    job = [*consortium.clearing, *register]
    consortium.open("night-1", nodes, job)
    early.ok(*file, "--session", "night-1")
    consortium.file("night-1", nodes)
    consortium.finish("night-1", nodes)
    consortium.open("night-2", nodes, job)
    package.install(NEXT)
    stage(ready)
    approve(ready, "--need", 3)
    wait(ready)
    assert is_outdated(dogwood)

    both = [*file, "--via", f"http://{healthy}", "--session", "night-2"]
    assert each(lambda fund: fund.run(*both).returncode, funds) == [0] * len(funds)
    dogwood.kill()
    dogwood.start()
    assert is_outdated(dogwood)
    assert "counted in night-1" in early.ok(*file, "--session", "night-1")
    alone = early.run(*file, "--session", "night-2", "--timeout", 1)
    assert alone.returncode == 3 and "add another to --via" in alone.stderr


def test_builds_of_one_release_share_a_night_with_no_vote(consortium: Consortium) -> None:
    nodes = consortium.found()
    builds = ["tidewater-lab"]
    for name, binaries in [("mixed", builds), ("back", ["tidewater"] * len(builds))]:
        for node, binary in zip(nodes, binaries, strict=False):
            node.kill()
            node.binary = binary
            start([node])
        consortium.night(name, nodes)
