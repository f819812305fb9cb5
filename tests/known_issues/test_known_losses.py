"""Lost disks."""

import time

from consortium import (
    Consortium,
    soon,
)
from expected import expect, known_issue, racy_issue
from steps import (
    change,
)
from test_recovery import key_of, positions, recover, wipe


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
