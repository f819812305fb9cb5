"""No book is read with a layout that its sender may not have meant, whatever a disk has lost."""

import hashlib
import time

import pytest
from clock import before_noon
from codes import INVALID, TIMEOUT, UNAVAILABLE
from consortium import CATALOGUE, PATIENCE, Consortium, Node, each, order, soon, start, utc
from releases import OWN, PACKAGED, Package, switch_to
from steps import DAY, HOUR, call, everyone, secret_of, warnings
from test_layouts import USUAL, ReplacedLayout
from test_night import Job, both
from test_recovery import key_of, recover, wipe


def file_unheard(series: ReplacedLayout) -> None:
    """Alder takes the book while no other bank runs, and then loses its disk."""
    alder, *others = series.nodes
    assert soon(lambda: alder.session(series.night), PATIENCE)
    each(Node.kill, others)
    assert "net -300.00" in alder.ok("submit", series.night, series.book, "--no-wait")
    alder.kill()
    start(others)
    wipe(alder)


def is_in_doubt(series: ReplacedLayout, *options: object) -> bool:
    done = series.alder.answer("submit", series.night, series.book, "--no-wait", *options)
    return done.returncode == INVALID and "--layout" in done.stderr


def approve_by_hand(series: ReplacedLayout, revision: int) -> None:
    terms = ["--proposed-by", "alder", "--revision", revision, "--yes"]
    series.alder.ok("approve", series.night, *terms)


@pytest.mark.parametrize("disk", ["empty", "old", "unrecovered", "lost twice"])
def test_a_repeat_of_which_nothing_is_left_gets_no_newer_layout(
    consortium: Consortium, disk: str
) -> None:
    series = ReplacedLayout(consortium)
    alder = series.alder
    if disk == "old":
        key_of(alder)
        alder.back_up()
        start([alder])
    file_unheard(series)
    if disk != "unrecovered":
        recover(alder)
    alder.ok(*series.tomorrow, "--revision", 2)
    if disk == "lost twice":
        wipe(alder)
        recover(alder)
    assert is_in_doubt(series)
    # The lost book may as well have been a correction.
    assert is_in_doubt(series, "--revision", 2)
    named = ["--layout", consortium.root / "S.txt", "--no-wait"]
    assert "net -300.00" in alder.ok("submit", series.night, series.book, *named)


def test_layouts_that_read_a_book_alike_leave_no_doubt(consortium: Consortium) -> None:
    series = ReplacedLayout(consortium)
    file_unheard(series)
    recover(series.alder)
    wider = consortium.write(
        "wider.txt", (consortium.root / "S.txt").read_text().replace("99", "98")
    )
    again = [wider if word == consortium.root / "S.txt" else word for word in series.today]
    series.alder.ok(*again, "--revision", 2)
    assert "net -300.00" in series.alder.ok("submit", series.night, series.book, "--no-wait")


def test_a_new_export_is_read_with_the_new_layout_after_a_restart(consortium: Consortium) -> None:
    series = ReplacedLayout(consortium)
    series.alder.kill()
    start([series.alder])
    plain = consortium.write("plain.txt", USUAL)
    again = [plain if word == consortium.root / "S.txt" else word for word in series.today]
    series.alder.ok(*again, "--revision", 2)
    book = consortium.book("300.00")
    assert "net 300.00" in series.alder.ok("submit", series.night, book, "--no-wait")


def test_a_layout_that_was_taken_back_stays_so_after_a_lost_disk(consortium: Consortium) -> None:
    series = ReplacedLayout(consortium)
    alder, submit = series.alder, ["submit", series.night, series.book, "--no-wait"]
    assert "net -300.00" in alder.ok(*submit, "--key", "ab" * 16)
    alder.ok("cancel", series.night)
    alder.ok(*series.tomorrow, "--revision", 2)
    when = ["--cutoff", utc("%FT%TZ", time.time() + HOUR)]
    alder.ok("approve", series.night, *consortium.clearing, *when, "--revision", 2, "--yes")
    series.undergo("disk")
    assert "net 300.00" in alder.ok(*submit, "--key", "ab" * 16)


def test_a_book_that_only_a_backup_calls_withdrawn_gets_no_newer_layout(
    consortium: Consortium,
) -> None:
    series = ReplacedLayout(consortium)
    alder = series.alder
    alder.ok("submit", series.night, series.book, "--no-wait", "--key", "ab" * 16)
    key_of(alder)
    alder.back_up()
    start([alder])
    approve_by_hand(series, 1)
    alder.ok(*series.tomorrow, "--revision", 2)
    series.undergo("disk")
    assert is_in_doubt(series, "--key", "ab" * 16)


def test_a_layout_that_no_quorum_has_recorded_reads_no_book(consortium: Consortium) -> None:
    series = ReplacedLayout(consortium)
    alder, *others = series.nodes
    assert soon(lambda: alder.session(series.night), PATIENCE)
    each(Node.kill, others)
    assert alder.run(*series.tomorrow, "--revision", 2, "--timeout", 1).returncode == TIMEOUT
    held = alder.run("submit", series.night, series.book, "--no-wait")
    assert (held.returncode, "yet to record" in held.stderr) == (UNAVAILABLE, True), held


@both
def test_a_running_job_whose_order_never_changed_outlasts_a_lost_disk(
    consortium: Consortium, client: str
) -> None:
    alder, *others = consortium.found()
    cutoff = time.time() + HOUR
    night = utc("night-%F", cutoff)
    dated = [*order("night", cutoff, 120), *consortium.clearing, "--revision", 2030010101]
    each(lambda node: node.ok(*dated), [alder, *others])
    alder.ok("watch", night, "--until", "open")
    each(Node.kill, others)
    job = Job(client, alder, consortium.book("300.00"), "--session", night)
    try:
        assert soon(lambda: "no receipt yet" in alder.run("receipt", night).stderr, PATIENCE)
        alder.kill()
        start(others)
        wipe(alder)
        recover(alder)
        has_receipt = (job.out / "receipt.json").exists
        assert soon(lambda: has_receipt() or job.process.poll() is not None, PATIENCE)
        assert job.process.poll() is None, job.process.communicate()
    finally:
        job.process.kill()
        job.process.communicate()


def test_a_try_that_got_no_answer_is_not_held_against_an_order_with_the_same_layout(
    consortium: Consortium,
) -> None:
    series = ReplacedLayout(consortium)
    alder, path = series.alder, f"/v1/sessions/{series.night}/submissions"
    assert soon(lambda: alder.session(series.night), PATIENCE)
    alder.ok(*series.today, "--revision", 2)
    resent = "restarted; order=1"
    text = series.book.read_text()
    _, answer = call(alder, secret_of(alder), "POST", path, text, Tidewater_Resent=resent)
    assert '"net":"-300.00"' in answer


def test_a_receipt_waits_for_its_books_record_behind_a_backlog(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", others)
    alder.kill()
    settings = (alder.folder / "node.toml").read_text()
    alder.configure(mbit_s="2")
    start([alder])
    for prefix in ["one", "two"]:
        cells = (hashlib.sha512(f"{prefix}{at}".encode()).hexdigest() for at in range(6000))
        rows = "".join(f"{cell},g,1.00\n" for cell in cells)
        long = ["--catalogue", consortium.write("long.csv", f"cell,group,limit\n{rows}")]
        terms = [*order(prefix, time.time() + 20 * HOUR), *long, *consortium.currency]
        assert alder.answer(*terms, "--timeout", 2).returncode in (0, TIMEOUT)
    book = consortium.write("aside.csv", "cell,amount\nacme/fx,300.00\nnew,900.00\n")
    alder.ok("submit", "monday", book, "--unknown", "set-aside")
    alder.kill()
    (alder.folder / "node.toml").write_text(settings)
    wipe(alder)
    consortium.finish("monday", nodes)
    recover(alder)
    assert "set-aside" in warnings(alder, "monday")


def test_a_correction_that_no_quorum_has_heard_of_holds_no_receipt_back(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", [alder])
    each(Node.kill, others)
    alder.ok("correct", "monday", consortium.book("400.00"), "--no-wait")
    assert "Revision 1 of the book for monday is accepted" in alder.run("receipt", "monday").stdout


def test_the_note_of_a_replaced_layout_crosses_the_switch(
    consortium: Consortium, package: Package
) -> None:
    package.go_back_to(PACKAGED)
    series = ReplacedLayout(consortium)
    alder, check = series.alder, ["check", series.book, "--session", series.night]
    alder.kill()
    start([alder])
    assert soon(lambda: alder.session(series.night), PATIENCE)
    alder.ok(*series.tomorrow, "--revision", 2)
    switch_to(OWN, series.nodes)
    assert soon(lambda: alder.session(series.night), PATIENCE)
    assert "net 300.00" in alder.ok(*check) and is_in_doubt(series)


@pytest.mark.parametrize("has_publisher", [False, True])
def test_the_old_layout_reads_the_nights_under_the_old_terms(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, has_publisher: bool
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, *others = nodes = consortium.found()
    book = consortium.write("sides.csv", "cell,amount,side\nacme/fx,300.00,S\n")
    old, new = (
        order("night", noon, 120, consortium.write(f"{short}.txt", f"{USUAL}{sides}"))
        for short, long in ["SB", "BS"]
        for sides in [f"negate = side={short}\nkeep-sign = side={long}\n"]
    )
    if has_publisher:
        old += [*consortium.clearing, "--follow", "alder", *consortium.no_floor]
        new += [*consortium.clearing, "--follow", "alder", "--concentrated-above", 100]
    else:
        old += consortium.clearing
        wider = consortium.write("wider.csv", f"{CATALOGUE}other,other,1.00\n")
        new += ["--catalogue", wider, *consortium.currency]

    def net(day: int) -> str:
        alder.ok("watch", night := utc("night-%F", noon + day * DAY), "--until", "open")
        return str(alder.json("check", book, "--session", night)["totals"][0]["net"])

    everyone(nodes, *old)
    assert net(0) == "-300.00"
    for revision in (2, 3):
        alder.ok(*new, "--revision", revision, "--until-agreed")
        assert net(0) == "-300.00"
    # A night that has opened keeps its terms, and so its layout.
    everyone(others, *new, "--revision", 2, "--until-agreed")
    assert net(0) == "-300.00"
    consortium.file(utc("night-%F", noon), nodes, book)
    clock.set(noon + DAY - HOUR, nodes)
    assert net(1) == "300.00"
