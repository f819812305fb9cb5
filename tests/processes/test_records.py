"""A bank's records after it has left, and when they are replaced."""

import hashlib
import shutil
import time

import pytest
from consortium import PATIENCE, Consortium, Node, order, soon
from releases import Package, switch_to_this_release
from steps import await_leaving, change, everyone, running, warnings
from test_recovery import key_of, positions, recover, wipe
from test_restores import public_of
from test_staging_readiness import found_on_release_six


def test_the_positions_in_a_leavers_last_report_outlast_a_lost_disk(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    alder.kill()
    consortium.finish("monday", others)
    change(consortium, others, [alder], ["elm"])
    alder.start()
    alder.ok("result", "monday", "--wait")
    before = positions(alder, "monday")
    assert ("acme", "acme/fx", "300.00") in before
    for node in others:
        assert soon(lambda it=node: "a bank that has left" in it.log.read_text(), PATIENCE)
    alder.lose_disk()
    alder.start()
    recover(alder)
    alder.ok("result", "monday", "--wait")
    assert (after := positions(alder, "monday")) == before, f"they are {after}"


def test_a_leavers_discard_ends_the_nights_records(consortium: Consortium) -> None:
    *_, dogwood = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.replace(dogwood, "elm", nodes)
    await_leaving(dogwood)
    dogwood.kill()
    dogwood.configure(keep_results='"1s"')
    dogwood.start()
    assert soon(lambda: "no longer kept" in dogwood.run("result", "monday").stderr, PATIENCE)
    back = dogwood.json("recover", "--key", key_of(dogwood))["recovered"]
    assert "proof" not in back, f"it brought back {back}"


def test_the_last_refused_revision_outlasts_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    for revision in range(2, 7):
        alder.answer("submit", "monday", consortium.book("1.00"), "--revision", revision)
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    text = alder.json("report", "monday")["warnings"][0]["text"]
    assert "Revision 6 of" in text, text


@pytest.mark.parametrize("case", ["corrected", "repeated"])
def test_a_reseal_succeeds_when_all_is_on_the_disk(consortium: Consortium, case: str) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", [alder])
    shutil.copy(public_of(consortium.add("spare")), public_of(alder))
    reseal = ["recover", "--reseal", "--key", key_of(alder)]
    correct = ["submit", "monday", consortium.book("12.00"), "--revision", 2]
    alder.ok(*(correct if case == "corrected" else reseal))
    done = alder.answer(*(reseal[:2] if case == "corrected" else reseal))
    assert done.returncode == 0, done.stderr


def test_a_discard_outlasts_a_floor_and_a_lost_disk(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.night("absent", others)

    def are_discarded() -> bool:
        return all(
            "no longer kept" in alder.run("result", it).stderr for it in ["monday", "absent"]
        )

    alder.kill()
    alder.configure(keep_results='"1s"')
    alder.start()
    assert soon(are_discarded, PATIENCE)
    alder.kill()
    alder.configure(keep_results='"30d"')
    alder.start()
    consortium.night("tuesday", nodes)
    consortium.rotate(alder, nodes)
    assert soon(lambda: "all under its present key" in alder.log.read_text(), PATIENCE)
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    assert soon(are_discarded, PATIENCE / 3)
    assert ("acme", "acme/fx", "300.00") in positions(alder, "tuesday")


def test_a_book_that_waited_for_its_night_has_its_warning_kept(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    consortium.open("monday", [alder])
    book = consortium.write("own.csv", "cell,amount\nacme/fx,10.00\nodd,7.00\n")
    with running(alder, "submit", "monday", book, "--unknown", "set-aside") as job:
        assert soon(lambda: "book submitted" in alder.log.read_text(), PATIENCE)
        consortium.open("monday", others)
        assert job.wait(PATIENCE) == 0
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    consortium.file("monday", others)
    consortium.finish("monday", others)
    assert "set-aside" in warnings(alder, "monday")


def test_terms_that_only_this_bank_approved_come_back_after_a_lost_disk(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()
    consortium.open("monday", [alder])
    wipe(alder)
    assert "terms" in alder.json("recover", "--key", key_of(alder))["recovered"]
    assert soon(lambda: alder.session("monday").get("approved"), PATIENCE)


def test_terms_that_wait_for_other_banks_come_back_and_then_go(consortium: Consortium) -> None:
    alder, *others = consortium.found()

    def has_record() -> bool:
        return "terms" in alder.json("recover", "--key", key_of(alder))["recovered"]

    consortium.open("monday", [alder])
    assert soon(has_record, PATIENCE)
    alder.ok("recover", "--reseal")
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    assert soon(lambda: alder.session("monday").get("approved"), PATIENCE)
    everyone(others, "approve", "monday", "--proposed-by", "alder", "--yes")
    assert soon(lambda: not has_record(), PATIENCE)


def long_job(consortium: Consortium, name: str = "long") -> tuple[list[object], int]:
    """A job whose catalogue takes 8 MB, with that length."""
    names = (hashlib.sha256(f"{name}{at}".encode()).hexdigest() * 3 for at in range(40_000))
    rows = "".join(f"{cell},{cell[:2]},1.00\n" for cell in names)
    catalogue = consortium.write(f"{name}.csv", "cell,group,limit\n" + rows)
    return ["--catalogue", catalogue, *consortium.currency], len(rows)


@pytest.mark.parametrize("publisher", [[], ["--follow", "birch"]])
def test_long_tables_are_stored_once_and_bring_a_lone_order_back(
    consortium: Consortium, publisher: list[str]
) -> None:
    alder, birch, cedar, dogwood = consortium.found()
    job, length = long_job(consortium)
    command = [*order("nightly", time.time() + 7200), *job, *consortium.no_floor, *publisher]

    alder.ok(*command)
    before = alder.json("schedule", "show")["next"]["proposal"]
    for node in [birch, cedar, dogwood, alder]:
        wipe(node)
        node.ok("status", "--wait")
    alder.ok("recover", "--key", key_of(alder))
    assert alder.json("schedule", "show")["next"]["proposal"] == before

    for node in [birch, cedar]:
        node.ok(*command)
    packs = (dogwood.folder / "data" / "archive").rglob("*.pack")
    assert sum(pack.stat().st_blocks for pack in packs) * 512 < 1.5 * length


def next_proposals(node: Node, prefixes: list[str]) -> list[str]:
    return [node.json("schedule", "show", it)["next"]["proposal"] for it in prefixes]


def test_long_tables_outlast_a_change_of_roster_and_restores_in_turn(
    consortium: Consortium,
) -> None:
    alder, *_, dogwood = nodes = consortium.found()
    alder.ok(*order("nightly", time.time() + 7200), *long_job(consortium)[0], *consortium.no_floor)
    before = next_proposals(alder, ["nightly"])
    members = change(consortium, nodes, [dogwood], ["elm"])
    dogwood.kill()
    for node in reversed(members):
        wipe(node)
        node.ok("status", "--wait")
    alder.ok("recover", "--key", key_of(alder))
    assert next_proposals(alder, ["nightly"]) == before


def test_long_orders_of_release_six_are_sealed_again_whole_until_a_quorum_has_their_tables(
    consortium: Consortium, package: Package
) -> None:
    """Members pause between one bank's tables, so none has the last when its disk goes."""
    alder, *_ = nodes = found_on_release_six(consortium, package)
    prefixes, new = ["first", "second", "third"], consortium.add("spare")
    for prefix in prefixes:
        alder.ok(*order(prefix, time.time() + 16 * 3600), *long_job(consortium, prefix)[0])
    switch_to_this_release(nodes)
    before = next_proposals(alder, prefixes)
    shutil.copy(public_of(new), public_of(alder))
    alder.ok("recover", "--reseal")
    wipe(alder)
    alder.ok("recover", "--key", key_of(new))
    assert next_proposals(alder, prefixes) == before
