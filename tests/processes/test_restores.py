"""A restore or a reseal succeeds only once the manual's next step is safe."""

import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest
from codes import TIMEOUT
from consortium import PATIENCE, Consortium, Node, each, order, soon, start, switch
from steps import running
from test_recovery import BREACH, key_of, positions, proves, rotate_and_erase, wipe

import tidewater

FIGURE = bytes([0xF6, 0x94, 0x87, 0xEE, 0xDF, 0x05])
"""987654321.23, as the store encodes it."""


def public_of(node: Node) -> Path:
    return node.folder / "keys" / "recovery.pub"


def discard_all(node: Node, night: str, age: str = "1s") -> None:
    """It discards the results that it has, of which this is the last, and keeps any later ones."""
    node.kill()
    node.configure(keep_results=f'"{age}"')
    start([node])
    assert soon(lambda: node.answer("result", night).returncode == 4, PATIENCE)
    # Its peers store its records in turn, so they then have the blanks too.
    node.ok("recover", "--reseal")
    node.configure(keep_results='"400d"')


@pytest.mark.parametrize("step", ["recover", "status"])
def test_receipted_books_outlast_restores_in_turn(consortium: Consortium, step: str) -> None:
    nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    for node in nodes:
        node.lose_disk()
        node.start()
        node.ok(step, *(["--key", key_of(node)] if step == "recover" else ["--wait"]))
        assert "input-shares" not in [it["what"] for it in node.json("status")["lacks"]]
    consortium.finish("monday", nodes)
    assert {node.json("status")["last_contribution"] for node in nodes} == {"counted"}


def test_a_restore_that_cannot_end_says_what_it_lacks(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    alder.configure(hold='["monday"]')
    wipe(alder)
    assert soon(lambda: len(alder.json("status")["lacks"]) == 1, PATIENCE)
    for step in [["recover", "--key", str(key_of(alder))], ["status", "--wait"]]:
        done = alder.answer(*step, "--timeout", 2)
        assert done.returncode == TIMEOUT, done
        assert "monday: its shares of books" in done.stderr


def test_a_reseal_waits_for_a_quorum(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    consortium.night("monday", nodes, book=consortium.write("book.csv", BREACH))
    before, new = positions(alder, "monday"), consortium.add("spare")
    alder.kill()
    shutil.copy(public_of(new), public_of(alder))
    alder.start()
    assert soon(lambda: "other keys than" in alder.answer("doctor").stdout, PATIENCE)
    each(Node.kill, others)
    alone = alder.run("recover", "--reseal", "--timeout", 2)
    assert alone.returncode == TIMEOUT, alone
    assert "keep the old key" in alone.stderr

    start(others)
    alder.ok("recover", "--reseal")
    wipe(alder)
    alder.ok("recover", "--key", key_of(new))
    assert positions(alder, "monday") == before


@pytest.mark.parametrize("stale", [False, True])
def test_a_wrong_recovery_key_shows_before_the_first_record(
    consortium: Consortium, stale: bool
) -> None:
    alder, *_ = nodes = consortium.found()
    new, retired = consortium.add("spare"), public_of(alder).read_text()
    alder.kill()
    shutil.copy(public_of(new), public_of(alder))
    start([alder])
    alder.ok("recover", "--reseal")
    public_of(alder).unlink()
    if stale:
        public_of(alder).write_text(retired)
    wipe(alder)

    assert alder.answer("recover", "--key", key_of(new)).returncode == 4
    doctor = alder.answer("doctor")
    assert doctor.returncode, doctor
    assert "other keys than" in doctor.stdout
    consortium.open("monday", nodes)
    refused = alder.answer("submit", "monday", consortium.book("300.00"))
    assert refused.returncode == 4, refused
    assert "keys/recovery.pub" in refused.stderr


def test_a_key_that_would_open_no_later_record_is_refused(consortium: Consortium) -> None:
    alder, birch, *_ = consortium.found()
    refused = alder.answer("recover", "--key", key_of(birch))
    assert refused.returncode == 4, refused
    assert "would not open" in refused.stderr


@pytest.mark.parametrize("has_old_key", [True, False])
def test_a_reseal_covers_an_open_night_or_names_it(
    consortium: Consortium, has_old_key: bool
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    book, new = consortium.write("book.csv", BREACH), consortium.add("spare")
    consortium.open("monday", nodes)
    consortium.file("monday", nodes, book)
    shutil.copy(public_of(new), public_of(alder))
    wipe(alder)
    if not has_old_key:
        left = alder.answer("recover", "--reseal")
        assert left.returncode == 4, left
        assert "as of monday" in left.stderr
        assert "as of monday" in alder.answer("doctor").stdout
    alder.ok("recover", "--key", key_of(alder), "--reseal")

    wipe(alder)
    alder.ok("recover", "--key", key_of(new))
    consortium.finish("monday", nodes)
    groups = {line for line in positions(birch, "monday") if line[1] is None}
    assert groups <= set(positions(alder, "monday"))
    assert proves(alder, "monday", book)


@pytest.mark.parametrize("source", ["records", "copies"])
def test_a_discard_before_recover_destroys_no_later_result(
    consortium: Consortium, source: str
) -> None:
    alder, *leavers = nodes = consortium.found()
    consortium.night("monday", nodes)
    delivered = time.monotonic()
    alder.back_up()
    (first_key,) = (alder.folder / "keys").glob("*.key")
    saved_key = shutil.copy(first_key, consortium.root)
    start([alder])
    later = ["tuesday", "wednesday"]
    for night in later:
        consortium.night(night, nodes)
    before = [alder.json("result", night) for night in later]
    # The copies are then made for a key that is gone, so only `recover` brings the later ones back.
    if source == "records":
        rotate_and_erase(consortium, alder, nodes)
    for leaver, name in zip(leavers, ["elm", "fir", "gum"], strict=True):
        nodes = consortium.replace(leaver, name, nodes)
        leaver.kill()
    if source == "records":
        rotate_and_erase(consortium, alder, nodes)
        alder.kill()
        shutil.copy(saved_key, first_key)

    wipe(alder)
    # Monday's age, which grows with the host's load. That of the others begins when they come back.
    discard_all(alder, "monday", f"{int(time.monotonic() - delivered)}s")
    alder.kill()
    start([alder])
    recovered = alder.json("recover", "--key", key_of(alder))["recovered"]
    assert source == "copies" or recovered["result"] == 2
    assert [alder.json("result", night) for night in later] == before

    # They now rest on no record of Monday's, which has gone with its result.
    alder.ok("recover", "--reseal")
    shutil.rmtree(alder.folder.with_suffix(".backup"))
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    assert [alder.json("result", night) for night in later] == before
    assert alder.answer("result", "monday").returncode == 4

    # No copy opens with a new key, so the records alone must have them.
    rotate_and_erase(consortium, alder, nodes)
    wipe(alder)
    assert alder.json("recover", "--key", key_of(alder))["recovered"]["result"] >= len(later)
    assert [alder.json("result", night) for night in later] == before


def test_a_receipt_outlasts_a_discard_and_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    before = alder.json("receipt", "monday")["receipt"]["statement"]
    discard_all(alder, "monday")
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    assert alder.json("receipt", "monday")["receipt"]["statement"] == before


def test_an_order_that_ended_with_the_banks_membership_is_not_counted(
    consortium: Consortium,
) -> None:
    *others, elm = consortium.found(["alder", "birch", "cedar", "dogwood", "elm"])
    elm.ok(*order("night", time.time() + 6 * 3600), *consortium.clearing)
    switch(consortium.propose(others[0], "--remove", "elm"), others, others)
    elm.lose_disk()
    (elm.folder / "roster.json").unlink()
    roster = consortium.propose(others[0], "--add", elm.card)
    elm.ok("join", *roster)
    elm.start()
    switch(roster, others, [*others, elm])

    said = elm.ok("recover", "--key", key_of(elm))
    assert "Brought back nothing. The orders in the records no longer stand" in said
    assert elm.json("status")["orders"] == []


def test_a_node_starts_on_new_volumes(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.lose_disk()
    for volume in [alder.folder / "data", alder.folder / "data" / "kept"]:
        volume.mkdir(mode=0o700)
        (volume / "lost+found").mkdir()
        # No mode keeps root out, but a loop does.
        for name in ["owner", "index"]:
            (volume / "lost+found" / name).symlink_to(name)
    alder.start()
    assert alder.run("status", "--wait", "--timeout", 60).returncode == 0


def damage(node: Node, marker: bytes) -> None:
    """Stops the node, and changes a bit of these bytes in its archive."""
    node.kill()
    packs = (node.folder / "data" / "archive").glob("*/*.pack")
    (pack,) = (path for path in packs if marker in path.read_bytes())
    pack.write_bytes(pack.read_bytes().replace(marker, bytes([marker[0] ^ 1]) + marker[1:]))


def test_a_report_says_what_the_disk_has_damaged(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    book = consortium.write("own.csv", "cell,amount\nacme/fx,987654321.23\nodd,777777.00\n")
    consortium.open("monday", nodes)
    alder.ok("submit", "monday", book, "--unknown", "set-aside")
    alder.ok("recover", "--reseal")
    damage(alder, b"777777")
    damage(alder, FIGURE)
    start([alder])
    consortium.file("monday", others)
    consortium.finish("monday", nodes)

    report = alder.json("report", "monday")
    assert [it["kind"] for it in report["warnings"]] == ["damaged-notes"]
    assert any("damaged the bank's saved positions" in note for note in report["notes"])
    assert "a stored value is damaged" in alder.log.read_text()
    alder.ok("recover", "--key", key_of(alder))
    assert [it["kind"] for it in alder.json("report", "monday")["warnings"]] == ["set-aside"]


def test_refused_books_leave_few_records(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    for revision in range(2, 12):
        late = alder.answer("submit", "monday", consortium.book("1.00"), "--revision", revision)
        assert late.returncode == 4, late
    records = tidewater.Client.from_folder(alder.folder)._line.ask("GET", "/v1/records")
    assert sum(it["kind"] == "notes" for it in records) <= 4
    assert "Revision 11 of" in alder.json("report", "monday")["warnings"][0]["text"]


def test_a_result_that_was_passed_over_has_its_positions_when_it_comes(
    consortium: Consortium,
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes, consortium.write("book.csv", BREACH))
    alder.kill()
    consortium.finish("monday", nodes[1:])
    whole = positions(dogwood, "monday")
    for node in [birch, cedar]:
        discard_all(node, "monday")
    dogwood.kill()
    start([alder])
    assert soon(lambda: "goes on asking" in alder.run("result", "monday").stderr, PATIENCE)
    # Its books are settled before a later result is summed up.
    consortium.open("tuesday", nodes[:3])
    consortium.file("tuesday", nodes[:3])
    each(lambda node: node.answer("cutoff", "tuesday"), nodes[:3])
    assert soon(lambda: alder.json("status")["last_contribution"], PATIENCE)

    start([dogwood])
    alder.kill()
    start([alder])
    assert soon(lambda: alder.run("result", "monday").returncode == 0, PATIENCE)
    assert positions(alder, "monday") == whole


def has_figure(node: Node) -> bool:
    with suppress(FileNotFoundError):
        return any(FIGURE in path.read_bytes() for path in (node.folder / "data").rglob("*.pack"))
    return True


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_leavers_late_result_gets_its_positions_from_recover(
    consortium: Consortium, is_alone: bool
) -> None:
    *others, dogwood = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes, consortium.book("987654321.23"))
    dogwood.kill()
    consortium.finish("monday", others)
    whole = positions(others[0], "monday")
    members = consortium.replace(dogwood, "elm", others)
    history = consortium.root / "history.json"
    members[0].ok("roster", "history", "--out", history)
    each(Node.kill, members)
    dogwood.start()
    assert soon(lambda: dogwood.run("roster", "follow", history).returncode == 0, PATIENCE)
    assert soon(lambda: not has_figure(dogwood), PATIENCE)

    start(members)
    assert soon(lambda: dogwood.run("result", "monday").returncode == 0, PATIENCE)
    recover = ["recover", "--key", key_of(dogwood)]
    if is_alone:
        each(Node.kill, [*members, dogwood])
        dogwood.start()
        assert positions(dogwood, "monday") != whole
        with running(dogwood, *recover) as job:
            assert soon(lambda: positions(dogwood, "monday") == whole, PATIENCE)
            assert job.poll() != 0
    else:
        dogwood.ok(*recover)
    assert positions(dogwood, "monday") == whole


def test_a_leaver_discards_old_results(consortium: Consortium) -> None:
    *_, dogwood = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.replace(dogwood, "elm", nodes)
    assert soon(lambda: "has left" in dogwood.run("status").stdout, PATIENCE)
    dogwood.kill()
    dogwood.configure(keep_results='"1s"')
    dogwood.start()
    assert soon(lambda: "no longer kept" in dogwood.run("result", "monday").stderr, 60)


def test_a_node_that_is_to_keep_no_positions_erases_those_that_it_has(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    book = consortium.book("987654321.23")
    consortium.night("monday", nodes, book=book)
    consortium.open("tuesday", nodes)
    consortium.file("tuesday", nodes, book)
    alder.kill()
    assert has_figure(alder)
    alder.configure(keep_positions="false")
    start([alder])
    consortium.finish("tuesday", nodes)
    alder.ok("recover", "--key", key_of(alder))
    for night in ["monday", "tuesday"]:
        assert not any(own for *_, own in positions(alder, night))
    assert soon(lambda: not has_figure(alder), PATIENCE)


def test_a_recovery_key_that_others_can_read_is_refused(consortium: Consortium) -> None:
    alder = consortium.add("alder")
    key_of(alder).chmod(0o644)
    refused = alder.run("recover", "--key", key_of(alder), "--timeout", 0)
    assert refused.returncode == 2, refused
    assert "chmod 600" in refused.stderr


def test_sighup_does_not_end_a_node_that_waits_for_its_roster(consortium: Consortium) -> None:
    alder = consortium.add("alder")
    alder.start()
    assert soon(lambda: "waits for `tidewater join`" in alder.log.read_text(), PATIENCE)
    assert alder.process
    alder.process.send_signal(signal.SIGHUP)
    alder.process.terminate()
    assert alder.process.wait() != -signal.SIGHUP


@pytest.mark.parametrize("role", ["reader", "publisher"])
def test_init_takes_an_outsiders_key_from_a_backup(consortium: Consortium, role: str) -> None:
    lost, new = consortium.adopt("lost"), consortium.adopt("new")
    init = [role, "init", "sup", "--roster", "ab" * 32]
    card = lost.ok(*init)
    new.folder.mkdir(mode=0o700)
    shutil.copy(lost.folder / f"{role}.key", new.folder)
    assert new.ok(*init) == card
    assert new.run(*init).returncode == 2


def test_a_reseal_needs_no_restart(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    new = consortium.add("spare")
    shutil.copy(public_of(new), public_of(alder))
    assert "other keys than keys/recovery.pub now has" in alder.answer("doctor").stdout
    alder.ok("recover", "--reseal")
    consortium.night("tuesday", nodes)
    wipe(alder)
    assert alder.json("recover", "--key", key_of(new))["recovered"]["proof"] == 2


def test_a_report_that_is_read_before_recover_is_made_again(consortium: Consortium) -> None:
    alder, *leavers = nodes = consortium.found()
    consortium.night("night-1", nodes)
    for leaver, name in zip(leavers, ["elm", "fir", "gum"], strict=True):
        nodes = consortium.replace(leaver, name, nodes)
        leaver.kill()
    # The key that opens the other banks' copies is then gone.
    rotate_and_erase(consortium, alder, nodes)
    consortium.night("night-2", nodes)
    wipe(alder)
    assert alder.json("report", "night-2")["previous"] is None
    assert "no member has the remaining results" in alder.answer("doctor").stdout
    alder.ok("recover", "--key", key_of(alder))
    assert alder.json("report", "night-2")["previous"] == "night-1"

    # Of the first leaver's roster, only one member is left to give it its records.
    birch = leavers[0]
    birch.lose_disk()
    birch.start()
    recovered = birch.run("--json", "recover", "--key", key_of(birch), "--timeout", PATIENCE - 20)
    assert '"proof":1' in recovered.stdout, recovered


def test_recover_fails_if_results_are_lost(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    consortium.night("monday", nodes)
    elm, fir, gum = (consortium.add(name) for name in ["elm", "fir", "gum"])

    def change(added: list[Node], removed: list[Node], voters: list[Node]) -> None:
        words = [f"--add={it.card}" for it in added] + [
            f"--remove={it.folder.name}" for it in removed
        ]
        roster = consortium.propose(cedar, *words)
        for node in added:
            node.ok("join", *roster)
            node.start()
        switch(roster, voters, [it for it in voters + added if it not in removed])
        each(Node.kill, removed)

    change([elm, fir], [birch], nodes)
    consortium.night("tuesday", [alder, cedar, dogwood, elm, fir])
    alder.lose_disk()
    change([gum], [cedar, dogwood], [cedar, dogwood, elm, fir])
    alder.start()
    done = alder.answer("recover", "--key", key_of(alder))
    is_back = alder.answer("result", "monday").returncode == 0
    assert (done.returncode == 0) == is_back, done


def test_a_night_that_was_cancelled_in_a_banks_absence_leaves_no_record(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", [alder])
    alder.kill()
    each(lambda node: node.ok("cancel", "monday"), others)
    roster = consortium.rotate(others[0], others)
    shutil.copy(public_of(consortium.add("spare")), public_of(alder))
    alder.start()
    alder.ok("roster", "wait", roster)
    alder.ok("recover", "--reseal")
    assert tidewater.Client.from_folder(alder.folder)._line.ask("GET", "/v1/records") == []


def test_a_token_reads_no_whole_book_unless_its_owner_lets_it(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("night-1", nodes, book=consortium.book("12.00"))
    consortium.night("night-2", nodes)
    token = ["--token-file", alder.token("read")]

    def cells(*caller: object) -> list[object]:
        group = alder.json(*caller, "report", "night-1", "--group", "acme")["rows"]
        trend = alder.json(*caller, "report", "night-2", "--nights", 2)["earlier"][0]["rows"]
        return [row["own"] for row in group + trend if row["cell"]]

    assert (cells(), cells(*token)) == (["12.00"] * 2, [None])
    alder.kill()
    alder.configure(tokens_read_books="true")
    start([alder])
    assert cells(*token) == cells()


def test_restored_members_with_new_keys_still_serve_a_leaver(consortium: Consortium) -> None:
    *others, dogwood = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)
    dogwood.kill()
    consortium.finish("monday", others)
    alder, *rest = members = consortium.replace(dogwood, "elm", others)
    rotate_and_erase(consortium, alder, members)
    alder.ok("recover", "--reseal")
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    each(Node.kill, rest)
    dogwood.start()
    assert soon(lambda: dogwood.run("result", "monday").returncode == 0, PATIENCE)
