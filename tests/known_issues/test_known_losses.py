"""Lost disks."""

from consortium import (
    Consortium,
    soon,
)
from expected import expect, racy_issue
from test_recovery import key_of, wipe


@racy_issue("terms get a record only once no other bank has approved them for a while")
def test_terms_that_only_this_bank_approved_come_back_after_a_lost_disk(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()
    consortium.open("monday", [alder])
    assert soon(lambda: alder.session("monday").get("approved"), 120)
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    expect(soon(lambda: alder.session("monday").get("approved"), 5), "it lacks the terms")
