"""Nodes that come back after a change of roster."""

from consortium import Consortium, soon, switch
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
