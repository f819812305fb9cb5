"""Changes of roster."""

from consortium import Consortium, Node, each
from expected import expect, known_issue


@known_issue("a member that has lost its disk counts as a holder of old results")
def test_an_old_result_that_only_a_dead_member_has_holds_no_newer_one_back(
    consortium: Consortium,
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    alder.kill()
    consortium.night("monday", nodes[1:])
    *_, elm = consortium.replace(dogwood, "elm", nodes[1:])
    history = consortium.root / "history.json"
    birch.ok("roster", "history", "--out", history)
    each(Node.kill, [cedar, dogwood])
    birch.lose_disk()

    birch.start()
    alder.start()
    alder.ok("roster", "follow", history)
    live = [alder, birch, elm]
    consortium.open("tuesday", live)
    consortium.file("tuesday", live)
    each(lambda node: node.answer("cutoff", "tuesday"), live)
    elm.ok("result", "tuesday", "--wait")
    result = alder.run("result", "tuesday", "--wait", "--timeout", 100)
    expect(result.returncode == 0, result.stderr)
