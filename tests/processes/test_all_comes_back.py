"""Every node loses its disk in turn, and all that the manual lists comes back."""

import itertools
import time
from pathlib import Path

from codes import REFUSED
from consortium import BANKS, PATIENCE, Consortium, Node, each, order, soon
from relay import relayed
from steps import HOUR, program, warnings
from test_kept import ask, await_kept
from test_readers import admit, fetch, listen
from test_recovery import BREACH, PRIVATE, key_of, positions, private_rows, salt_in


def test_each_item_outlasts_the_loss_of_every_disk(consortium: Consortium) -> None:
    with relayed(consortium) as relay:
        alder, birch, cedar, dogwood = old = consortium.found()
        via = listen(consortium, birch)
        (reader,), readers = admit(consortium, alder, supervisor="nets")
        book = consortium.write("book.csv", BREACH)
        consortium.night("monday", old, [*consortium.clearing, *readers], book)
        late = ["submit", "monday", consortium.book("1.00"), "--revision", 2]
        assert each(lambda node: node.answer(*late).returncode, old) == [REFUSED] * 4
        five = consortium.write("x.csv", "x\n5\n")
        consortium.night("private", old, program(consortium, PRIVATE), five)
        alder.ok(*order("nightly", time.time() + 20 * HOUR), *consortium.clearing)

        consortium.rotate(alder, old)
        nodes = consortium.replace(dogwood, "elm", old)
        dogwood.kill()
        cedar.configure(keep_results='"1s"')
        consortium.night("kept", nodes, [*consortium.clearing, "--keep", "1h"])
        await_kept(nodes, ["kept"])
        consortium.open("open", nodes)
        consortium.file("open", [alder, birch])
        birch.ok("cutoff", "open")
        next_roster = consortium.propose(alder, "--add", consortium.add("fir").card)
        each(lambda it: it.ok("roster", "approve", *next_roster, "--forget-kept"), [alder, birch])

        def items(node: Node) -> dict[str, object]:
            status, proof = node.json("status"), node.folder.with_suffix(".proof")
            nights = ["monday", "private", "kept"]
            node.ok("receipt", "monday", "--proof", proof)
            return {
                "results": [node.ok("result", it, "--table", "groups") for it in nights[::2]],
                "receipts": [
                    node.json("receipt", it)["receipt"]["statement"] for it in [*nights, "open"]
                ],
                "approval": node.session("open")["approved"],
                "roster": status["handover"]["successor"],
                "orders": status["orders"] and node.json("schedule", "show")["layout"],
                "proof": salt_in(proof),
                "positions": positions(node, "monday"),
                "warnings": warnings(node, "monday"),
                "private outputs": private_rows(node, "private"),
            }

        before = each(items, [alder, birch])
        assert all(before[0].values()), before
        relay.delays = dict.fromkeys(itertools.product(BANKS, repeat=2), 0.05)
        for node in [cedar, *(it for it in nodes if it is not cedar)]:
            key = key_of(node)
            node.lose_disk()
            node.start()
            node.ok("recover", "--key", key)
        relay.delays = {}

        assert each(items, [alder, birch]) == before
        assert soon(lambda: "no longer kept" in cedar.run("result", "monday").stderr, PATIENCE)
        cedar.ok("receipt", "monday")
        reader.ok(*fetch(consortium, "monday", via))
        assert "acme/fx,1204.00" in Path(consortium.root, "out", "nets.csv").read_text()
        keepers = [it for it in nodes if it is not cedar]
        assert "acme/fx,1200.00" in ask(consortium, "query", "kept", keepers)
        consortium.file("open", nodes[2:])
        consortium.finish("open", keepers)
        assert "1200.00" in alder.ok("result", "open", "--table", "groups")
