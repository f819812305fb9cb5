"""Lost disks."""

import shutil
import time

from consortium import (
    PATIENCE,
    Consortium,
    Node,
    each,
    named,
    order,
    soon,
    start,
)
from expected import expect, known_issue, racy_issue
from steps import (
    HOUR,
    await_leaving,
    change,
    everyone,
    restore,
)
from test_carried_nights import kept_night
from test_recovery import key_of, positions, recover, rotate_and_erase, wipe


@known_issue("the ledger has only the digest of terms, and no record has them")
def test_terms_that_only_this_bank_approved_come_back_after_a_lost_disk(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()
    consortium.open("monday", [alder])
    assert soon(lambda: alder.session("monday").get("approved"), 120)
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    expect(soon(lambda: alder.session("monday").get("approved"), 5), "it lacks the terms")


@racy_issue("a record's piece may be signed by any key that the bank has had")
def test_a_retired_key_and_one_liar_replace_no_record(consortium: Consortium) -> None:
    alder, *_, liar = nodes = consortium.found()
    setting = [*order("nightly", time.time() + 20 * HOUR), *consortium.clearing]
    alder.ok(*setting)

    def with_key_of(node: Node) -> Node:
        key = shutil.copy(next((node.folder / "keys").glob("*.key")), consortium.root)
        twin, at = consortium.adopt(f"second-{node.folder.name}"), consortium.free_address()
        places = ["--address", at, "--listen", at, "--api", at, "--plain"]
        twin.ok("init", "--name", node.folder.name, *places, "--key-command", f"cat {key}")
        return twin

    thief, carrier = with_key_of(alder), with_key_of(liar)
    rotate_and_erase(consortium, alder, nodes)

    # A second consortium of the same name makes the archive on which the liar then starts.
    second = [thief, *map(consortium.add, ["elm", "fir", "ginkgo"]), carrier]
    roster = consortium.root / "second.json"
    thief.ok("roster", "new", "--name", "test", "--out", roster, *(it.card for it in second))
    everyone(second, "join", *named(thief, roster))
    start(second)
    thief.ok(*setting)
    change(consortium, second[:4], [liar], [])
    await_leaving(carrier)
    each(Node.kill, second)
    liar.lose_disk()
    shutil.copytree(carrier.folder / "data" / "archive", liar.folder / "data" / "archive")
    liar.start()
    time.sleep(15)

    wipe(liar)
    wipe(alder)
    done = alder.answer("recover", "--key", key_of(alder))
    expect(soon(lambda: alder.json("status")["orders"], 10), f"the order is lost: {done.stderr}")


@racy_issue("members take no record from a bank that has left")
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
    time.sleep(10)
    alder.lose_disk()
    alder.start()
    recover(alder)
    alder.ok("result", "monday", "--wait")
    expect((after := positions(alder, "monday")) == before, f"they are {after}")


@known_issue("the ledger has the approval of a roster, and only the disk has that consent")
def test_the_consent_to_forget_outlasts_a_lost_disk(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    kept_night(consortium, "monday", nodes)
    roster = consortium.propose(alder, "--add", consortium.add("elm").card)
    everyone([alder, birch], "roster", "approve", *roster, "--forget-kept")
    restore(alder)

    def stage() -> object:
        return alder.json("status")["handover"]["stage"]

    assert soon(lambda: stage() != "needs-roster", PATIENCE)
    expect(stage() != "needs-consent", "the bank must approve again")
