"""Readers outside the consortium."""

from consortium import Consortium
from expected import expect, known_issue
from steps import REFUSED, everyone
from test_readers import admit, fetch, listen


@known_issue("a listener knows a reader only from a result that names it")
def test_a_reader_is_told_that_its_first_night_is_cancelled(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    via = listen(consortium, alder)
    (reader,), readers = admit(consortium, alder, supervisor="nets")
    consortium.open("monday", nodes, [*consortium.clearing, *readers])
    everyone(nodes, "watch", "monday", "--until", "open")
    everyone(nodes, "cancel", "monday")
    done = reader.run(*fetch(consortium, "monday", via), "--wait", "--timeout", 15)
    expect(done.returncode == REFUSED, done.stderr)
