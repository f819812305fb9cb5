"""Nodes that come back after a change of roster."""

import time

from consortium import Consortium, each, soon, utc
from expected import expect, known_issue


@known_issue("it takes its downtime for time that the night was held")
def test_a_node_that_is_down_when_a_held_night_opens_does_not_lengthen_it(
    consortium: Consortium,
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    others = [alder, cedar, dogwood]
    due = utc("%FT%TZ", time.time() + 20)
    consortium.open("first", nodes, [*consortium.clearing, "--cutoff", due])
    consortium.file("first", others)
    alder.ok("rotate-key")
    roster = consortium.propose(alder, "--replace", alder.card)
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

    # The night has had its time back before the node returns.
    time.sleep(max(held, cutoff - 20 - time.time()))
    birch.start()
    assert soon(lambda: birch.json("status")["roster"] == roster[-1], 120)
    birch.ready()
    dogwood.kill()
    birch.ok("submit", "second", consortium.book("300.00"))
    time.sleep(max(0, cutoff - time.time()))
    result = alder.run("result", "second", "--wait", "--timeout", 25)
    expect(result.returncode == 0, "the night is still open 25 s after its cut-off")
