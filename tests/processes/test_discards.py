"""A bank's discards, beside its backups and lost disks."""

import json
import shutil
from contextlib import suppress

from codes import REFUSED
from consortium import CATALOGUE, PATIENCE, Consortium, Node, soon
from steps import await_leaving, restore, warnings
from test_readers import admit, fetch, listen
from test_recovery import BREACH, key_of, positions, proves, wipe
from test_restores import discard_all


def is_discarded(node: Node, night: str) -> bool:
    done = node.run("result", night)
    return done.returncode == REFUSED and "only its certificate is" in done.stderr


def test_a_night_that_a_backup_gave_back_gets_records_again(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, book=(book := consortium.write("book.csv", BREACH)))
    before = positions(alder, "monday")
    alder.back_up()
    discard_all(alder, "monday")
    restore(alder)
    alder.ok("recover", "--reseal")
    assert "proof" in alder.json("recover", "--key", key_of(alder))["recovered"]

    shutil.rmtree(alder.folder.with_suffix(".backup"))
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    assert (positions(alder, "monday"), warnings(alder, "monday")) == (before, [])
    assert proves(alder, "monday", book)


def test_a_backup_from_an_open_night_undoes_no_discard(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", [alder])
    alder.back_up()
    alder.start()
    consortium.file("monday", others)
    consortium.finish("monday", nodes)
    discard_all(alder, "monday")
    restore(alder)
    assert soon(lambda: is_discarded(alder, "monday"), PATIENCE / 3)


def test_a_leavers_discard_erases_the_copies_that_its_key_opens(consortium: Consortium) -> None:
    alder, birch, cedar, _ = members = consortium.found()
    cells = "".join(f"acme/cell-{number},acme,1.00\n" for number in range(4000))
    job = ["--catalogue", consortium.write("long.csv", CATALOGUE + cells), *consortium.currency]
    consortium.night("monday", members, job)
    for leaver, name in [(birch, "elm"), (cedar, "fir"), (alder, "ginkgo")]:
        members = consortium.replace(leaver, name, members)
    await_leaving(alder)
    key = bytes.fromhex(json.loads(alder.card.read_text())["exchange_key"])

    def has_copies() -> bool:
        packs = (alder.folder / "data" / "archive").rglob("*.pack")
        with suppress(FileNotFoundError):
            return any(key in path.read_bytes() for path in packs)
        return True

    alder.kill()
    assert has_copies()
    alder.configure(keep_results='"1s"')
    alder.start()
    assert soon(lambda: is_discarded(alder, "monday"), PATIENCE)
    assert soon(lambda: not has_copies(), PATIENCE / 3)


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
    done = reader.run(*fetch(consortium, "monday", via), "--wait", "--timeout", 60)
    assert done.returncode == REFUSED and "no longer keeps" in done.stderr, done
