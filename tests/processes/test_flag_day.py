"""From the last release's own binary, which cannot stage, to this build."""

import json
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import pytest
from consortium import PATIENCE, Consortium, Node, each, order, soon, start, switch
from releases import (
    NEXT,
    OWN,
    SEVEN,
    Package,
    approve,
    is_outdated,
    release_of,
    stage,
    verify_chain,
    wait,
)
from test_staging_faults import back_up, restore

INVALID, UNAVAILABLE, REFUSED, TIMEOUT = 2, 3, 4, 5


def restart(node: Node, binary: str) -> None:
    node.kill()
    node.binary = binary
    node.start()


def upgrade(nodes: Sequence[Node]) -> None:
    for node in nodes:
        # As the manual has it. A node may still hold the shares of a night that has just ended.
        if node.process and node.process.poll() is None:
            new = Node(node.folder, "tidewater")
            assert soon(lambda new=new: new.run("upgrade", "--check").returncode == 0, PATIENCE)
        restart(node, "tidewater")
    each(Node.ready, nodes)


def refusal(node: Node) -> str:
    """Why this build does not start with the node's folder, which it must leave as it is."""

    def files() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in node.folder.rglob("*") if path.is_file()}

    node.kill()
    before, node.binary = files(), "tidewater"
    refused = node.run("node")
    assert refused.returncode == INVALID and files() == before, refused
    return refused.stderr


def ask(node: Node, path: str) -> Any:
    with socket.socket(socket.AF_UNIX) as owner:
        owner.connect(str(node.folder / "admin.sock"))
        owner.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
        return json.loads(owner.makefile().read().split("\n\n")[1])


def saved_figures(node: Node, session: str) -> object:
    return ask(node, f"/v1/sessions/{session}/saved")["figures"]


@pytest.mark.usefixtures("old_release")
def test_seven_banks_upgrade_together_after_one_has_tried_alone(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found(SEVEN)
    consortium.night("monday", nodes)
    assert alder.run("upgrade", "stage", OWN).returncode == INVALID
    restart(alder, "tidewater")
    alder.ok("result", "monday")
    restart(alder, consortium.binary)
    # The quorum then needs the bank that has gone back.
    for node in nodes[5:]:
        node.kill()
    consortium.night("tuesday", nodes[:5])
    start(nodes[5:])

    consortium.upgrade()
    consortium.night("wednesday", nodes)
    verify_chain(consortium, alder, ["monday", "tuesday", "wednesday"])
    alder.ok("receipt", "tuesday")
    assert [release_of(node) for node in nodes] == [OWN] * 7
    alder.kill()
    alder.binary = consortium.binary
    assert f"written by release {OWN}" in alder.run("node").stderr


@pytest.mark.usefixtures("old_release")
def test_a_night_with_filers_holds_the_upgrade_up_also_after_a_lost_disk(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    consortium.open("night-1", others, [*consortium.clearing, *register])
    alder.lose_disk()
    start([alder])
    fund.ok(*file, "--session", "night-1")
    assert 'may_interrupt = ["night-1"]' in refusal(alder)
    restart(alder, consortium.binary)
    consortium.file("night-1", others)
    consortium.finish("night-1", nodes)
    restart(alder, "tidewater")
    alder.ok("result", "night-1")


@pytest.mark.parametrize("way", ["old_release", "package"])
def test_a_leaver_that_missed_two_rosters_and_an_upgrade_gets_its_results(
    consortium: Consortium, request: pytest.FixtureRequest, way: str
) -> None:
    package: Package | None = request.getfixturevalue(way)
    *stayers, leaver = nodes = consortium.found(SEVEN[:5])
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    old_store = leaver.folder / "data" / leaver.json("status")["roster"]
    leaver.kill()
    consortium.finish("monday", stayers)
    consortium.rotate(stayers[0], stayers)
    switch(consortium.propose(stayers[0], "--remove", "elm"), stayers, stayers)
    without = stayers[0].json("status")["roster"]
    if package:
        package.install(NEXT)
        stage(stayers)
        approve(stayers)
        wait(stayers)
    else:
        upgrade(stayers)
    assert old_store.exists()

    restart(leaver, "tidewater")
    if package:
        assert soon(lambda: f"needs release {NEXT}" in leaver.ok("status"), PATIENCE)
        stage([leaver])
    troubles: list[Callable[[], None]] = [leaver.kill, leaver.lose_disk, leaver.kill]
    for trouble in troubles:
        assert soon(lambda: leaver.run("result", "monday").returncode == 0, PATIENCE)
        assert leaver.json("status")["handover"]["successor"] == without
        assert len(json.loads((leaver.folder / "history.json").read_text())) == 3 + bool(package)
        assert not old_store.exists(), "its book and its shares are still there"
        trouble()
        leaver.start()


@pytest.mark.usefixtures("old_release")
def test_a_night_with_filers_holds_an_upgrade_up_until_the_operator_lets_it_go(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    _, register, _ = consortium.admit_filers(1, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    alder.ok("watch", "night-1", "--until", "open")
    assert 'may_interrupt = ["night-1"]' in refusal(alder)
    alder.configure(may_interrupt='["night-1"]')
    alder.start()
    alder.ok("status")


@pytest.mark.usefixtures("old_release")
def test_stock_holds_no_upgrade_up_and_anothers_book_does(consortium: Consortium) -> None:
    *ackers, dogwood = nodes = consortium.found()
    consortium.open("monday", nodes)
    each(lambda node: node.ok("watch", "monday", "--until", "stocked"), nodes)
    dogwood.kill()
    consortium.file("monday", ackers[:1])
    assert all("may hold receipts" in cause for cause in each(refusal, ackers))
    restart(dogwood, "tidewater")
    dogwood.ok("status")


@pytest.mark.usefixtures("old_release")
def test_a_member_that_was_down_in_mid_night_upgrades_once_a_quorum_has(
    consortium: Consortium,
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    dogwood.kill()
    consortium.finish("monday", nodes[:3])
    assert "may hold receipts" in refusal(dogwood)
    # It starts together with the others, before any proof exists.
    each(Node.kill, nodes)
    restart(alder, "tidewater")
    alder.ok("status")
    upgrade([dogwood, cedar, birch])
    dogwood.ok("result", "monday", "--wait")


@pytest.mark.usefixtures("old_release")
def test_a_bank_that_upgrades_late_joins_the_night_that_it_had_approved_alone_when_told(
    consortium: Consortium,
) -> None:
    alder, *others, late = nodes = consortium.found()
    upgrade([alder, *others])
    consortium.open("tonight", nodes)
    alder.ok("watch", "tonight", "--until", "open")
    book = consortium.book("7.00")
    assert late.run("submit", "tonight", book, "--timeout", 1).returncode == TIMEOUT
    upgrade([late])
    consortium.night("other", nodes)
    assert late.session("tonight")["filed"] == []
    assert saved_figures(late, "tonight") in ([700, 0], ["700", "0"])
    consortium.open("tonight", [late])
    consortium.file("tonight", [late], book)
    alder.kill()
    consortium.file("tonight", others)
    consortium.finish("tonight", [*others, late])
    assert late.json("status")["interrupted"] == []


@pytest.mark.usefixtures("old_release")
def test_a_name_that_two_rosters_have_used_means_neither_result_until_the_roster_is_named(
    consortium: Consortium,
) -> None:
    """Three disks go back at once, so that only the fourth knows the name at the upgrade."""
    *others, late = nodes = consortium.found()
    each(Node.back_up, others)
    start(others)
    job = [*consortium.clearing, "--disclose", "cells"]
    consortium.night("monday", nodes, job, consortium.book("1.00"))
    late.kill()
    each(Node.lose_disk, others)
    upgrade(others)
    consortium.night("monday", others, job, consortium.book("2.00"))
    upgrade([late])
    assert soon(lambda: len(late.json("results")) == 2, PATIENCE)

    refusals = [late.run(command, "monday") for command in ["result", "receipt", "watch"]]
    assert [done.returncode for done in refusals] == [REFUSED] * 3
    for result, net in zip(late.json("results"), ["4.00", "6.00"], strict=True):
        name = f"monday@{result['roster'][:16]}"
        late.ok("result", name, "--out", consortium.root / net)
        assert name in refusals[0].stderr
        assert f"acme/fx,0,{net}," in (consortium.root / net / "cells.csv").read_text()


def interrupt(consortium: Consortium, amount: str) -> list[Node]:
    """An upgraded consortium, whose first bank had a book for a night that it alone approved."""
    alder, *_ = nodes = consortium.found()
    consortium.open("year-end", [alder])
    assert (
        alder.run("submit", "year-end", consortium.book(amount), "--timeout", 1).returncode
        == TIMEOUT
    )
    upgrade(nodes)
    return nodes


@pytest.mark.usefixtures("old_release")
def test_a_bank_that_leaves_erases_its_book_of_an_interrupted_night(consortium: Consortium) -> None:
    def has_book() -> bool:
        figure = r"\xf6\x94\x87\xee\xdf\x05"
        search = ["env", "LC_ALL=C", "grep", "-rqaP", figure, str(alder.folder / "data")]
        return subprocess.run(search).returncode != 1

    alder, *_ = nodes = interrupt(consortium, "987654321.23")
    assert has_book()
    consortium.binary = "tidewater"
    consortium.replace(alder, "elm", nodes)
    assert soon(lambda: not has_book(), PATIENCE)


@pytest.mark.usefixtures("old_release")
def test_a_later_roster_that_opens_an_interrupted_name_gets_no_saved_book(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = interrupt(consortium, "7.00")
    consortium.rotate(others[0], nodes)
    consortium.open("year-end", others)
    consortium.file("year-end", others)
    assert soon(lambda: not alder.json("status")["interrupted"], PATIENCE)
    consortium.finish("year-end", others)
    alder.ok("result", "year-end", "--wait", "--out", consortium.root / "result")
    assert "alder,absent" in (consortium.root / "result/contributors.csv").read_text()


@pytest.mark.usefixtures("old_release")
def test_the_books_that_a_node_lists_read_the_same_after_the_upgrade(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.open("tuesday", [alder])
    alder.ok("submit", "tuesday", consortium.book("300.00"), "--no-wait")
    alder.ok("cancel", "tuesday")

    paths = [f"/v1/sessions/{name}/submissions" for name in ("monday", "tuesday")]
    bearer = {"Authorization": f"Bearer {(alder.folder / 'token').read_text().strip()}"}
    before = []
    for path in paths:
        with closing(HTTPConnection(*alder.endpoint())) as port:
            port.request("GET", path, headers=bearer)
            before += json.load(port.getresponse())
    assert [(bool(it["id"]), it["withdrawn"]) for it in before] == [(True, False), (True, True)]
    upgrade(nodes)
    after = [book for path in paths for book in ask(alder, path)]
    for old, new in zip(before, after, strict=True):
        # A receipt has gained fields.
        assert bool(old.pop("receipt")) == bool(new["receipt"])
        assert old == {key: new[key] for key in old}


@pytest.mark.parametrize("rotations", [0, 1])
@pytest.mark.usefixtures("old_release")
def test_a_bank_upgrades_after_the_others_have_gone_on_to_the_next_release(
    consortium: Consortium, package: Package, rotations: int
) -> None:
    *others, late = consortium.found()
    late.kill()
    consortium.night("monday", others)
    for _ in range(rotations):
        consortium.rotate(others[0], others)
    upgrade(others)
    for _ in range(rotations):
        consortium.rotate(others[1], others)
    package.install(NEXT)
    stage(others)
    approve(others, "--need", 3)
    wait(others)

    restart(late, str(package.root / f"lib/{OWN}/tidewater"))
    assert is_outdated(late)
    stage([late])
    wait([late])
    late.ok("result", "monday", "--wait")
    others[2].kill()
    consortium.night("tuesday", [*others[:2], late])


@pytest.mark.usefixtures("old_release")
def test_a_member_that_missed_a_revocation_does_not_help_a_backup_to_undo_it(
    consortium: Consortium,
) -> None:
    alder, birch, lagging, late = nodes = consortium.found()
    token = alder.token("read")
    alder.ok(*order("night", time.time() + 16 * 3600), *consortium.clearing)
    consortium.night("monday", nodes)
    back_up(alder)
    lagging.kill()
    start([alder])
    alder.ok("token", "revoke", "weak")
    alder.ok("schedule", "clear", "night")
    consortium.night("tuesday", [alder, birch, late])
    restore(alder)
    each(Node.kill, nodes)

    upgrade(nodes[:3])
    consortium.night("wednesday", nodes[:3])
    assert [it["revision"] for it in alder.json("token", "list") if it["name"] == "weak"] == [None]
    # Nor can it tell yet that it has no order.
    job = ["night", "night", consortium.book("300.00"), "--out", consortium.root / "out"]
    assert alder.run(*job, "--timeout", 2).returncode in (UNAVAILABLE, TIMEOUT)
    upgrade([late])
    assert alder.answer("--token-file", token, "results").returncode == REFUSED
    assert "takes effect" not in alder.ok("schedule", "list")
    assert alder.run(*job).returncode == REFUSED


@pytest.mark.usefixtures("old_release")
def test_a_full_disk_at_the_upgrade_is_no_cause_to_leave_the_node_down(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    alder.kill()
    alder.binary, keys = "tidewater", alder.folder / "keys"
    saved = shutil.copytree(keys, consortium.root / "keys")
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=64k,mode=700", "tmpfs", keys]
    ).returncode:
        pytest.skip("mounting a small disk needs root")
    try:
        shutil.copytree(saved, keys, dirs_exist_ok=True)
        (keys / "ballast").write_bytes(bytes(shutil.disk_usage(keys).free))
        failed = alder.run("node")
        assert failed.returncode == 1 and "No space left" in failed.stderr, failed
        (keys / "ballast").unlink()
        upgrade(nodes)
    finally:
        alder.kill()
        subprocess.run(["umount", keys], check=True)


@pytest.mark.usefixtures("old_release")
def test_a_night_that_was_cancelled_while_a_bank_was_down_is_not_interrupted(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.open("tuesday", nodes)
    consortium.file("tuesday", [alder])
    alder.kill()
    each(lambda node: node.ok("cancel", "tuesday"), others)
    for node in others:
        assert "cancelled" in node.run("result", "tuesday", "--wait").stderr
    upgrade(others)
    upgrade([alder])
    assert soon(lambda: not alder.json("status")["interrupted"], PATIENCE)
    refused = alder.answer("receipt", "tuesday")
    assert refused.returncode == REFUSED and "cancelled" in refused.stderr
    assert alder.answer("approve", "again", "--from", "tuesday", "--yes").returncode == REFUSED


@pytest.mark.usefixtures("old_release")
def test_an_interrupted_nights_receipt_outlasts_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", [alder])
    for node in nodes:
        node.binary = "tidewater"
        node.let_go()
    upgrade(nodes)
    before = alder.json("receipt", "monday")["receipt"]
    alder.ok("status", "--wait")
    consortium.night("tuesday", nodes)
    alder.lose_disk()
    start([alder])
    assert alder.json("receipt", "monday")["receipt"] == before


@pytest.mark.usefixtures("old_release")
def test_the_check_fails_if_no_recovery_key_could_be_saved(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.binary, keys = "tidewater", alder.folder / "keys"
    keys.mkdir(0o700, exist_ok=True)
    alder.ok("upgrade", "--check")
    read_only = 'mount --bind "$0" "$0" && mount -o remount,bind,ro "$0" && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", read_only, str(keys)]
    checked = subprocess.run([*command, *alder.command("upgrade", "--check")], capture_output=True)
    assert checked.returncode == INVALID and b"age-keygen" in checked.stderr, checked
