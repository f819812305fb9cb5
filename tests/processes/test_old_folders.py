"""Folders of the first six releases open whole, by the steps of `docs/reference/older-folders.md`.

The package's binary of release 6 converts the earlier ones, and each later release takes over.
`tests/golden/folders/record.py` tells each folder's story.
"""

import http.client
import json
import re
import shutil
import socket
import time
from collections.abc import Sequence
from typing import Any

import pytest
from clock import Clock
from consortium import PATIENCE, RECORDED, Consortium, Node, each, soon, start, switch
from releases import (
    CONVERTER,
    EARLIER,
    OWN,
    SEVEN,
    Package,
    copy_folder,
    follow_to_this_release,
    is_outdated,
    release_of,
    stage,
    switch_to,
    switch_to_this_release,
    wait,
)

pytestmark = pytest.mark.usefixtures("own_network")

FLAG_DAY_CASES = sorted(
    path.name.removesuffix(".tar.xz")
    for path in RECORDED.glob("*.tar.xz")
    if re.fullmatch(r"((second|third|fourth)-)?\w+\.tar\.xz", path.name)
)


def get(node: Node, path: str) -> Any:
    """What the node answers to the folder's owner."""
    connection = http.client.HTTPConnection("localhost")
    connection.sock = socket.socket(socket.AF_UNIX)
    try:
        connection.sock.connect(str(node.folder / "admin.sock"))
        connection.request("GET", path)
        return json.load(connection.getresponse())
    finally:
        connection.close()


def covers(new: Any, old: Any) -> bool:
    """Whether `new` says all that `old` did. Objects may have gained fields."""
    if isinstance(new, dict) and isinstance(old, dict):
        return all(key in new and covers(new[key], value) for key, value in old.items())
    if isinstance(new, list) and isinstance(old, list):
        return len(new) == len(old) and all(map(covers, new, old))
    # The first releases gave exact figures as numbers, where they are now text.
    return bool(new == old or (isinstance(old, int) and new == str(old)))


def as_it_reads_today(kind: str, text: str) -> Any:
    """A recorded answer, without what later releases have corrected."""
    old = json.loads(text)
    if kind == "schedule" and old:
        timetable = old["timetable"]
        if cutoff := timetable.pop("cutoff_utc", None):
            timetable["cutoff"] = f"{cutoff} UTC"
        return {"timetable": timetable}
    if kind == "evidence":
        return {part: old[part] for part in ["certificate", "outcome"]}
    if kind == "report":
        # The second release gave zeros for what it could not count. Those are null now.
        notes = json.dumps(old["notes"])
        if "not the clearing job" in notes:
            old["tally"] = None
        elif old["contribution"] != "counted" or "Own positions are blank" in notes:
            assert old["tally"]["own"] == 0
            old["tally"]["own"] = None
        return without_filers_note(old)
    return old


def without_filers_note(report: Any) -> Any:
    """The third release's note left the filers out of the index, which counts them."""
    return json.loads(json.dumps(report).replace("banks' and filers' pos", "banks' pos"))


def assert_reads_the_same(node: Node) -> None:
    """The node gives all that it gave when it was recorded, and its results verify."""
    node.ok("status", "--wait")
    answers = node.folder.with_suffix(".json")
    for path, text in json.loads(answers.read_text()).items() if answers.exists() else []:
        kind, new = path.rsplit("/", 1)[-1], get(node, path)
        old = as_it_reads_today(kind, text)
        if kind == "submissions" and not old:
            continue
        if kind in ("results", "rosters"):
            new = new[: len(old)]
        assert covers(without_filers_note(new), old), (node.folder.name, path, old, new)
    discarded = {"discarded"} if node.folder.name == "birch" else set()
    for name in set(names(node)) - discarded:
        out = node.folder.with_suffix(".results") / name
        shutil.rmtree(out, ignore_errors=True)
        node.ok("result", name, "--out", out)
        node.ok("verify", out)


def names(node: Node) -> list[str]:
    return [result["name"] for result in node.json("results")]


def run_a_night(consortium: Consortium, nodes: Sequence[Node]) -> None:
    consortium.night("next", nodes, [*consortium.clearing, "--disclose", "cells"])
    cells = nodes[-1].ok("result", "next", "--table", "cells")
    assert f",{300 * len(nodes)}.00," in cells


def run_the_converter(nodes: Sequence[Node]) -> None:
    start(nodes)
    each(lambda node: node.ok("status", "--wait"), nodes)
    assert {release_of(node) for node in nodes} == {CONVERTER}


def upgrade(nodes: Sequence[Node]) -> None:
    run_the_converter(nodes)
    switch_to_this_release(nodes)


def follow(node: Node) -> None:
    """The manual's steps for a bank that is behind its consortium."""
    node.start()
    follow_to_this_release(node)
    node.ok("status", "--wait")


def restore_data_alone(node: Node, backup: Node) -> None:
    """Puts an old `data/` into today's folder, and does as the node's refusal says."""
    node.kill()
    copy_folder(backup.folder / "data", node.folder / "data")
    refused = node.run("node")
    assert refused.returncode != 0 and "Write 6 to the file `release`" in refused.stderr, refused
    (node.folder / "release").write_text("6\n")
    follow(node)


@pytest.mark.parametrize("case", FLAG_DAY_CASES)
def test_a_consortium_that_is_behind_keeps_all_that_it_had(
    consortium: Consortium, package: Package, case: str
) -> None:
    package.add_earlier()
    began = time.time()
    run_the_converter(nodes := consortium.unpack(case))
    alder, *_, dogwood = nodes
    if case == "third-restored":
        # Only the old ledger knew that this draft was replaced, which the converter does not read.
        answers, path = alder.folder.with_suffix(".json"), "/v1/sessions/open/submissions"
        converted = {path: json.dumps(get(alder, path))}
        answers.write_text(json.dumps(json.loads(answers.read_text()) | converted))
    switch_to_this_release(nodes)
    run_a_night(consortium, nodes)
    each(assert_reads_the_same, nodes)
    assert names(dogwood) == names(alder)
    lineages = [[epoch["roster"] for epoch in get(node, "/v1/rosters")] for node in nodes]
    assert lineages == lineages[:1] * len(nodes)
    if case.endswith("midnight"):
        assert alder.json("status")["interrupted"] == ["lonely", "open", "sealed"]
        saved = get(alder, "/v1/sessions/open/saved")["figures"]
        assert list(map(int, saved)) == [12345, 0, -50]
        consortium.night("again", nodes, ["--from", "open"], consortium.book("273.45"))
        assert "acme,0,0,1093.80," in dogwood.ok("result", "again", "--table", "groups")
    if case == "settled":
        # The order owes no night from before its conversion. One may have come due since.
        for node in nodes:
            missing = node.json("status")["orders"][0]["missing"]
            assert missing is None or missing["cutoff_unix_s"] >= int(began), missing
    if case == "fourth-restored":
        assert [token["name"] for token in alder.json("token", "list")] == ["token"]
    if case == "third-settled":
        # No ledger of that release listed the order, so it may be a backup's.
        assert "It cannot approve" in alder.ok("schedule", "show")


@pytest.mark.parametrize(
    ("case", "cause"),
    [
        ("fourth-midnight", 'may_interrupt = ["lonely", "open", "sealed"]'),
        ("third-abandoning", "no certificate of"),
        ("fourth-voting", "change of roster"),
    ],
)
def test_the_converter_gives_up_no_receipt_or_result_unless_told(
    consortium: Consortium, package: Package, case: str, cause: str
) -> None:
    package.add_earlier()
    alder = consortium.unpack(case)[0]
    alder.configure(may_interrupt="[]")
    owner = alder.folder / "data/archive/owner"
    before = owner.read_text()
    assert cause in alder.run("node").stderr
    shutil.rmtree(package.root / f"lib/{CONVERTER}")
    assert "../6/tidewater" in alder.run("node").stderr
    assert owner.read_text() == before and not (alder.folder / "release").exists()


@pytest.mark.parametrize("case", ["settled", "second-settled", "third-settled", "fourth-settled"])
def test_a_backup_that_has_missed_every_switch_opens_whole(
    consortium: Consortium, package: Package, case: str
) -> None:
    package.add_earlier()
    *others, dogwood = consortium.unpack(case)
    backup = Node(consortium.root / "backup", dogwood.binary)
    copy_folder(dogwood.folder, backup.folder)
    upgrade(others)
    run_a_night(consortium, others)
    consortium.rotate(others[1], others)

    for restore in [follow, lambda node: restore_data_alone(node, backup)]:
        restore(dogwood)
        assert soon(lambda: names(dogwood) == names(others[0]), PATIENCE)
        assert_reads_the_same(dogwood)
        assert dogwood.ok("result", "missed", "--table", "own").endswith("-1799999999992.4700\n")
        assert dogwood.ok("result", "missed-too", "--table", "own").endswith("1905.23,1999.98\n")


def test_a_backup_of_the_fourth_release_revives_no_token_and_no_order(
    consortium: Consortium, package: Package
) -> None:
    package.add_earlier()
    upgrade(nodes := consortium.unpack("fourth-settled"))
    alder = nodes[0]
    alder.ok("token", "revoke", "token")
    alder.kill()
    copy_folder(consortium.root / "alder-backup", alder.folder)
    follow(alder.let_go())
    assert [token["name"] for token in alder.json("token", "list")] == ["ledger"]
    standing = [order for order in get(alder, "/v1/schedules") if order["revision"] is not None]
    assert [order["timetable"]["prefix"] for order in standing] == ["kept", "nightly"]


@pytest.mark.parametrize("case", ["fifth-settled", "fifth-midnight"])
def test_release_five_and_its_backup_that_has_missed_every_switch_open_whole(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch, case: str
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    package.add_earlier(5)
    nodes = consortium.unpack(case)
    *others, dogwood = nodes
    backup = Node(consortium.root / "backup", dogwood.binary)
    copy_folder(dogwood.folder, backup.folder)
    cutoffs = list(json.loads((consortium.root / "nights.json").read_text()).items())
    clock.set(cutoffs[0][1] + 600, nodes)
    if case == "fifth-midnight":
        # The switch waits for the sessions with receipts.
        clock.set(cutoffs[1][1] + 1, nodes)
        for name in ["sealed", cutoffs[1][0]]:
            each(lambda node, name=name: node.ok("result", name, "--wait"), nodes)
    refused = dogwood.answer("upgrade", "stage", OWN)
    assert refused.returncode != 0 and "upgrade stage 6" in refused.stderr, refused
    switch_to_this_release(nodes)
    each(assert_reads_the_same, nodes)

    dogwood.kill()
    copy_folder(backup.folder, dogwood.folder)
    for restore in [follow, lambda node: restore_data_alone(node, backup)]:
        restore(dogwood)
        assert soon(lambda: names(dogwood) == names(others[0]), PATIENCE)
        assert_reads_the_same(dogwood)


def test_a_bank_that_left_under_release_five_follows_every_switch(
    consortium: Consortium, package: Package
) -> None:
    package.go_back_to(EARLIER[5])
    *stayers, elm = nodes = consortium.found(SEVEN[:5])
    # So the leaver's last roster starts from a lasting state, in the format of release 5.
    consortium.rotate(stayers[0], nodes)
    consortium.night("monday", nodes)
    switch(consortium.propose(stayers[0], "--remove", "elm"), nodes, stayers)
    for revision, release in enumerate(range(CONVERTER, OWN + 1), 3):
        switch_to(release, stayers, "--revision", revision)
        assert is_outdated(elm)
        stage([elm], release)
        wait([elm], release)
    assert release_of(elm) == OWN
    assert soon(lambda: elm.run("result", "monday").returncode == 0, PATIENCE)
    elm.ok("result", "monday", "--out", consortium.root / "monday")
    elm.ok("verify", consortium.root / "monday")


@pytest.mark.parametrize("case", ["sixth-unkept", "sixth-late", "sixth-midnight"])
def test_release_six_and_its_backup_that_has_missed_every_switch_open_whole(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch, case: str
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    package.add_earlier()
    alder, *_, dogwood = nodes = consortium.unpack(case)
    backup = consortium.root / "backup"
    copy_folder(dogwood.folder, backup)
    cutoffs = list(json.loads((consortium.root / "nights.json").read_text()).items())
    if case == "sixth-midnight":
        clock.set(cutoffs[1][1] + 1, nodes)
        for name in ["sealed", cutoffs[1][0]]:
            each(lambda node, name=name: node.ok("result", name, "--wait"), nodes)
    else:
        clock.set(cutoffs[0][1] + 600, nodes)
    refused = alder.answer("upgrade", "stage", OWN)
    assert refused.returncode != 0 and "upgrade stage 7" in refused.stderr, refused
    switch_to_this_release(nodes)
    each(assert_reads_the_same, nodes)

    def restore_the_folder() -> None:
        copy_folder(backup, dogwood.folder)
        follow(dogwood)

    def restore_the_data() -> None:
        copy_folder(backup / "data", dogwood.folder / "data")
        start([dogwood])

    for restore in [restore_the_folder, restore_the_data]:
        dogwood.kill()
        restore()
        assert soon(lambda: names(dogwood) == names(alder), PATIENCE)
        assert_reads_the_same(dogwood)
