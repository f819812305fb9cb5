"""The staged switch from the last release's own binaries to this build.

The folders are those that it recorded. `run_a_series` in `tests/golden/folders/record.py` tells
their story.
"""

import json
import os
import shutil
from collections.abc import Sequence
from pathlib import Path

import pytest
from clock import Clock
from consortium import PATIENCE, UNAVAILABLE, Consortium, Node, each, soon, start, utc
from releases import (
    LAST_OUTSIDER,
    LAST_RELEASE,
    OWN,
    PACKAGED,
    Package,
    built,
    is_outdated,
    logs,
    release_of,
    stage,
    version,
    wait,
)
from steps import running
from test_kept import held, table
from test_staging_faults import back_up, kills_at_syncs, restore

pytestmark = pytest.mark.usefixtures("own_network")

LAST, REFUSED, TIMEOUT, OUTDATED = OWN - 1, 4, 5, 7
NETS = ["acme/fx,1170.80", "acme/rates,0.00", "zen/fx,-8.00"]
"""Of the recorded books of the four banks and the filer."""


class Recorded:
    """A recorded consortium with this build's package, soon after its first night."""

    def __init__(self, consortium: Consortium, package: Package, clock: Clock, case: str) -> None:
        self.consortium, self.root, self.clock = consortium, consortium.root, clock
        package.place(f"lib/{LAST}", built(PACKAGED))
        self.nodes = consortium.unpack(case)
        each(lambda node: node.configure(compute_threads="2"), self.nodes)
        self.via = [f"--via=http://127.0.0.1:{port}" for port in range(19414, 19418)]
        # The outsiders have this build's wheel, which runs the last release until the switch.
        package.place(f"wheel/{LAST}", built(LAST_OUTSIDER))
        wheel = str(package.place(f"wheel/{OWN}", built("tidewater-outsider")))
        self.fund, self.supervisor, self.publisher = (
            Node(self.root / name, wheel) for name in ["fund", "supervisor", "sec"]
        )
        self.cutoffs: dict[str, int] = json.loads((self.root / "nights.json").read_text())
        self.nights = list(self.cutoffs)
        clock.move(self.cutoffs[self.nights[0]] + 600)

    def seen_by(self, node: Node) -> dict[str, str]:
        """The bank's tables, reports and receipts of the recorded sessions, which all verify."""
        out = self.root / f"{node.folder.name}-saw"
        shutil.rmtree(out, ignore_errors=True)
        clearing = ["monday", self.nights[0]]
        filed = [*clearing, "tuesday", "wide", "wrapping"]
        for name in [*filed, "query", self.nights[0].replace("nightly", "rolling")]:
            node.ok("result", name, "--wait", "--out", out / name)
            node.ok("verify", out / name)
        for name in clearing:
            node.ok("report", name, "--out", out / f"{name}.csv")
        seen = {str(path.relative_to(out)): path.read_text() for path in out.rglob("*.csv")}
        seen["publication"] = node.json("report", self.nights[0])["publication"]["revision"]
        for name in filed:
            node.ok("receipt", name, "--out", receipt := out / f"{name}.json")
            node.ok("verify", receipt)
            seen[receipt.name] = json.loads(receipt.read_text())["statement"]
        return seen

    def approve(self, nodes: Sequence[Node]) -> None:
        at = utc("%FT%TZ", nodes[0].json("status")["now_unix_ms"] / 1000)
        approval = ["upgrade", "approve", OWN, "--at", at, "--need", 3, "--force"]
        each(lambda node: node.ok(*approval), nodes)

    def close(self, night: str, nodes: Sequence[Node], nets: list[str]) -> None:
        """Passes a night's cut-off. Its reader gets these nets, and its filer a proof."""
        self.clock.set(self.cutoffs[night] + 1, nodes)
        for name in [night, night.replace("nightly", "rolling")]:
            each(lambda node, name=name: node.ok("result", name, "--wait"), nodes)
        self.outsiders_have(night, nets)

    def outsiders_have(self, night: str, nets: list[str]) -> None:
        shutil.rmtree(out := self.root / "fetched")
        self.supervisor.ok("reader", "fetch", night, "--wait", "--out", out, *self.via)
        assert (out / "nets.csv").read_text().splitlines()[1:] == nets
        assert soon(lambda: f"counted in {night}" in self.file_for_the_fund(night), PATIENCE)
        book = ["--book", self.root / "fund.csv"]
        self.fund.ok("filer", "report", night, *book, "--out", out / "report.csv", *self.via)

    def file_for_the_fund(self, night: str) -> str:
        return self.fund.ok(
            "filer", "submit", self.root / "fund.csv", "--session", night, *self.via
        )

    def ask(self, night: str, nodes: Sequence[Node]) -> list[str]:
        """A new query's nets of a kept night."""
        assert soon(lambda: all(held(node).get(night) for node in nodes), PATIENCE)
        job = ["--program", self.root / "nets.tw", "--read", night]
        self.consortium.open(f"of-{night}", nodes, job)
        return table(nodes[-1], f"of-{night}", "net")


def beside(package: Package, build: str) -> str:
    """This release's binary, in a package of its own that has this build of the last release."""
    package.place(f"{build}/{LAST}", built(build))
    return str(package.place(f"{build}/{OWN}", package.bank))


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Clock:
    return Clock(monkeypatch, tmp_path)


@pytest.mark.parametrize(
    ("kills", "mixed"),
    [(False, False), (True, False), (True, True)],
    ids=["healthy", "kills", "mixed-builds"],
)
def test_a_series_and_its_outsiders_go_on_and_nothing_is_lost(
    consortium: Consortium, package: Package, clock: Clock, kills: bool, mixed: bool
) -> None:
    old = Recorded(consortium, package, clock, "fifth-settled")
    alder, birch, cedar, dogwood = nodes = old.nodes
    ready, (first, second, _) = nodes[:3], old.nights
    if mixed:
        dogwood.binary = beside(package, LAST_RELEASE)
        old.supervisor.binary = beside(package, PACKAGED)
    start(nodes)
    before = each(old.seen_by, nodes)
    old.outsiders_have(first, NETS)
    assert release_of(old.fund) == release_of(old.supervisor) == LAST
    late_token = alder.token("read")
    stage(ready, OWN)
    back_up(alder)
    start([alder])
    alder.ok("token", "revoke", "weak")

    def strike(node: Node) -> None:
        steps = ["the test run is over", "a quorum has switched", f"Upgraded({OWN})"]
        for step in [steps[nodes.index(node)], "converting the archive"]:
            logs(node, step)
            node.kill()
            node.start()

    old.approve(ready)
    if kills:
        each(strike, ready)
    wait(ready, OWN)
    assert 'series=["nightly", "rolling"]' in alder.log.read_text()
    assert is_outdated(dogwood) and old.seen_by(dogwood) == before[3]
    stage([dogwood], OWN)
    wait([dogwood], OWN)
    assert each(old.seen_by, nodes) == before
    # A filer that has only the last release's wheel sends nothing, and is told what to install.
    stale = Node(old.fund.folder, str(package.place(f"stale/{LAST}", built(LAST_OUTSIDER))))
    refused = stale.answer("filer", "submit", old.root / "fund.csv", "--session", second, *old.via)
    assert refused.returncode == OUTDATED and version(OWN) in refused.stderr, refused
    old.outsiders_have(first, NETS)
    assert old.ask(first, nodes) == NETS

    # A backup of the last release's folder. Then a lost disk, and the records of that release.
    restore(alder)
    alder.start()
    stage([alder], OWN)
    wait([alder], OWN)
    assert old.seen_by(alder) == before[0]
    alder.ok("--token-file", old.root / "ledger.token", "results")
    for token in [old.root / "revoked.token", late_token]:
        assert alder.answer("--token-file", token, "results").returncode == REFUSED
    cedar.lose_disk()
    start([cedar])
    cedar.ok("recover", "--key", cedar.folder / "keys/recovery.secret")
    assert old.seen_by(cedar) == before[2]

    # This night was open at the switch.
    each(lambda node: node.ok("watch", second, "--until", "open"), nodes)
    consortium.file(second, nodes)
    old.file_for_the_fund(second)
    # So was the publication that awaited reviews, which the night after it takes.
    each(lambda node: node.ok("schedule", "review", "nightly", "--revision", 2, "--yes"), nodes)
    tables = ["--catalogue", old.root / "today.csv", "--register", old.root / "register.csv"]
    tables += ["--holidays-file", old.root / "holidays.txt", "--revision", 2]
    old.publisher.ok("publish", "nightly", *tables, *old.via)
    old.close(second, nodes, ["acme/fx,1277.00", "acme/rates,0.00", "zen/fx,0.00"])
    birch.ok("watch", old.nights[2], "--until", "open")
    birch.ok("submit", old.nights[2], consortium.write("new.csv", "cell,amount\nzen/rates,50.00\n"))
    assert {release_of(it) for it in [*nodes, old.fund, old.supervisor, old.publisher]} == {OWN}
    assert (old.fund.folder / "filer.salt").exists()


def test_a_bank_that_was_killed_in_mid_night_needs_only_this_release(
    consortium: Consortium, package: Package, clock: Clock
) -> None:
    old = Recorded(consortium, package, clock, "fifth-midnight")
    *ready, dogwood = nodes = old.nodes
    second = old.nights[1]
    # It is alone, so it learns nothing.
    dogwood.start()
    before = old.seen_by(dogwood)
    dogwood.kill()
    old.close(second, ready, NETS)
    # The switch would wait for its shares of what was kept without it.
    assert soon(lambda: all(held(node).get(second) for node in ready), PATIENCE)
    for night in ready[0].json("kept"):
        if night["state"] == "kept" and "dogwood" not in night["holders"]:
            each(lambda node, name=night["name"]: node.ok("forget", name), ready)
    stage(ready, OWN)
    old.approve(ready)
    wait(ready, OWN)

    shutil.rmtree(package.root / f"lib/{LAST}")
    start([dogwood])
    assert release_of(dogwood) == OWN and old.seen_by(dogwood) == before
    assert table(dogwood, "sealed", "power") == table(ready[0], "sealed", "power")
    assert "dogwood,counted" in table(dogwood, second, "contributors")
    dogwood.ok("receipt", second)
    assert old.ask(old.nights[0], nodes) == NETS
    old.outsiders_have(second, NETS)


@pytest.mark.parametrize(
    ("first", "build"), [(1, LAST_RELEASE), (2, LAST_RELEASE), (3, LAST_RELEASE), (1, PACKAGED)]
)
def test_a_recorded_folder_opens_whole_after_a_kill_at_each_write_of_the_switch(
    consortium: Consortium, package: Package, clock: Clock, first: int, build: str
) -> None:
    old = Recorded(consortium, package, clock, "fifth-settled")
    *others, dogwood = nodes = old.nodes
    dogwood.binary = beside(package, build)
    start(nodes)
    before, old_store = old.seen_by(dogwood), dogwood.json("status")["roster"]
    stage(nodes, OWN)
    back_up(dogwood)
    old.approve(others)
    wait(others, OWN)
    for _ in kills_at_syncs(dogwood, OWN, old_store, first, old.root):
        assert old.seen_by(dogwood) == before
    assert old.ask(old.nights[0], nodes) == NETS


def test_a_filers_key_alone_gets_no_label_of_the_last_release(
    consortium: Consortium, package: Package, clock: Clock
) -> None:
    old = Recorded(consortium, package, clock, "fifth-settled")
    night, book = old.nights[0], old.root / "fund.csv"
    start(old.nodes)
    stage(old.nodes, OWN)
    old.approve(old.nodes)
    wait(old.nodes, OWN)
    thief = Node(old.root / "thief", old.fund.binary)
    shutil.copytree(old.fund.folder, thief.folder, ignore=shutil.ignore_patterns("nights"))
    proof = old.fund.folder / "nights" / night / "proof.json"
    assert not proof.exists()
    assert f"counted in {night}" in old.file_for_the_fund(night) and proof.exists()
    for command in [["submit", book, "--session", night], ["report", night]]:
        done = thief.answer("filer", *command, *old.via)
        assert done.returncode == 1 and "only to the folder" in done.stderr, done
    assert not list(thief.folder.rglob(proof.name))


def test_the_last_releases_filer_blames_no_listener_that_withholds_its_label(
    consortium: Consortium, package: Package, clock: Clock
) -> None:
    old = Recorded(consortium, package, clock, "fifth-settled")
    alder, night = old.nodes[0], old.nights[0]
    start(old.nodes)
    stage(old.nodes, OWN)
    old.approve(old.nodes)
    wait(old.nodes, OWN)
    alder.kill()
    os.mkfifo(pipe := old.root / "pipe.csv")
    submit = ["filer", "submit", pipe, "--session", night, "--timeout", 30, old.via[0]]
    with running(old.fund, *submit) as job:
        # It reads the book once it has stopped seeking the night, and so asking for the release.
        with pipe.open("w") as book:
            start([alder])
            book.write((old.root / "fund.csv").read_text())
        assert job.wait(PATIENCE) in (UNAVAILABLE, TIMEOUT)
    assert release_of(old.fund) == LAST
    assert f"counted in {night}" in old.file_for_the_fund(night)
