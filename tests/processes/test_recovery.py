"""What `recover` brings back after a lost disk, and what nothing else does."""

import itertools
import json
import shutil
import time
from collections import Counter
from pathlib import Path

import pytest
from codes import REFUSED
from consortium import PATIENCE, Consortium, Node, order, soon, start, switch
from expected import expect
from steps import change

import tidewater

PRIVATE = """input x: integer in 0 .. 1000
output all.total: integer = sum(x, bank)
private output own.rest[bank]: integer = sum(x, bank) - x
"""
BREACH = "cell,amount\nacme/fx,301.00\nzen/fx,-72.50\n"


def key_of(node: Node) -> Path:
    """Moves the secret half of its recovery key off its folder, as `init` says to."""
    key = node.folder.with_suffix(".recovery")
    if (made := node.folder / "keys" / "recovery.secret").exists():
        shutil.move(made, key)
    return key


def wipe(node: Node) -> None:
    key_of(node)
    node.lose_disk()
    start([node])


def recover(node: Node) -> None:
    """Its success is for the caller to judge, by what has come back."""
    node.answer("recover", "--key", key_of(node))


def positions(node: Node, night: str) -> list[tuple[object, ...]]:
    rows = node.json("report", night, "--show", "all")["rows"]
    return [(row["group"], row["cell"], row["own"]) for row in rows]


def proves(node: Node, night: str, book: Path) -> bool:
    """Whether it gives a proof of this book that verifies with the node stopped."""
    proof = node.folder.with_suffix(".proof")
    if node.run("receipt", night, "--proof", proof).returncode:
        return False
    node.kill()
    verdict = node.json("verify", proof, "--book", book)
    start([node])
    return bool(verdict["counted"])


def private_rows(node: Node, night: str) -> str | None:
    out = node.folder.with_suffix(f".{night}")
    shutil.rmtree(out, ignore_errors=True)
    node.answer("result", night, "--out", out)
    return (out / "own.csv").read_text() if (out / "own.csv").exists() else None


def private_night(consortium: Consortium, night: str, nodes: list[Node]) -> None:
    job = ["--program", consortium.write("job.tw", PRIVATE)]
    consortium.night(night, nodes, job, consortium.write("x.csv", "x\n5\n"))


def rotate_and_erase(consortium: Consortium, node: Node, nodes: list[Node]) -> None:
    consortium.rotate(node, nodes)
    assert soon(lambda: len(list((node.folder / "keys").glob("*.key"))) == 1, 120)


def test_the_proof_of_a_book_outlasts_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    proof = ["receipt", "monday", "--proof", str(consortium.root / "proof.json")]
    alder.ok(*proof)

    wipe(alder)
    assert soon(lambda: alder.answer("receipt", "monday").returncode == 0, 60)
    recover(alder)
    expect(alder.answer(*proof).returncode == 0, "the proof is lost")
    assert proves(alder, "monday", consortium.book("300.00"))
    other = alder.answer("verify", proof[-1], "--book", consortium.book("301.00"))
    assert other.returncode == 6, other


def test_own_positions_outlast_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, book=consortium.write("book.csv", BREACH))
    before = positions(alder, "monday")
    assert {("acme", None, "301.00"), ("zen", "zen/fx", "-72.50")} <= set(before)

    wipe(alder)
    assert not any(own for *_, own in positions(alder, "monday"))
    recover(alder)
    expect(positions(alder, "monday") == before, "the positions are lost")


def test_a_disk_that_dies_before_the_result_loses_no_position(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    book = consortium.write("book.csv", BREACH)
    consortium.open("monday", nodes)
    alder.ok("submit", "monday", book)
    alder.lose_disk()
    consortium.file("monday", others, book)
    consortium.finish("monday", others)
    whole = positions(others[0], "monday")

    start([alder])
    recover(alder)
    groups = {line for line in whole if line[1] is None}
    expect(groups <= set(positions(alder, "monday")), "the groups' positions are lost")
    assert proves(alder, "monday", book)
    # Peers hold no whole book, so the cells come from the bank's own file.
    assert alder.answer("submit", "monday", consortium.book("1.00")).returncode == 4
    alder.ok("submit", "monday", book)
    assert positions(alder, "monday") == whole
    wipe(alder)
    recover(alder)
    assert positions(alder, "monday") == whole


def test_private_outputs_outlast_a_rotation_and_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    private_night(consortium, "monday", nodes)
    before = private_rows(alder, "monday")
    assert before
    assert "15" in before
    rotate_and_erase(consortium, alder, nodes)

    wipe(alder)
    assert private_rows(alder, "monday") is None
    recover(alder)
    expect(private_rows(alder, "monday") == before, "the private outputs are lost")
    alder.ok("verify", alder.folder.with_suffix(".monday"))


def test_orders_outlast_a_rotation_and_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    far = time.time() + 6 * 3600
    for prefix in ["night", "cleared"]:
        alder.ok(*order(prefix, far), *consortium.clearing)
    rotate_and_erase(consortium, alder, nodes)
    alder.ok("schedule", "clear", "cleared")
    alder.back_up()
    start([alder])
    for revision in [2, 3]:
        alder.ok(*order("night", far + 60 * revision), *consortium.clearing, "--revision", revision)

    def shown() -> str:
        return alder.run("--json", "schedule", "show", "night").stdout

    before = shown()

    # Once from the backup, and once from nothing. The command's success is all that it waits for.
    for _ in range(2):
        wipe(alder)
        shutil.rmtree(alder.folder.with_suffix(".backup"), ignore_errors=True)
        assert shown() != before
        recover(alder)
        expect(shown() == before, "the order is lost")
        status = alder.json("status")
        assert status["lost_orders"] == []
        assert {it["name"].split("-")[0] for it in status["orders"]} == {"night"}
    assert json.loads(before)["layout"]


def test_results_outlast_their_rosters_members(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    for night in ["monday", "tuesday"]:
        consortium.night(night, nodes, book=consortium.write("book.csv", BREACH))
    private_night(consortium, "wednesday", nodes)
    before = positions(alder, "tuesday"), private_rows(alder, "wednesday")
    for leaver, name in [(birch, "elm"), (cedar, "fir"), (dogwood, "gum")]:
        nodes = consortium.replace(leaver, name, nodes)
        leaver.kill()
    # The key that opens the other banks' copies is then gone.
    rotate_and_erase(consortium, alder, nodes)
    consortium.night("thursday", nodes)

    wipe(alder)
    assert [it["name"] for it in alder.json("results")] == ["thursday"]
    recover(alder)
    names = {it["name"] for it in alder.json("results")}
    expect(names == {"monday", "tuesday", "wednesday", "thursday"}, "the old results are lost")
    assert (positions(alder, "tuesday"), private_rows(alder, "wednesday")) == before
    assert proves(alder, "monday", consortium.root / "book.csv")
    assert alder.json("report", "latest")["summary"]["name"] == "thursday"


def test_every_node_is_wiped_in_turn_and_then_recovers(consortium: Consortium) -> None:
    nodes = consortium.found()
    consortium.open("monday", nodes)
    books = [consortium.book(f"{300 + at}.00") for at in range(len(nodes))]
    for node, book in zip(nodes, books, strict=True):
        node.ok("submit", "monday", book)
    consortium.finish("monday", nodes)
    before = [positions(node, "monday") for node in nodes]

    for node in nodes * 2:
        wipe(node)
        # The manual's last step without the key. Until then the node counts among the t.
        node.ok("status", "--wait")
    for node, book, own in zip(nodes, books, before, strict=True):
        recover(node)
        expect(positions(node, "monday") == own, "the positions are lost")
        assert proves(node, "monday", book)


def test_the_order_waits_only_for_its_own_nights_and_records_go_back_together(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    nights = ["monday", "tuesday", "night-2020-01-01"]
    book = consortium.write("book.csv", BREACH)
    for night in nights:
        consortium.night(night, nodes, book=book)
    before = [positions(alder, night) for night in nights]
    alder.ok(*order("night", time.time() + 6 * 3600), *consortium.clearing)
    wipe(alder)
    alder.ok("status", "--wait")

    listed = tidewater.Client.from_folder(alder.folder)._line.ask("GET", "/v1/records")
    steps = [(it["kind"], it.get("session") in nights[:2]) for it in listed]
    steps = [step for step, _ in itertools.groupby(steps)]
    kinds = ["notes", "proof", "positions"]
    assert steps == [*((it, False) for it in [*kinds, "order"]), *((it, True) for it in kinds)]
    alder.ok("recover", "--key", key_of(alder))
    assert [positions(alder, night) for night in nights] == before
    assert (alder.folder / "audit.log").read_text().count('"POST /v1/records"') == len(steps)


def test_the_nodes_key_alone_opens_nothing(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, book=consortium.book("123456.78"))
    alder.ok("receipt", "monday", "--proof", consortium.root / "proof.json")
    salt = bytes.fromhex(salt_in(consortium.root / "proof.json"))
    assert positions(alder, "monday")
    wipe(alder)

    def has_anything() -> bool:
        proof = alder.run("receipt", "monday", "--proof", consortium.root / "again.json")
        assert proof.returncode in (0, 3), proof
        return proof.returncode == 0 or any(own for *_, own in positions(alder, "monday"))

    (own_key,) = (alder.folder / "keys").glob("*.key")
    assert alder.answer("recover", "--key", own_key).returncode == 2
    refused = alder.answer("recover", "--key", key_of(birch))
    assert refused.returncode == 4, refused
    assert "does not open" in refused.stderr
    assert not has_anything()
    for node in [alder, birch]:
        files = [path for path in (node.folder / "data").rglob("*") if path.is_file()]
        assert not any(salt in path.read_bytes() for path in files)

    recover(alder)
    assert has_anything()
    secret = key_of(alder).read_text().split()[-1].encode()
    files = [alder.log, *(path for path in alder.folder.rglob("*") if path.is_file())]
    assert not any(secret in path.read_bytes() for path in files)


def salt_in(proof: Path) -> str:
    return str(json.loads(proof.read_text())["salt"])


def test_records_are_sealed_again_to_a_new_recovery_key(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, book=consortium.write("book.csv", BREACH))
    before = positions(alder, "monday")
    old = key_of(alder)
    alder.kill()
    shutil.copy(birch.folder / "keys" / "recovery.pub", alder.folder / "keys")
    start([alder])
    alder.ok("recover", "--reseal")
    consortium.night("tuesday", nodes)

    wipe(alder)
    assert "It brought back nothing" in alder.answer("recover", "--key", old).stderr
    alder.ok("recover", "--key", key_of(birch))
    assert positions(alder, "monday") == before


def restore_old_keys(node: Node, other: Node | None) -> tuple[Path, str]:
    """It loses its disk, and has the other's recovery.pub or none. Gives that and its old text."""
    public = node.folder / "keys" / "recovery.pub"
    right = public.read_text()
    node.lose_disk()
    public.unlink()
    if other:
        shutil.copy(other.folder / "keys" / "recovery.pub", public)
    return public, right


@pytest.mark.parametrize("stale", [False, True])
def test_a_restore_of_old_keys_takes_no_record_from_the_custodian(
    consortium: Consortium, stale: bool
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, book=consortium.write("book.csv", BREACH))
    before, key = positions(alder, "monday"), key_of(alder)
    public, right = restore_old_keys(alder, birch if stale else None)

    # The command waits for a node that is only starting.
    alder.start()
    doubted = alder.run("recover", "--key", key)
    assert doubted.returncode == 4, doubted
    assert "other keys than keys/recovery.pub" in doubted.stderr
    assert positions(alder, "monday") == before
    assert "other keys than" in alder.answer("doctor").stdout

    alder.lose_disk()
    public.write_text(right)
    start([alder])
    alder.ok("recover", "--key", key)
    assert positions(alder, "monday") == before


@pytest.mark.parametrize("stale", [False, True])
def test_a_restore_of_old_keys_seals_no_book_that_the_custodian_cannot_open(
    consortium: Consortium, stale: bool
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    book = consortium.write("book.csv", BREACH)
    consortium.night("monday", nodes, book=book)
    key_of(alder)
    public, right = restore_old_keys(alder, birch if stale else None)
    start([alder])
    consortium.open("tuesday", nodes)
    refused = alder.answer("submit", "tuesday", book)
    assert refused.returncode == 4, refused
    assert "keys/recovery.pub" in refused.stderr

    alder.kill()
    public.write_text(right)
    # A secret that the node made for itself goes with the disk.
    public.with_suffix(".secret").unlink(missing_ok=True)
    start([alder])
    consortium.file("tuesday", nodes, book)
    consortium.finish("tuesday", nodes)
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    assert proves(alder, "tuesday", book)


def test_a_restore_of_old_keys_seals_nothing_to_them(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    book = consortium.write("book.csv", BREACH)
    consortium.open("monday", nodes)
    consortium.file("monday", nodes, book)
    public = alder.folder / "keys" / "recovery.pub"
    right = public.read_text()
    alder.kill()
    shutil.copy(birch.folder / "keys" / "recovery.pub", public)
    start([alder])

    # Each of these would make a record: the cells' positions, a note and an order.
    consortium.finish("monday", nodes)
    before = positions(alder, "monday")
    assert alder.answer("correct", "monday", consortium.book("1.00")).returncode == 4
    set_order = [*order("night", time.time() + 6 * 3600), *consortium.clearing]
    refused = alder.answer(*set_order)
    assert "It brought back nothing" in alder.answer("recover", "--key", key_of(birch)).stderr
    assert refused.returncode == 4 and "keys/recovery.pub" in refused.stderr, refused
    assert alder.json("status")["orders"] == []

    alder.kill()
    public.write_text(right)
    start([alder])
    line = tidewater.Client.from_folder(alder.folder)._line
    due = Counter(proof=1, positions=2, notes=1)
    assert soon(
        lambda: Counter(it["kind"] for it in line.ask("GET", "/v1/records")) >= due, PATIENCE
    )
    # Peers store a bank's records in turn, so they have the others once they have this one.
    alder.ok(*set_order)
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    assert positions(alder, "monday") == before
    assert [it["kind"] for it in alder.json("report", "monday")["warnings"]] == ["late-correction"]


def test_init_takes_a_recovery_key_or_makes_one_and_says_to_move_it(consortium: Consortium) -> None:
    alder, *_ = consortium.found()

    def advice() -> list[str]:
        findings = json.loads(alder.answer("--json", "doctor").stdout)["findings"]
        return [it["message"] for it in findings if it["subject"] == "recovery"]

    assert "recovery.secret off this host" in advice()[0]
    secret = key_of(alder).read_text().split()[-1]
    assert advice() == []

    public = (alder.folder / "keys" / "recovery.pub").read_text()
    elm, fir = consortium.adopt("elm"), consortium.adopt("fir")
    init = ["init", "--name", "elm", "--address", consortium.free_address()]
    refused = elm.answer(*init, "--recovery", secret)
    assert refused.returncode == 2, refused
    assert secret not in refused.stderr
    assert "off this host" not in elm.ok(*init, "--recovery", public.strip())
    assert {path.name: path.read_text() for path in (elm.folder / "keys").glob("recovery.*")} == {
        "recovery.pub": public
    }
    assert "off this host" in fir.ok(*init)


def test_init_keeps_a_real_banks_recovery_secret_out_of_its_folder(consortium: Consortium) -> None:
    elm, root = consortium.adopt("elm"), consortium.root
    init = ["init", "--name", "elm", "--address", "mpc.elm.example:7400"]
    (root / "link").symlink_to(root)
    notes = consortium.write("notes.txt", "no key\n")
    for options, cause in [
        ([], "needs a recovery key"),
        (["--recovery-secret", elm.folder / "keys/secret"], "in the bank's folder"),
        (["--recovery-secret", root / "link" / elm.folder.name / "secret"], "in the bank's folder"),
        (["--recovery-secret", root / "none/secret"], "does not exist"),
        (["--recovery-secret", notes], "name a new file"),
    ]:
        refused = elm.answer(*init, *options)
        assert refused.returncode == 2 and cause in refused.stderr, refused
        assert not elm.folder.exists()

    secret = root / "elm.secret"
    assert elm.json(*init, "--recovery-secret", secret)["recovery_secret"] == str(secret)
    saved, public = secret.read_text(), (elm.folder / "keys/recovery.pub").read_text()
    assert public in saved and secret.stat().st_mode & 0o077 == 0
    for repeat in (init, [*init, "--recovery-secret", str(secret)]):
        assert "already has" in elm.ok(*repeat) and secret.read_text() == saved
    assert not (elm.folder / "keys/recovery.secret").exists()


def test_records_under_two_keys_are_resealed_as_the_error_says(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    public = alder.folder / "keys" / "recovery.pub"
    consortium.night("monday", nodes)
    own, text = key_of(alder), public.read_text()
    alder.lose_disk()
    public.unlink()
    start([alder])
    left = alder.answer("recover", "--reseal")
    assert left.returncode == 4, left
    assert "as of monday" in left.stderr
    consortium.night("tuesday", nodes)
    alder.kill()
    public.write_text(text)
    start([alder])
    for key in own, public.with_suffix(".secret"):
        refusal = alder.answer("recover", "--key", key, "--reseal").stderr
        assert "`tidewater recover --reseal` without --key" in refusal
    alder.ok("recover", "--reseal")
    assert soon(lambda: alder.run("recover", "--key", own).returncode == 0, 60)


@pytest.mark.parametrize("is_stuck", [False, True], ids=["running", "at-its-start"])
def test_a_whole_folder_from_before_several_rotations_serves_again(
    consortium: Consortium, is_stuck: bool
) -> None:
    alder, *others = nodes = consortium.found()
    consortium.night("monday", nodes)
    key = key_of(alder)
    alder.kill()
    backup = consortium.root / "backup"
    shutil.copytree(alder.folder, backup, ignore=shutil.ignore_patterns("*sock*"))
    start([alder])
    for _ in range(3):
        rotate_and_erase(consortium, alder, nodes)
    consortium.night("tuesday", nodes)

    alder.kill()
    keys = shutil.move(alder.folder / "keys", consortium.root / "keys")
    shutil.rmtree(alder.folder)
    backup.rename(alder.folder)
    if is_stuck:
        # With only the backup's key it ends up at the next roster, as a bank that has moved does.
        alder.start()
        assert soon(lambda: "only serves its results" in alder.log.read_text(), PATIENCE)
        alder.kill()
    shutil.copytree(keys, alder.folder / "keys", dirs_exist_ok=True)
    said = len(alder.log.read_text())
    alder.start()
    alder.ok("result", "tuesday", "--wait")
    assert "only serves its results" not in alder.log.read_text()[said:]
    alder.ok("recover", "--key", key)
    assert alder.json("status")["roster"] == others[0].json("status")["roster"]
    assert all(proves(alder, it, consortium.book("300.00")) for it in ["monday", "tuesday"])
    others[0].kill()
    consortium.night("wednesday", [alder, *others[1:]])


def test_a_bank_that_joins_again_with_another_recovery_key_can_recover(
    consortium: Consortium,
) -> None:
    *members, elm = nodes = consortium.found(["alder", "birch", "cedar", "dogwood", "elm"])
    elm.ok(*order("later", time.time() + 20 * 3600), *consortium.clearing)
    consortium.night("monday", nodes)
    change(consortium, nodes, [elm], [])
    elm.kill()
    new, at = consortium.adopt("second-elm"), consortium.free_address()
    new.ok("init", "--name", "elm", "--address", at, "--listen", at, "--api", at, "--plain")
    roster = consortium.propose(members[0], "--add", new.card)
    new.ok("join", *roster)
    new.start()
    switch(roster, members, [*members, new])

    key = key_of(new)
    refused = new.answer("recover", "--reseal")
    assert refused.returncode == REFUSED and "--give-up" in refused.stderr, refused
    consortium.night("tuesday", [*members, new])
    new.lose_disk()
    new.start()
    # What the present key opens stays, although this disk lacks it too.
    new.ok("recover", "--reseal", "--give-up")
    new.ok("recover", "--key", key)
    assert proves(new, "tuesday", consortium.book("300.00"))
    new.lose_disk()
    new.start()
    new.ok("recover", "--key", key)
    consortium.night("wednesday", [*members, new])
