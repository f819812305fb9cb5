"""Old results, and readers' parts, while their holders leave or lose their disks."""

import shutil
import time
from pathlib import Path

import pytest
from codes import REFUSED, TIMEOUT
from consortium import PATIENCE, Consortium, Node, each, soon, start
from expected import expect
from steps import await_caught_up, await_leaving, change, everyone, propose, rows
from test_readers import admit, fetch, listen, nets
from test_recovery import key_of, recover, rotate_and_erase, wipe
from test_restores import discard_all

import tidewater


def test_a_readers_part_outlasts_changes_of_members_and_one_lost_disk(
    consortium: Consortium,
) -> None:
    alder, *others = members = consortium.found()
    (reader,), readers = admit(consortium, alder, supervisor="nets")
    consortium.night("monday", members, [*consortium.clearing, *readers])
    for leaver, name in zip(others, ["elm", "fir", "ginkgo"], strict=True):
        members = consortium.replace(leaver, name, members)
    via = [listen(consortium, node) for node in members[:2]]
    reader.ok(*fetch(consortium, "monday", *via), "--wait")
    each(Node.kill, others)
    wipe(alder)
    recover(alder)
    shutil.rmtree(consortium.root / "out")
    done = reader.run(*fetch(consortium, "monday", *via), "--wait", "--timeout", 20)
    expect(done.returncode == 0, done.stderr)


def test_t_lost_disks_of_a_grown_consortium_lose_no_old_result(consortium: Consortium) -> None:
    alder, *_, dogwood = nodes = consortium.found()
    consortium.night("monday", nodes)
    lost = change(consortium, nodes, [dogwood], [f"new-{number}" for number in range(7)])[:3]
    dogwood.kill()
    assert soon(lambda: alder.json("status")["margin"] == 3, PATIENCE)
    time.sleep(10)
    each(Node.lose_disk, lost)
    start(lost)
    each(recover, lost)
    expect(soon(lambda: alder.run("result", "monday").returncode == 0, 15), "monday is lost")


def test_a_change_of_members_during_a_lost_disk_loses_no_old_result(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    consortium.night("monday", nodes)
    _, *voters = members = change(consortium, nodes, [birch], ["elm", "fir"])
    consortium.night("tuesday", members)
    alder.lose_disk()
    roster, _ = propose(consortium, cedar, [cedar, dogwood], ["ginkgo"])
    everyone(voters, "roster", "approve", *roster)
    # The change may wait for the absent bank.
    voters[-1].run("roster", "wait", roster[0], "--timeout", 60)
    alder.start()
    alder.ok("roster", "wait", roster[0])
    alder.ready()
    recover(alder)
    expect(soon(lambda: alder.run("result", "monday").returncode == 0, 15), "monday is lost")


def test_an_old_result_that_only_a_dead_member_has_holds_no_newer_one_back(
    consortium: Consortium,
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    alder.kill()
    consortium.night("monday", nodes[1:])
    *_, elm = consortium.replace(dogwood, "elm", nodes[1:])
    assert await_caught_up(elm)
    history = consortium.root / "history.json"
    birch.ok("roster", "history", "--out", history)
    each(Node.kill, [cedar, dogwood])
    birch.lose_disk()

    birch.start()
    alder.start()
    for _ in range(2):
        alder.ok("roster", "follow", history)
    live = [alder, birch, elm]
    consortium.open("tuesday", live)
    consortium.file("tuesday", live)
    each(lambda node: node.answer("cutoff", "tuesday"), live)
    elm.ok("result", "tuesday", "--wait")
    result = alder.run("result", "tuesday", "--wait", "--timeout", 100)
    expect(result.returncode == 0, result.stderr)


def test_a_reader_gets_its_part_when_no_member_of_its_night_remains(consortium: Consortium) -> None:
    members = founders = consortium.found()
    (reader, later), readers = admit(consortium, founders[0], supervisor="nets", press="public")
    *first, _ = both = Path(str(readers[1])).read_text().splitlines(keepends=True)
    for night, lines in [("monday", first), ("tuesday", both)]:
        listed = consortium.write("list.csv", "".join(lines))
        consortium.night(night, members, [*consortium.clearing, "--readers", listed])
    for leaver, name in zip(founders, ["elm", "fir", "ginkgo", "hazel"], strict=True):
        members = consortium.replace(leaver, name, members)
        leaver.kill()
    members[-1].lose_disk()
    via = listen(consortium, members[-1])
    reader.ok(*fetch(consortium, "monday", via), "--wait")
    assert (consortium.root / "out/nets.csv").read_text() == nets("1200.00")
    reader.ok("verify", consortium.root / "out")
    shutil.rmtree(consortium.root / "out")
    assert later.answer(*fetch(consortium, "monday", via)).returncode == REFUSED
    later.ok(*fetch(consortium, "tuesday", via), "--wait")
    assert not (consortium.root / "out/nets.csv").exists()
    shutil.rmtree(consortium.root / "out")
    early = reader.run(*fetch(consortium, "wednesday", via), "--wait", "--timeout", 12)
    assert early.returncode == TIMEOUT, early


def test_a_reader_is_refused_by_a_member_that_has_discarded_the_copies(
    consortium: Consortium,
) -> None:
    alder, *others = members = consortium.found()
    (reader,), readers = admit(consortium, alder, supervisor="nets")
    consortium.night("monday", members, [*consortium.clearing, *readers])
    for leaver, name in zip(others[:2], ["elm", "fir"], strict=True):
        members = consortium.replace(leaver, name, members)
    via = listen(consortium, alder)
    discard_all(alder, "monday")
    assert reader.answer(*fetch(consortium, "monday", via), "--wait").returncode == REFUSED


def test_the_last_holder_leaves_a_copy_for_a_key_that_is_new(consortium: Consortium) -> None:
    alder, *others = members = consortium.found()
    consortium.night("monday", members)
    for leaver, name in zip(others, ["elm", "fir", "ginkgo"], strict=True):
        if leaver is others[-1]:
            rotate_and_erase(consortium, alder, members)
        members = consortium.replace(leaver, name, members)
        leaver.kill()
    wipe(alder)
    assert soon(lambda: alder.run("result", "monday").returncode == 0, PATIENCE)


def return_after_leaving(consortium: Consortium, absentee: Node, member: Node) -> None:
    history = consortium.root / "history.json"
    member.ok("roster", "history", "--out", history)
    absentee.start()
    absentee.answer("roster", "follow", history)
    await_leaving(absentee)


@pytest.mark.parametrize("turn", [1, 3])
def test_a_bank_that_is_removed_while_away_gets_its_results_from_copies(
    consortium: Consortium, turn: int
) -> None:
    alder, *members = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    alder.kill()
    consortium.finish("monday", members)
    expected = rows(members[0], "monday", "cells")
    leavers = [*members[:turn], alder, *members[turn:]]
    for leaver, name in zip(leavers, ["elm", "fir", "ginkgo", "hazel"], strict=True):
        members = consortium.replace(leaver, name, members)
        leaver.kill()
    return_after_leaving(consortium, alder, members[0])
    assert rows(alder, "monday", "cells") == expected


def outlive_the_absentee(consortium: Consortium) -> tuple[Node, list[Node], object]:
    """Gives a bank that filed and was removed, members that it never met, and its night's cells."""
    alder, *members = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    alder.kill()
    consortium.finish("monday", members)
    expected = rows(members[0], "monday", "cells")
    for leaver, name in zip(nodes, ["elm", "fir", "ginkgo", "hazel"], strict=True):
        if leaver is not alder:
            # So its copies are signed with a key that is in no roster of the absentee's.
            consortium.rotate(leaver, members)
        members = consortium.replace(leaver, name, members)
        leaver.kill()
    return alder, members, expected


def test_a_bank_that_is_removed_while_away_outlasts_its_last_roster(consortium: Consortium) -> None:
    alder, members, expected = outlive_the_absentee(consortium)
    return_after_leaving(consortium, alder, members[0])
    assert soon(lambda: alder.run("result", "monday").returncode == 0, PATIENCE)
    assert rows(alder, "monday", "cells") == expected
    assert "is accepted" in alder.ok("receipt", "monday")
    alder.lose_disk()
    return_after_leaving(consortium, alder, members[0])
    alder.ok("recover", "--key", key_of(alder))
    assert soon(lambda: alder.run("receipt", "monday").returncode == 0, PATIENCE)


def test_a_leaver_without_its_last_result_keeps_its_receipt(consortium: Consortium) -> None:
    alder, members, expected = outlive_the_absentee(consortium)
    members[0].ok("roster", "history", "--out", history := consortium.root / "history.json")
    each(Node.kill, members)
    alder.start()
    alder.ok("roster", "follow", history)
    await_leaving(alder)
    proof = consortium.root / "proof.json"
    assert "cannot tell" in alder.ok("receipt", "monday", "--proof", proof)
    alder.ok("verify", proof, "--book", consortium.book("300.00"), "--accepted-only")
    assert tidewater.Client.from_folder(alder.folder).receipt("monday")["statement"]
    advice = alder.run("doctor").stdout
    assert "keep it running" in advice and "stop it" not in advice
    # It remembers where today's members are.
    alder.kill()
    alder.start()
    start(members)
    assert soon(lambda: alder.run("result", "monday").returncode == 0, PATIENCE)
    assert rows(alder, "monday", "cells") == expected


def test_a_listener_that_lacks_a_readers_part_gives_it_a_copy(consortium: Consortium) -> None:
    alder, birch, *others = members = consortium.found()
    (reader,), readers = admit(consortium, alder, supervisor="nets")
    consortium.night("monday", members, [*consortium.clearing, *readers])
    for leaver, name in zip(others, ["elm", "fir"], strict=True):
        members = consortium.replace(leaver, name, members)
        leaver.kill()
    members = change(consortium, members, [], ["ginkgo", "hazel", "ivy"])
    rotate_and_erase(consortium, alder, members)
    via = listen(consortium, alder)
    birch.kill()
    alder.lose_disk()
    start([alder])
    alder.run("recover", "--key", key_of(alder), "--timeout", 20)
    alder.ok("result", "monday", "--wait")
    reader.ok(*fetch(consortium, "monday", via), "--wait", "--timeout", 90)
    assert (consortium.root / "out/nets.csv").read_text() == nets("1200.00")


@pytest.mark.parametrize("is_restoring", [False, True])
def test_one_member_gives_a_leaver_its_copies(consortium: Consortium, is_restoring: bool) -> None:
    alder, *members = consortium.found()
    alder.kill()
    consortium.night("monday", members)
    for leaver, name in zip([*members, alder], ["elm", "fir", "ginkgo", "hazel"], strict=True):
        members = consortium.replace(leaver, name, members)
        leaver.kill()
    elm, *others = members
    if is_restoring:
        for leaver, name in zip(others[:2], ["ivy", "juniper"], strict=True):
            members = consortium.replace(leaver, name, members)
            leaver.kill()
        assert all(await_caught_up(node) for node in members)
    each(Node.kill, members[1:])
    if is_restoring:
        elm.lose_disk()
        elm.start()
    return_after_leaving(consortium, alder, elm)
    if is_restoring:
        assert soon(lambda: alder.run("result", "monday").returncode == REFUSED, PATIENCE)
        start(members[1:])
    assert soon(lambda: alder.run("result", "monday").returncode == 0, PATIENCE)
