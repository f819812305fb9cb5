"""A member that gets its kept shares only under the next roster."""

import pytest
from consortium import PATIENCE, Consortium, soon
from relay import relayed
from steps import everyone, paused, program, rows
from test_kept import await_kept, keep

OVER = "axis cell\nkept cell_net[cell]: decimal(2)\noutput over: integer = sum(abs(cell_net) > 1)\n"


@pytest.mark.parametrize("rotates", [0, 3], ids=["a holder", "the slow bank"])
def test_a_kept_night_outlasts_a_new_key_with_one_bank_slow_and_one_dead(
    consortium: Consortium, rotates: int
) -> None:
    with relayed(consortium) as relay:
        alder, birch, dead, slow = nodes = consortium.found()
        first = (dead.folder / "roster.json").read_text()
        keys = nodes[rotates].folder / "keys"
        count = len(list(keys.iterdir()))
        nodes[rotates].ok("rotate-key")
        assert len(list(keys.iterdir())) > count
        with paused(slow):
            quorum = [alder, birch, dead]
            keep(consortium, "monday", quorum)
            consortium.finish("monday", quorum)
            await_kept(quorum, ["monday"])
            relay.delays = dict.fromkeys(relay.links, 0.1)
            roster = consortium.propose(alder, "--replace", nodes[rotates].card)
            everyone(quorum, "roster", "approve", *roster)
            files = [node.folder / "roster.json" for node in (alder, dead)]
            assert soon(lambda: all(it.read_text() != first for it in files), PATIENCE, 0.01)
            dead.kill()
        everyone(live := [alder, birch, slow], "roster", "wait", roster[0])
        await_kept(live, ["monday"])
        source = "input x: integer in 0 .. 9\noutput total: integer = sum(x)\n" + OVER
        job = [*program(consortium, source), "--read", "monday"]
        consortium.night("tuesday", live, job, consortium.write("x.csv", "x\n1\n"))
        assert rows(alder, "tuesday", "over") == [{"over": "1"}]
        assert soon(lambda: len(list(keys.iterdir())) == count, PATIENCE)
