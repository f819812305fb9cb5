"""Changes of roster."""

from consortium import Consortium, soon
from expected import expect


def test_a_bank_that_was_removed_while_away_gets_its_last_result(consortium: Consortium) -> None:
    *stayers, dogwood = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    dogwood.kill()
    consortium.finish("monday", stayers)
    consortium.replace(dogwood, "elm", stayers)

    dogwood.start()
    dogwood.ok("status")
    fetched = soon(lambda: dogwood.run("result", "monday").returncode == 0, 30)
    expect(fetched, "its book counted, and it has no result")
