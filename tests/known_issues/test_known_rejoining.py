"""Banks that join again, or come back with old files."""

from consortium import Consortium, switch
from expected import expect, known_issue
from steps import change
from test_recovery import key_of


@known_issue("members keep its records by its name, and nothing gives those up")
def test_a_bank_that_joins_again_with_another_recovery_key_can_recover(
    consortium: Consortium,
) -> None:
    *members, elm = nodes = consortium.found(["alder", "birch", "cedar", "dogwood", "elm"])
    consortium.night("monday", nodes)
    change(consortium, nodes, [elm], [])
    elm.kill()
    new, at = consortium.adopt("second-elm"), consortium.free_address()
    new.ok("init", "--name", "elm", "--address", at, "--listen", at, "--api", at, "--plain")
    roster = consortium.propose(members[0], "--add", new.card)
    new.ok("join", *roster)
    new.start()
    switch(roster, members, [*members, new])

    new.answer("recover", "--reseal")
    done = new.answer("recover", "--key", key_of(new))
    consortium.night("tuesday", [*members, new])
    expect(done.returncode == 0, done.stderr)
