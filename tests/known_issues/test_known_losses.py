"""Lost disks."""

from consortium import (
    Consortium,
    soon,
)
from expected import expect, racy_issue
from steps import (
    REFUSED,
)
from test_holders import return_after_leaving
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


@racy_issue("a bank that has left has links only to the members of its last roster")
def test_a_bank_that_is_removed_while_away_outlasts_its_last_roster(consortium: Consortium) -> None:
    alder, *members = nodes = consortium.found()
    alder.kill()
    consortium.night("monday", members)
    for leaver, name in zip(nodes, ["elm", "fir", "ginkgo", "hazel"], strict=True):
        members = consortium.replace(leaver, name, members)
        leaver.kill()
    return_after_leaving(consortium, alder, members[0])
    done = alder.run("result", "monday", "--wait", "--timeout", 40)
    expect(done.returncode == 0, done.stderr)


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


@racy_issue("a leaver that lacks a night's result refuses every question about that night")
def test_a_leaver_without_its_last_result_keeps_its_receipt(consortium: Consortium) -> None:
    alder, *members = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    alder.kill()
    consortium.finish("monday", members)
    for leaver, name in zip(nodes, ["elm", "fir", "ginkgo", "hazel"], strict=True):
        members = consortium.replace(leaver, name, members)
        leaver.kill()
    return_after_leaving(consortium, alder, members[0])
    expect(soon(lambda: alder.run("receipt", "monday").returncode == 0, 40), "it is refused")
