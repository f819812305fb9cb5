"""What a report has said, it says after a switch from the last release, or a lost disk."""

import csv
import time

import pytest
from clock import Clock
from consortium import PATIENCE, Consortium, Node, each, soon, start
from releases import OWN, Package
from steps import DAY
from test_packaged_release import switch_to_this_release
from test_staging_readiness import found_on_the_last_release


def changes(node: Node, night: str) -> set[str]:
    node.ok("report", night, "--out", saved := node.folder.with_suffix(".csv"))
    return {row["change"] for row in csv.DictReader(saved.read_text().splitlines())} - {""}


def without_the_last_bank(consortium: Consortium, night: str, nodes: list[Node]) -> None:
    consortium.open(night, nodes)
    consortium.file(night, nodes[:-1])
    consortium.finish(night, nodes)


def discard_an_unconfirmed_breachs_night(
    consortium: Consortium, nodes: list[Node], clock: Clock
) -> None:
    """The clock must have been set back by ten days."""
    consortium.night("night-1", nodes)
    # Its term begins at the next sweep. One comes every 5 s, and nothing shows it.
    time.sleep(15)
    clock.set(time.time(), nodes)
    for night in ["night-2", "night-3"]:
        without_the_last_bank(consortium, night, nodes)
    each(lambda node: node.configure(keep_results='"1s"'), nodes)
    clock.set(time.time() - 5 * DAY, nodes)
    assert soon(lambda: all(it.run("result", "night-1").returncode == 4 for it in nodes), PATIENCE)
    each(lambda node: node.configure(keep_results='"400d"'), nodes)
    clock.set(time.time(), nodes)
    assert changes(nodes[0], "night-3") == {"unconfirmed"}


def test_a_breach_stays_unconfirmed_although_its_night_is_discarded(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    clock.move(time.time() - 10 * DAY)
    alder, *_ = nodes = found_on_the_last_release(consortium, package)
    discard_an_unconfirmed_breachs_night(consortium, nodes, clock)
    switch_to_this_release(nodes)
    without_the_last_bank(consortium, "night-4", nodes)
    for night in ["night-4", "night-3", "night-2"]:
        assert changes(alder, night) == {"unconfirmed"}


def test_notes_that_were_damaged_before_the_switch_are_missed_aloud(
    consortium: Consortium, package: Package
) -> None:
    alder, *others = nodes = found_on_the_last_release(consortium, package)
    consortium.open("monday", nodes)
    consortium.file("monday", others)
    book = consortium.write("odd.csv", "cell,amount\nacme/new,345.67\nacme/fx,10.00\n")
    alder.ok("submit", "monday", book, "--unknown", "set-aside")
    consortium.finish("monday", nodes)
    packs = (alder.folder / f"data/archive/release-{OWN - 1}").glob("*.pack")
    damaged = [pack for pack in packs if b"345.67" in pack.read_bytes()]
    assert damaged
    for pack in damaged:
        with pack.open("r+b") as file:
            file.seek(file.read().index(b"345.67"))
            file.write(b"2")
    switch_to_this_release(nodes)

    def warnings() -> list[str]:
        return [warning["kind"] for warning in alder.json("report", "monday")["warnings"]]

    assert warnings() == ["damaged-notes"]
    alder.ok("recover", "--key", alder.folder / "keys/recovery.secret")
    assert warnings() == ["set-aside"]


def test_a_breach_whose_night_is_discarded_stays_unconfirmed_after_a_lost_disk(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    clock.move(time.time() - 10 * DAY)
    alder, *_ = nodes = consortium.found()
    discard_an_unconfirmed_breachs_night(consortium, nodes, clock)
    without_the_last_bank(consortium, "night-4", nodes)
    alder.lose_disk()
    start([alder])
    alder.ok("report", "night-4")
    alder.ok("recover", "--key", alder.folder / "keys/recovery.secret")
    assert changes(alder, "night-4") == {"unconfirmed"}
