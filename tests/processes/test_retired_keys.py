"""What a key can still do once its bank has replaced it."""

import json
import os
import re
import shutil
import time
from contextlib import suppress
from pathlib import Path

from consortium import PATIENCE, Consortium, Node, each, named, order, soon, start, switch
from steps import HOUR, await_leaving, change, everyone
from test_recovery import BREACH, key_of, positions, proves, rotate_and_erase, wipe


def test_a_retired_key_and_one_liar_replace_no_record(consortium: Consortium) -> None:
    alder, *_, liar = nodes = consortium.found()
    setting = [*order("nightly", time.time() + 20 * HOUR), *consortium.clearing]
    alder.ok(*setting)

    def with_key_of(node: Node) -> Node:
        key = shutil.copy(next((node.folder / "keys").glob("*.key")), consortium.root)
        twin, at = consortium.adopt(f"second-{node.folder.name}"), consortium.free_address()
        places = ["--address", at, "--listen", at, "--api", at, "--plain"]
        twin.ok("init", "--name", node.folder.name, *places, "--key-command", f"cat {key}")
        return twin

    thief, carrier = with_key_of(alder), with_key_of(liar)
    rotate_and_erase(consortium, alder, nodes)

    # A second consortium of the same name makes the archive on which the liar then starts.
    second = [thief, *map(consortium.add, ["elm", "fir", "ginkgo"]), carrier]
    roster = consortium.root / "second.json"
    thief.ok("roster", "new", "--name", "test", "--out", roster, *(it.card for it in second))
    everyone(second, "join", *named(thief, roster))
    start(second)
    thief.ok(*setting)
    change(consortium, second[:4], [liar], [])
    await_leaving(carrier)
    each(Node.kill, second)
    liar.lose_disk()
    shutil.copytree(carrier.folder / "data" / "archive", liar.folder / "data" / "archive")
    liar.start()
    time.sleep(15)

    wipe(liar)
    wipe(alder)
    done = alder.answer("recover", "--key", key_of(alder))
    assert done.returncode == 0, done
    assert soon(lambda: alder.json("status")["orders"], PATIENCE)


def test_a_bank_that_cannot_open_its_records_signs_them_all_again(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    alder.ok(*order("nightly", time.time() + 20 * HOUR), *consortium.clearing)
    consortium.night("monday", nodes, book=(book := consortium.write("book.csv", BREACH)))

    def known() -> object:
        return positions(alder, "monday"), alder.json("receipt", "monday")["receipt"]["statement"]

    before = known()
    alder.ok("recover", "--reseal")
    wipe(alder)
    rotate_and_erase(consortium, alder, nodes)
    assert soon(lambda: "all under its present key" in alder.log.read_text(), PATIENCE)
    for node in reversed(nodes):
        wipe(node)
        node.ok("recover", "--key", key_of(node))
    assert known() == before
    assert proves(alder, "monday", book)
    assert alder.json("status")["orders"]


def test_a_rotated_key_leaves_the_nodes_memory(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    seed = bytes.fromhex(next((alder.folder / "keys").glob("*.key")).read_text().strip()[-64:])
    assert alder.process
    process = Path(f"/proc/{alder.process.pid}")

    def is_in_memory() -> bool:
        regions = re.findall(r"(?m)^(\w+)-(\w+) rw-p", (process / "maps").read_text())
        with (process / "mem").open("rb", buffering=0) as memory:
            for low, high in ((int(low, 16), int(high, 16)) for low, high in regions):
                for at in range(low, high, 1 << 24):
                    with suppress(OSError):
                        if seed in os.pread(memory.fileno(), min((1 << 24) + 32, high - at), at):
                            return True
        return False

    assert is_in_memory()
    rotate_and_erase(consortium, alder, nodes)
    consortium.night("monday", nodes)
    assert soon(lambda: not is_in_memory(), 15, 5), "the seed is still there"


def test_no_roster_brings_a_retired_key_back(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    old_card = shutil.copy(alder.card, consortium.root)
    consortium.rotate(alder, nodes)
    done = birch.answer("roster", "approve", *consortium.propose(birch, "--replace", old_card))
    assert done.returncode and "an earlier change replaced" in done.stderr, done


def test_members_that_have_all_moved_serve_a_leaver(consortium: Consortium) -> None:
    *_, dogwood = nodes = consortium.found()
    consortium.night("monday", nodes)
    members = consortium.replace(dogwood, "elm", nodes)
    await_leaving(dogwood)
    for at, old in enumerate(members[:3]):
        old.kill()
        name, address = old.folder.name, json.loads(old.card.read_text())["address"]
        members[at] = new = consortium.adopt(f"second-{name}")
        places = ["--address", address, "--listen", address, "--api", address, "--plain"]
        public = re.findall(r"age1\w+", (old.folder / "keys" / "recovery.pub").read_text())
        new.ok("init", "--name", name, *places, "--recovery", public[0])
        voters = [node for node in members if node is not new]
        roster = consortium.propose(voters[0], "--replace", new.card)
        new.ok("join", *roster)
        new.start()
        switch(roster, voters, members)
        new.ok("recover", "--key", key_of(old))

    key = key_of(dogwood)
    dogwood.lose_disk()
    dogwood.start()
    dogwood.ok("recover", "--key", key)
    dogwood.ok("result", "monday", "--wait")
    dogwood.ok("receipt", "monday", "--proof", consortium.root / "proof.json")
