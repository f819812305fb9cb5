"""Changes of roster."""

from consortium import Consortium, Node, each, soon, switch
from expected import expect, known_issue


@known_issue("a change waits for every night with a receipt, also one that opened later")
def test_overlapping_manual_nights_do_not_put_a_change_off(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night-0", nodes)
    consortium.file("night-0", nodes)
    alder.ok("rotate-key")
    roster = consortium.propose(alder, "--replace", alder.card)
    each(lambda node: node.ok("roster", "approve", *roster), nodes)

    for night in range(1, 4):
        consortium.open(f"night-{night}", nodes)
        consortium.file(f"night-{night}", nodes)
        consortium.finish(f"night-{night - 1}", nodes)
    changed = soon(lambda: alder.json("status")["roster"] == roster[-1], 20)
    expect(changed, "three nights have ended, and the change still waits")


@known_issue("members serve no results to a bank that has left")
def test_a_bank_that_was_removed_while_away_gets_its_last_result(consortium: Consortium) -> None:
    *stayers, dogwood = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    dogwood.kill()
    consortium.finish("monday", stayers)
    elm = consortium.add("elm")
    roster = consortium.propose(stayers[0], "--remove", "dogwood", "--add", elm.card)
    elm.ok("join", *roster)
    elm.start()
    switch(roster, stayers, [*stayers, elm])

    dogwood.start()
    dogwood.ok("status")
    fetched = soon(lambda: dogwood.run("result", "monday").returncode == 0, 30)
    expect(fetched, "its book counted, and it has no result")


@known_issue("a member with a new folder counts as a holder of old results", race=True)
def test_an_old_result_that_only_a_dead_member_has_holds_no_newer_one_back(
    consortium: Consortium,
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    alder.kill()
    consortium.night("monday", nodes[1:])
    elm, new_birch = consortium.add("elm"), consortium.add("birch", "new-birch")
    change = ["--replace", new_birch.card, "--remove", "dogwood", "--add", elm.card]
    roster = consortium.propose(cedar, *change)
    for node in [elm, new_birch]:
        node.ok("join", *roster)
        node.start()
    each(lambda node: node.ok("roster", "approve", *roster), nodes[1:])
    assert soon(lambda: "handover certified" in cedar.log.read_text(), 120, step=0.002)
    cedar.kill()
    history = consortium.root / "history.json"
    soon(lambda: birch.json("status")["handover"]["stage"] == "left", 30)
    birch.ok("roster", "history", "--out", history)
    alder.start()
    if not soon(lambda: alder.json("status")["roster"] == roster[-1], 10):
        alder.ok("roster", "follow", history)
    each(Node.kill, [birch, dogwood])

    live = [alder, new_birch, elm]
    consortium.open("tuesday", live)
    consortium.file("tuesday", live)
    each(lambda node: node.answer("cutoff", "tuesday"), live)
    elm.ok("result", "tuesday", "--wait")
    result = alder.run("result", "tuesday", "--wait", "--timeout", 100)
    expect(result.returncode == 0, result.stderr)
