"""The staged switch from the last release's own binaries to this build.

The folders are those that it recorded. `run_a_series` and `Extras` in
`tests/golden/folders/record.py` tell their story.
"""

import json
import re
import shutil
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import pytest
from clock import Clock
from consortium import PATIENCE, Consortium, Node, each, order, soon, start, utc
from releases import (
    LAST_OUTSIDER,
    LAST_RELEASE,
    OWN,
    PACKAGED,
    PACKAGED_OUTSIDER,
    Package,
    built,
    is_outdated,
    logs,
    manifest,
    release_of,
    stage,
    switch_to,
    switch_to_this_release,
    version,
    wait,
)
from test_kept import held, table
from test_old_folders import assert_reads_the_same
from test_staging_faults import back_up, kills_at_syncs, restore

pytestmark = pytest.mark.usefixtures("own_network")

LAST, REFUSED, OUTDATED = OWN - 1, 4, 7
SERVES_THE_LAST_RELEASE = manifest("tidewater")["clients_from"] <= LAST
"""Whether outsiders may stay on the last release after the switch."""
NETS = ["acme/fx,2371.30", "acme/rates,7.25", "zen/fx,-19.50"]
"""Of the recorded books of the four banks and the two filers."""
PORTS = range(19414, 19418)
"""Those of the recorded listeners."""


class Recorded:
    """A recorded consortium with this build's package, soon after its first night."""

    def __init__(
        self, consortium: Consortium, package: Package, clock: Clock, case: str, build: str
    ) -> None:
        self.consortium, self.root, self.clock = consortium, consortium.root, clock
        package.place(f"lib/{LAST}", built(build))
        self.nodes = consortium.unpack(case)
        each(lambda node: node.configure(compute_threads="2"), self.nodes)
        self.via = [f"--via=http://127.0.0.1:{port}" for port in PORTS]
        # The outsiders have this build's wheel, which runs the last release until the switch.
        package.place(f"wheel/{LAST}", built(PACKAGED_OUTSIDER))
        wheel = str(package.place(f"wheel/{OWN}", built("tidewater-outsider")))
        self.outsiders = [
            Node(self.root / name, wheel) for name in ["fund", "trust", "supervisor", "sec"]
        ]
        self.fund, self.trust, self.supervisor, self.publisher = self.outsiders
        self.cutoffs: dict[str, int] = json.loads((self.root / "nights.json").read_text())
        self.nights = list(self.cutoffs)
        clock.move(self.cutoffs[self.nights[0]] + 600)

    def sessions_of(self, night: str) -> list[str]:
        """A night, and that of the series which reads it."""
        return [night, night.replace("nightly", "rolling")]

    def seen_by(self, node: Node) -> dict[str, str]:
        """The bank's tables, reports and receipts of the recorded sessions, which all verify."""
        out = self.root / f"{node.folder.name}-saw"
        shutil.rmtree(out, ignore_errors=True)
        clearing = ["monday", self.nights[0]]
        filed = [*clearing, "tuesday", "wide", "wrapping"]
        for name in {*filed, *self.sessions_of(self.nights[0]), "query"}:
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
        """Passes a night's cut-off. Its reader gets these nets, and its filers their proofs."""
        self.clock.set(self.cutoffs[night] + 1, nodes)
        for name in self.sessions_of(night):
            each(lambda node, name=name: node.ok("result", name, "--wait"), nodes)
        self.outsiders_have(night, nets)

    def outsiders_have(self, night: str, nets: list[str]) -> None:
        shutil.rmtree(out := self.root / "fetched")
        self.supervisor.ok("reader", "fetch", night, "--wait", "--out", out, *self.via)
        assert (out / "nets.csv").read_text().splitlines()[1:] == nets
        for filer, book in [(self.fund, "fund.csv"), (self.trust, "export.csv")]:
            repeat = partial(self.file, filer, night)
            assert soon(lambda repeat=repeat: f"counted in {night}" in repeat(), PATIENCE)
            own = ["--book", self.root / book]
            filer.ok("filer", "verify", night, *own)
            filer.ok("filer", "report", night, *own, "--out", out / f"of-{book}", *self.via)

    def file(self, filer: Node, night: str) -> str:
        """Files a filer's recorded book. That of `trust` is a correction, and needs its layout."""
        book = ["export.csv", "--replace"] if filer is self.trust else ["fund.csv"]
        return filer.ok(
            "filer", "submit", self.root / book[0], *book[1:], "--session", night, *self.via
        )

    def ask(self, night: str, nodes: Sequence[Node]) -> list[str]:
        return ask(self.consortium, night, nodes)


def ask(consortium: Consortium, night: str, nodes: Sequence[Node]) -> list[str]:
    """A new query's nets of a kept night."""
    assert soon(lambda: all(held(node).get(night) for node in nodes), PATIENCE)
    job = ["--program", consortium.root / "nets.tw", "--read", night]
    consortium.open(f"of-{night}", nodes, job)
    return table(nodes[-1], f"of-{night}", "net")


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Clock:
    return Clock(monkeypatch, tmp_path)


def take_the_bug_fix_build(package: Package, nodes: Sequence[Node]) -> None:
    package.place(f"packaged/{LAST}", built(PACKAGED))
    packaged = str(package.place(f"packaged/{OWN}", package.bank))
    for node in nodes:
        node.binary = packaged


@pytest.mark.parametrize(
    ("packaged", "kills"),
    [([], True), ([1, 3], True), ([0, 1, 2, 3], False)],
    ids=["first-build", "mixed-builds", "healthy"],
)
def test_a_series_and_its_outsiders_go_on_and_nothing_is_lost(
    consortium: Consortium, package: Package, clock: Clock, packaged: list[int], kills: bool
) -> None:
    old = Recorded(consortium, package, clock, "seventh-settled", LAST_RELEASE)
    alder, birch, cedar, dogwood = nodes = old.nodes
    ready, (first, second, third) = nodes[:3], old.nights
    take_the_bug_fix_build(package, [nodes[index] for index in packaged])
    start(nodes)
    before, audited = each(old.seen_by, nodes), (alder.folder / "audit.log").read_text()
    old.outsiders_have(first, NETS)
    assert {release_of(outsider) for outsider in old.outsiders} == {LAST}
    late_token = alder.token("read")
    birch.ok(*order("cleared", old.cutoffs[third]), *consortium.clearing)
    stage(ready, OWN)
    for node in [alder, birch]:
        back_up(node)
        start([node])
    alder.ok("token", "revoke", "weak")
    birch.ok("schedule", "clear", "cleared")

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
    assert re.search(r'series=\[.*"nightly"', alder.log.read_text())
    assert is_outdated(dogwood) and old.seen_by(dogwood) == before[3]
    stage([dogwood], OWN)
    wait([dogwood], OWN)
    assert each(old.seen_by, nodes) == before
    each(assert_reads_the_same, nodes)
    assert (alder.folder / "audit.log").read_text().startswith(audited)
    assert "only its certificate" in birch.answer("result", "discarded").stderr
    alder.ok("result", "discarded")
    old.outsiders_have(first, NETS)
    assert old.ask(first, nodes) == NETS

    # Backups of the last release's folders. Then a lost disk, and the records of that release.
    for node in [alder, birch]:
        restore(node)
        node.start()
        stage([node], OWN)
        wait([node], OWN)
        node.ok("status", "--wait")
        assert old.seen_by(node) == before[nodes.index(node)]
    alder.ok("--token-file", old.root / "ledger.token", "results")
    assert alder.json("audit", "verify")["unsigned_lines"] == 0
    for token in [old.root / "revoked.token", late_token]:
        assert alder.answer("--token-file", token, "results").returncode == REFUSED
    assert "no standing order" in birch.ok("schedule", "show", "cleared")
    assert "negate = Side=Short" in alder.json("schedule", "show", "export")["layout"]
    cedar.lose_disk()
    start([cedar])
    cedar.ok("recover", "--key", cedar.folder / "keys/recovery.secret")
    assert old.seen_by(cedar) == before[2]

    # This night was open at the switch. Alder reads its book by a layout of the last release.
    each(lambda node: node.ok("watch", second, "--until", "open"), nodes)
    alder.ok("submit", second, old.root / "export.csv", "--layout", old.root / "export-layout.txt")
    consortium.file(second, nodes[1:])
    old.file(old.trust, second)
    # A filer that has only the last release's wheel is served, or else told what to install.
    stale = Node(old.fund.folder, str(package.place(f"stale/{LAST}", built(LAST_OUTSIDER))))
    filed = stale.answer("filer", "submit", old.root / "fund.csv", "--session", second, *old.via)
    if SERVES_THE_LAST_RELEASE:
        assert filed.returncode == 0, filed
    else:
        assert filed.returncode == OUTDATED and version(OWN) in filed.stderr, filed
    old.file(old.fund, second)
    # The publication that awaited reviews has crossed too, and the night after takes it.
    each(lambda node: node.ok("schedule", "review", "nightly", "--revision", 2, "--yes"), nodes)
    tables = ["--catalogue", old.root / "today.csv", "--register", old.root / "register.csv"]
    tables += ["--holidays-file", old.root / "holidays.txt", "--revision", 2]
    old.publisher.ok("publish", "nightly", *tables, *old.via)
    old.close(second, nodes, ["acme/fx,3378.00", "acme/rates,14.50", "zen/fx,-23.00"])
    birch.ok("watch", third, "--until", "open")
    birch.ok("submit", third, consortium.write("new.csv", "cell,amount\nzen/rates,50.00\n"))
    assert {release_of(node) for node in nodes} == {OWN}
    assert SERVES_THE_LAST_RELEASE or set(map(release_of, old.outsiders)) == {OWN}


def test_a_bank_that_was_killed_in_mid_night_needs_only_this_release(
    consortium: Consortium, package: Package, clock: Clock
) -> None:
    old = Recorded(consortium, package, clock, "seventh-midnight", PACKAGED)
    *ready, dogwood = nodes = old.nodes
    second = old.nights[1]
    # It is alone, so it learns nothing.
    dogwood.start()
    before = old.seen_by(dogwood)
    dogwood.kill()
    old.close(second, ready, NETS)
    switch_to(OWN, ready)

    shutil.rmtree(package.root / f"lib/{LAST}")
    start([dogwood])
    assert release_of(dogwood) == OWN and old.seen_by(dogwood) == before
    assert table(dogwood, "sealed", "power") == table(ready[0], "sealed", "power")
    assert "dogwood,counted" in table(dogwood, second, "contributors")
    dogwood.ok("receipt", second)
    assert old.ask(old.nights[0], nodes) == NETS
    old.outsiders_have(second, NETS)


@pytest.mark.parametrize("first", [1, 2, 3])
@pytest.mark.long
def test_a_recorded_folder_opens_whole_after_a_kill_at_each_write_of_the_switch(
    consortium: Consortium, package: Package, clock: Clock, first: int
) -> None:
    old = Recorded(consortium, package, clock, "seventh-settled", PACKAGED)
    *others, dogwood = nodes = old.nodes
    start(nodes)
    before, old_store = old.seen_by(dogwood), dogwood.json("status")["roster"]
    stage(nodes, OWN)
    back_up(dogwood)
    old.approve(others)
    wait(others, OWN)
    for _ in kills_at_syncs(dogwood, OWN, old_store, first, old.root):
        assert old.seen_by(dogwood) == before
    assert old.ask(old.nights[0], nodes) == NETS


def test_a_series_of_release_six_and_its_outsiders_go_on_after_every_switch(
    consortium: Consortium, package: Package, clock: Clock
) -> None:
    package.add_earlier()
    old = Recorded(consortium, package, clock, "sixth-settled", PACKAGED)
    nodes, (first, second, _) = old.nodes, old.nights
    start(nodes)
    before = each(old.seen_by, nodes)
    switch_to_this_release(nodes)
    assert each(old.seen_by, nodes) == before
    each(assert_reads_the_same, nodes)
    assert old.ask(first, nodes) == NETS
    old.outsiders_have(first, NETS)
    each(lambda node: node.ok("watch", second, "--until", "open"), nodes)
    consortium.file(second, nodes)
    old.file(old.trust, second)
    old.file(old.fund, second)
    old.close(second, nodes, ["acme/fx,2477.50", "acme/rates,7.25", "zen/fx,-11.50"])


def test_a_draft_of_release_six_shows_its_figures_without_the_salt(
    consortium: Consortium, package: Package, clock: Clock
) -> None:
    package.add_earlier()
    old = Recorded(consortium, package, clock, "sixth-settled", PACKAGED)
    root, fund, night = old.root, old.fund, old.nights[0]
    (fund.folder / "release").write_text(f"{OWN}\n")
    (fund.folder / "filer.salt").unlink()
    verify = ["filer", "verify", night, "--book", root / "fund.csv"]
    fund.ok(*verify)
    (draft,) = (fund.folder / "nights" / night).glob("*.draft")
    draft.unlink()
    assert "filer.salt" in fund.answer(*verify).stderr


def test_a_filers_key_alone_gets_no_label_of_release_five(
    consortium: Consortium, package: Package, clock: Clock
) -> None:
    package.add_earlier(5)
    nodes, root = consortium.unpack("fifth-settled"), consortium.root
    night, cutoff = next(iter(json.loads((root / "nights.json").read_text()).items()))
    clock.set(cutoff + 600, nodes)
    switch_to_this_release(nodes)
    fund, thief = (Node(root / name, "tidewater-outsider") for name in ["fund", "thief"])
    (fund.folder / "release").write_text(f"{OWN}\n")
    shutil.copytree(fund.folder, thief.folder, ignore=shutil.ignore_patterns("nights"))
    via = [f"--via=http://127.0.0.1:{port}" for port in PORTS]
    submit = ["submit", root / "fund.csv", "--session", night]
    proof = fund.folder / "nights" / night / "proof.json"
    assert not proof.exists()
    assert f"counted in {night}" in fund.ok("filer", *submit, *via) and proof.exists()
    for command in [submit, ["report", night]]:
        done = thief.answer("filer", *command, *via)
        assert done.returncode == 1 and "only to the folder" in done.stderr, done
    assert not list(thief.folder.rglob(proof.name))
