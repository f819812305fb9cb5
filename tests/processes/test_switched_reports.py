"""What a report has said, it says after a switch from an earlier release, or a lost disk."""

import csv
import re
import time
from pathlib import Path

import pytest
from clock import Clock
from codes import REFUSED
from consortium import PATIENCE, Consortium, Node, each, order, soon, start, utc
from releases import OWN, Package, fail_reads, switch_to, switch_to_this_release
from steps import DAY, warnings
from test_recovery import positions
from test_staging_readiness import found_on_release_six, found_on_the_last_release


def changes(node: Node, night: str) -> set[str]:
    node.ok("report", night, "--out", saved := node.folder.with_suffix(".csv"))
    return {row["change"] for row in csv.DictReader(saved.read_text().splitlines())} - {""}


def without_the_last_bank(
    consortium: Consortium, night: str, nodes: list[Node], book: Path | None = None
) -> None:
    consortium.open(night, nodes)
    consortium.file(night, nodes[:-1], book)
    consortium.finish(night, nodes)


def let_ten_days_pass(nodes: list[Node], clock: Clock) -> None:
    # A night's term begins at the next sweep. One comes every 5 s, and nothing shows it.
    time.sleep(15)
    clock.set(time.time(), nodes)


def discard_an_unconfirmed_breachs_night(
    consortium: Consortium, nodes: list[Node], clock: Clock
) -> None:
    """The clock must have been set back by ten days."""
    consortium.night("night-1", nodes)
    let_ten_days_pass(nodes, clock)
    for night in ["night-2", "night-3"]:
        without_the_last_bank(consortium, night, nodes)
    discard_the_first_night(nodes, clock)
    assert changes(nodes[0], "night-3") == {"unconfirmed"}


def discard_the_first_night(nodes: list[Node], clock: Clock) -> None:
    # A later night's term may begin at the clock that is set back, and must not end too.
    each(lambda node: node.configure(keep_results='"100s"'), nodes)
    clock.set(time.time() - 5 * DAY, nodes)
    assert soon(lambda: all(it.run("result", "night-1").returncode == 4 for it in nodes), PATIENCE)
    each(lambda node: node.configure(keep_results='"400d"'), nodes)
    clock.set(time.time(), nodes)


def test_a_breach_stays_unconfirmed_although_its_night_is_discarded(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    clock.move(time.time() - 10 * DAY)
    alder, *_ = nodes = found_on_release_six(consortium, package)
    discard_an_unconfirmed_breachs_night(consortium, nodes, clock)
    switch_to_this_release(nodes)
    assert alder.json("report", "night-2")["previous"] == "night-1"
    without_the_last_bank(consortium, "night-4", nodes)
    for night in ["night-4", "night-3", "night-2"]:
        assert changes(alder, night) == {"unconfirmed"}


def test_the_oldest_report_keeps_its_night_before_at_the_switch(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    clock.move(time.time() - 10 * DAY)
    alder, *_ = nodes = found_on_release_six(consortium, package)

    def open_with(night: str, limits: dict[str, int], amounts: dict[str, int]) -> Path:
        rows = "".join(f"{cell},{cell}s,{limit}\n" for cell, limit in limits.items())
        catalogue = consortium.write("limits.csv", f"cell,group,limit\n{rows}")
        consortium.open(night, nodes, ["--catalogue", catalogue])
        rows = "".join(f"{cell},{amount}\n" for cell, amount in amounts.items())
        return consortium.write("amounts.csv", f"cell,amount\n{rows}")

    limits = dict.fromkeys(["new", "continuing", "cured", "limit-raised"], 10)
    amounts = dict.fromkeys(limits, 5)
    book = open_with("night-1", limits | {"removed": 10}, amounts | {"new": 1, "removed": 5})
    consortium.file("night-1", nodes, book)
    consortium.finish("night-1", nodes)
    let_ten_days_pass(nodes, clock)
    book = open_with("night-2", limits | {"limit-raised": 99}, amounts | {"cured": 1})
    consortium.file("night-2", nodes, book)
    consortium.finish("night-2", nodes)
    each(lambda node: node.ok("report", "night-2"), nodes)
    discard_the_first_night(nodes, clock)

    rows = alder.json("report", "night-2", "--show", "all")["rows"]
    assert changes(alder, "night-2") == {*limits, "removed"}
    switch_to_this_release(nodes)
    report = alder.json("report", "night-2", "--show", "all")
    assert report["previous"] == "night-1"
    assert sorted(map(str, report["rows"])) == sorted(map(str, rows))


def test_a_read_error_during_the_switch_loses_nothing(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *others = nodes = found_on_the_last_release(consortium, package)
    consortium.open("monday", nodes)
    consortium.file("monday", others)
    book = consortium.write("odd.csv", "cell,amount\nacme/new,345.67\nacme/fx,321.00\n")
    alder.ok("submit", "monday", book, "--unknown", "set-aside")
    consortium.finish("monday", nodes)
    alder.ok("report", "monday")
    alder.kill()
    switch_to(OWN, others)
    (alder.folder / "release").write_text(f"{OWN}\n")
    fault = fail_reads(monkeypatch, consortium.root)
    fault.touch()
    alder.log.write_text("")
    alder.start()
    assert soon(lambda: re.search("listening|cannot be read", alder.log.read_text()), PATIENCE)
    alder.kill()
    fault.unlink()
    start([alder])
    assert warnings(alder, "monday") == ["set-aside"]
    assert ("acme", "acme/fx", "321.00") in positions(alder, "monday")


def test_the_notes_of_release_six_come_through_whole(
    consortium: Consortium, package: Package
) -> None:
    alder, *others = nodes = found_on_release_six(consortium, package)
    grosses = {"monday": "345.67", "tuesday": "76.54"}
    for night, gross in grosses.items():
        consortium.open(night, nodes)
        consortium.file(night, others)
        for revision, amount in [(1, "1.00"), (2, gross)]:
            rows = f"cell,amount\nacme/new,{amount}\nacme/fx,{revision}0.00\n"
            book = consortium.write("odd.csv", rows)
            alder.ok("submit", night, book, "--unknown", "set-aside", "--revision", revision)
    consortium.finish("monday", nodes)
    for revision in [7, 3]:
        late = alder.answer("submit", "monday", consortium.book("1.00"), "--revision", revision)
        assert late.returncode == REFUSED, late
    assert warnings(alder, "monday") == ["late-correction", "set-aside"]
    consortium.finish("tuesday", nodes)
    switch_to_this_release(nodes)

    def check() -> None:
        assert warnings(alder, "monday") == ["late-correction", "set-aside"]
        assert "Revision 7 of alder's" in alder.ok("report", "monday")
        assert warnings(alder, "tuesday") == ["set-aside"]
        for night, gross in grosses.items():
            assert f"a gross of {gross}" in alder.ok("report", night)

    check()
    alder.kill()
    start([alder])
    check()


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
    switch_to(OWN, nodes)

    assert warnings(alder, "monday") == ["damaged-notes"]
    alder.ok("recover", "--key", alder.folder / "keys/recovery.secret")
    assert warnings(alder, "monday") == ["set-aside"]


def test_a_breach_stays_unconfirmed_if_the_disk_is_lost_right_after_the_discard(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    clock.move(time.time() - 10 * DAY)
    alder, *others = nodes = consortium.found()
    consortium.night("night-1", nodes)
    let_ten_days_pass(nodes, clock)
    without_the_last_bank(consortium, "night-2", nodes)
    assert changes(alder, "night-2") == {"unconfirmed"}
    each(lambda node: node.configure(keep_results='"50s"'), nodes)
    clock.set(time.time() - 5 * DAY, nodes)
    assert soon(lambda: alder.run("result", "night-1").returncode == REFUSED, PATIENCE)
    alder.lose_disk()
    assert soon(lambda: all(it.run("result", "night-1").returncode for it in others), PATIENCE)
    start([alder])
    alder.ok("recover", "--key", alder.folder / "keys/recovery.secret")
    assert changes(alder, "night-2") == {"unconfirmed"}


def test_recover_misses_no_night_that_is_past_the_banks_own_term(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, then = Clock(monkeypatch, consortium.root), time.time() - 10 * DAY
    clock.move(then)
    alder, *others = nodes = consortium.found()
    consortium.night(night := utc("night-%F", then), nodes)
    let_ten_days_pass(nodes, clock)
    alder.ok(*order("night", time.time() + 7200), *consortium.clearing)
    alder.lose_disk()
    each(lambda node: node.configure(keep_results='"50s"'), others)
    clock.set(time.time(), others)
    assert soon(lambda: all(it.run("result", night).returncode for it in others), PATIENCE)
    for term, code in [("400d", REFUSED), ("7d", 0)]:
        alder.configure(keep_results=f'"{term}"')
        clock.set(time.time(), [alder])
        done = alder.answer("recover", "--key", alder.folder / "keys/recovery.secret")
        assert (done.returncode, night in done.stderr) == (code, bool(code)), done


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


def test_a_backups_night_does_not_stand_in_for_a_later_one_that_is_discarded(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    clock.move(time.time() - 10 * DAY)
    alder, *_ = nodes = consortium.found()
    without_the_last_bank(consortium, "night-0", nodes, consortium.book("400.00"))
    # A reseal returns once the node has looked over its results, and its records are stored.
    alder.ok("recover", "--reseal")
    alder.back_up()
    start([alder])
    discard_an_unconfirmed_breachs_night(consortium, nodes, clock)
    alder.ok("recover", "--reseal")
    alder.lose_disk()
    start([alder])
    alder.ok("recover", "--key", alder.folder / "keys/recovery.secret")
    assert [alder.answer("result", it).returncode for it in ("night-0", "night-1")] == [0, REFUSED]
    assert changes(alder, "night-2") == changes(alder, "night-3") == {"unconfirmed"}


def test_a_report_is_made_again_once_its_night_before_is_back(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    clock.move(time.time() - 10 * DAY)
    alder, birch, *others = nodes = consortium.found()
    consortium.night("night-1", nodes)
    let_ten_days_pass(nodes, clock)
    for night in ["night-2", "night-3"]:
        without_the_last_bank(consortium, night, nodes)
    discard_the_first_night(others, clock)
    alder.lose_disk()
    birch.kill()
    start([alder])
    alder.ok("result", "night-3", "--wait")
    assert "unconfirmed" not in changes(alder, "night-3")
    start([birch])
    assert soon(lambda: alder.run("result", "night-1").returncode == 0, PATIENCE)
    assert changes(alder, "night-3") == changes(alder, "night-2") == {"unconfirmed"}
