"""Nodes that come back after a change of roster."""

import time
from contextlib import suppress

from consortium import Consortium, each, soon, switch, utc
from expected import expect


def test_the_old_node_of_a_bank_that_rejoined_waits_for_no_retired_member(
    consortium: Consortium,
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    dogwood.kill()
    consortium.finish("monday", nodes[:3])
    members = consortium.replace(dogwood, "elm", nodes[:3])
    switch(consortium.propose(alder, "--add", dogwood.card), members, members)
    fir = consortium.add("fir")
    roster = consortium.propose(alder, "--remove", "cedar", "--add", fir.card)
    fir.ok("join", *roster)
    fir.start()
    switch(roster, members, [alder, birch, members[-1], fir])
    cedar.kill()

    dogwood.start()
    assert soon(lambda: (dogwood.json("status")["handover"] or {}).get("stage") == "left", 120)
    is_final = soon(lambda: "no member gives" in dogwood.run("result", "latest").stderr, 30)
    expect(is_final, "it is still catching up, and so keeps its book")


def test_a_node_that_is_down_when_a_held_night_opens_does_not_lengthen_it(
    consortium: Consortium,
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    others = [alder, cedar, dogwood]
    due = utc("%FT%TZ", time.time() + 20)
    consortium.open("first", nodes, [*consortium.clearing, "--cutoff", due])
    consortium.file("first", others)
    alder.ok("rotate-key")
    roster = consortium.propose(alder, "--replace", alder.card, "--at", due)
    each(lambda node: node.ok("roster", "approve", *roster), nodes)
    assert soon(lambda: birch.json("status")["handover"]["sessions"], 120)

    began = time.time()
    cutoff = began + 90
    consortium.open("second", nodes, [*consortium.clearing, "--cutoff", utc("%FT%TZ", cutoff)])
    time.sleep(2)
    assert birch.session("second")["phase"] == "approving"
    birch.kill()
    assert soon(lambda: alder.session("second").get("phase") == "open", 120)
    held = time.time() - began
    consortium.file("second", [alder, cedar])

    time.sleep(max(held, cutoff - 20 - time.time()))
    birch.start()
    assert soon(lambda: birch.json("status")["roster"] == roster[-1], 120)
    birch.ready()
    dogwood.kill()
    birch.ok("submit", "second", consortium.book("300.00"))
    time.sleep(max(0, cutoff - time.time()))
    result = alder.run("result", "second", "--wait", "--timeout", 25)
    expect(result.returncode == 0, "the night is still open 25 s after its cut-off")


def test_a_bank_that_has_left_erases_its_book_although_no_member_answers(
    consortium: Consortium,
) -> None:
    *others, dogwood = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes, consortium.book("987654321.23"))
    dogwood.kill()
    consortium.finish("monday", others)
    members = consortium.replace(dogwood, "elm", others)
    history = consortium.root / "history.json"
    members[0].ok("roster", "history", "--out", history)
    each(lambda node: node.kill(), members)

    # 98765432123 cents, as the store encodes a figure.
    figure = bytes([0xF6, 0x94, 0x87, 0xEE, 0xDF, 0x05])

    def has_book() -> bool:
        files = (path for path in (dogwood.folder / "data").rglob("*") if path.is_file())
        with suppress(FileNotFoundError):
            return any(figure in path.read_bytes() for path in files)
        return True

    assert has_book()
    dogwood.start()
    assert soon(lambda: dogwood.run("roster", "follow", history).returncode == 0, 60)
    expect(soon(lambda: not has_book(), 150), "it keeps its book")
