"""Lost disks."""

from consortium import (
    Consortium,
)
from expected import expect, racy_issue
from steps import (
    REFUSED,
)
from test_readers import admit, fetch, listen
from test_recovery import key_of, wipe
from test_restores import discard_all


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
