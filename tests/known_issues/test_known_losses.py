"""Lost disks."""

from consortium import (
    Consortium,
    soon,
)
from expected import expect, racy_issue
from steps import (
    REFUSED,
)
from test_readers import admit, fetch, listen
from test_recovery import key_of, wipe
from test_restores import discard_all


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


@racy_issue("only the discarded terms named that reader")
def test_a_reader_is_refused_after_all_have_discarded_and_one_was_restored(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    (reader,), readers = admit(consortium, alder, supervisor="nets")
    consortium.night("monday", nodes, [*consortium.clearing, *readers])
    via = listen(consortium, alder)
    for node in nodes:
        discard_all(node, "monday")
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    done = reader.run(*fetch(consortium, "monday", via), "--wait", "--timeout", 10)
    expect(done.returncode == REFUSED, done.stderr)
