"""What only one disk has, as the other members have discarded it."""

import pytest
from codes import REFUSED
from consortium import PATIENCE, Consortium, Node, soon, start
from releases import fail_reads
from steps import warnings
from test_recovery import key_of, positions, wipe
from test_restores import discard_all


def last_holder(consortium: Consortium) -> Node:
    alder, *others = nodes = consortium.found()
    consortium.night("monday", nodes)
    for node in others:
        node.kill()
        node.configure(keep_results='"1s"')
    start(others)
    for node in others:
        assert soon(lambda it=node: "no longer kept" in it.run("result", "monday").stderr, PATIENCE)
    return alder


def test_reads_that_fail_for_a_while_erase_nothing(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder = last_holder(consortium)
    before = positions(alder, "monday")
    assert ("acme", "acme/fx", "300.00") in before
    alder.kill()
    fault = fail_reads(monkeypatch, consortium.root)
    fault.touch()
    start([alder])
    assert soon(lambda: "no member serves this result" in alder.log.read_text(), PATIENCE)
    alder.kill()
    fault.unlink()
    start([alder])
    assert soon(lambda: alder.run("report", "monday").returncode == 0, PATIENCE / 3)

    fault.touch()
    alder.run("report", "monday", "--timeout", 1)
    assert soon(lambda: "secret/positions/" in alder.log.read_text(), PATIENCE)
    alder.kill()
    fault.unlink()
    start([alder])
    assert soon(lambda: alder.run("report", "monday").returncode == 0, PATIENCE / 3)
    assert positions(alder, "monday") == before


def test_recover_names_a_result_that_only_the_lost_disk_had(consortium: Consortium) -> None:
    alder, birch = last_holder(consortium), consortium.nodes[1]
    wipe(alder)
    done = alder.answer("recover", "--key", key_of(alder))
    assert done.returncode == REFUSED and "the result of monday" in done.stderr, done
    assert "the result of monday" in alder.ok("status")
    wipe(birch)
    birch.ok("recover", "--key", key_of(birch))


def test_a_book_stays_while_its_opening_cannot_be_read(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    alder.kill()
    fault = fail_reads(monkeypatch, consortium.root)
    start([alder])
    consortium.open("monday", nodes)
    consortium.file("monday", [alder])
    fault.touch()
    alder.run("receipt", "monday", "--proof", consortium.root / "proof.json")
    fault.unlink()
    assert soon(lambda: "book-opening" in alder.log.read_text(), PATIENCE)
    consortium.file("monday", nodes[1:])
    consortium.finish("monday", nodes)
    consortium.night("tuesday", nodes)
    alder.kill()
    start([alder])
    assert positions(alder, "monday") == positions(birch, "monday")


def test_a_read_error_discards_no_night_that_a_backup_gave_back(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    alder.back_up()
    discard_all(alder, "monday")
    alder.lose_disk()
    fault = fail_reads(monkeypatch, consortium.root)
    start([alder])
    alder.ok(*(proof := ["receipt", "monday", "--proof", consortium.root / "proof.json"]))
    fault.touch()
    alder.run(*proof)
    fault.unlink()
    assert soon(lambda: "book-opening" in alder.log.read_text(), PATIENCE)
    # It looks over all its results.
    alder.ok("recover", "--reseal")
    consortium.night("tuesday", nodes)
    alder.kill()
    start([alder])
    alder.ok(*proof)


def test_a_book_can_be_repeated_after_a_read_error(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *_ = nodes = consortium.found()
    alder.kill()
    fault = fail_reads(monkeypatch, consortium.root)
    start([alder])
    consortium.open("monday", nodes)
    consortium.file("monday", [alder])
    fault.touch()
    alder.run("receipt", "monday")
    fault.unlink()
    assert soon(lambda: "archive/submissions" in alder.log.read_text(), PATIENCE)
    consortium.file("monday", [alder])


def test_a_new_note_replaces_none_that_could_not_be_read(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *others = nodes = consortium.found()
    alder.kill()
    fault = fail_reads(monkeypatch, consortium.root)
    start([alder])
    consortium.open("monday", nodes)
    book = consortium.write("own.csv", "cell,amount\nacme/fx,321.00\nodd,7.00\n")
    alder.ok("submit", "monday", book, "--unknown", "set-aside")
    fault.touch()
    assert soon(lambda: "secret/archive/book-record" in alder.log.read_text(), PATIENCE)
    fault.unlink()
    consortium.file("monday", others)
    consortium.finish("monday", nodes)
    late = alder.answer("submit", "monday", consortium.book("1.00"), "--revision", 2)
    assert late.returncode == REFUSED, late
    assert "damaged-notes" in warnings(alder, "monday")
    alder.kill()
    start([alder])
    assert warnings(alder, "monday") == ["late-correction", "set-aside"]
