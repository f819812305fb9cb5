"""What an approval of a roster says beyond its fingerprint."""

import time

from consortium import PATIENCE, Consortium, each, soon, switch, utc
from steps import DAY, everyone, restore
from test_carried_nights import kept_night


def test_the_consent_to_forget_outlasts_a_lost_disk(consortium: Consortium) -> None:
    alder, birch, cedar, _ = nodes = consortium.found()
    kept_night(consortium, "monday", nodes)
    roster = consortium.propose(alder, "--add", (elm := consortium.add("elm")).card)
    everyone([alder, birch], "roster", "approve", *roster, "--forget-kept")
    restore(alder)
    elm.ok("join", *roster)
    elm.start()
    switch([*roster, "--forget-kept"], [cedar], [alder, elm])


def test_banks_that_approve_different_times_are_told_so(consortium: Consortium) -> None:
    alder, birch, *others = nodes = consortium.found()
    alder.ok("rotate-key")
    at = utc("%FT%RZ", time.time() + DAY)
    timed = consortium.propose(alder, "--replace", alder.card, "--at", at)
    everyone([alder, birch], "roster", "approve", *timed)
    roster = consortium.propose(alder, "--replace", alder.card)
    each(lambda node: node.ok("roster", "approve", *roster), others)
    told = "cedar, dogwood approved it for another time"
    assert soon(lambda: told in alder.ok("status"), PATIENCE)
    assert told in alder.run("doctor").stdout
    switch([*roster, "--revision", 2], [alder], nodes)
