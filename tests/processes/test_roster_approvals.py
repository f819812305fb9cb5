"""What an approval of a roster says beyond its fingerprint."""

import subprocess
import time
from pathlib import Path

import pytest
from codes import REFUSED
from consortium import PATIENCE, Consortium, Node, each, soon, start, switch, utc
from steps import DAY, everyone, propose, restore, running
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


def test_the_consent_to_forget_outlasts_an_outage_with_its_approval(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    kept_night(consortium, "monday", nodes)
    roster, (elm,) = propose(consortium, alder, [], ["elm"])
    each(Node.kill, [cedar, dogwood])
    with running(alder, "roster", "approve", *roster, "--forget-kept"):
        assert soon(lambda: alder.json("status")["handover"], PATIENCE)
    alder.kill()
    start([alder, cedar, dogwood])
    switch([*roster, "--forget-kept"], [birch, cedar], [alder, elm])


def test_no_approval_without_the_consent_succeeds_while_that_stands(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    roster = consortium.propose(alder, "--add", consortium.add("elm").card)
    alder.ok("roster", "approve", *roster, "--forget-kept")
    refused = alder.answer("roster", "approve", *roster)
    assert refused.returncode == REFUSED and "--revision 2" in refused.stderr, refused
    alder.ok("roster", "approve", *roster, "--revision", 2)
    assert alder.answer("roster", "approve", *roster, "--forget-kept").returncode == REFUSED
    kept_night(consortium, "monday", nodes)
    assert alder.json("status")["handover"]["stage"] == "needs-consent"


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


def test_a_node_whose_key_file_has_gone_does_not_take_itself_for_removed(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    (old,) = (keys := alder.folder / "keys").glob("*.key")
    roster = consortium.propose(alder, "--add", consortium.add("elm").card)
    away = old.rename(consortium.root / "away")
    refused = alder.answer("roster", "approve", *roster)
    assert refused.returncode and "restore it" in refused.stderr, refused
    away.rename(old)
    Path(str(roster[0])).unlink()

    alder.ok("rotate-key")
    (new,) = set(keys.glob("*.key")) - {old}
    roster = consortium.propose(alder, "--replace", alder.card)
    new.rename(away)
    switch(roster, others, others)
    assert alder.process and alder.process.wait(PATIENCE)
    assert "restore it" in alder.log.read_text()
    away.rename(new)
    alder.start()
    alder.ok("roster", "wait", roster[0])
    consortium.night("monday", nodes)


def test_the_wait_for_a_fingerprint_outlasts_the_nodes_start(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    fingerprint = alder.json("status")["roster"]
    alder.kill()
    with running(alder, "roster", "wait", "--fingerprint", fingerprint) as waiting:
        with pytest.raises(subprocess.TimeoutExpired):
            waiting.wait(2)
        alder.start()
        assert waiting.wait(PATIENCE) == 0
