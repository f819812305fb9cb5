"""In a series' night and for a filer, a book means what its layout says, or is refused."""

import os
import select
import signal
import socket
import socketserver
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event, Thread

import pytest
from clock import before_noon
from codes import INVALID, REFUSED, TIMEOUT, UNAVAILABLE
from consortium import CATALOGUE, PATIENCE, Consortium, Node, each, order, soon, start, utc
from releases import CONVERTER, Package, switch_to_this_release
from steps import HOUR, call, everyone, secret_of, warnings
from test_night import Job, both
from test_recovery import recover, wipe
from test_staging_readiness import found_on_release_six

import tidewater

USUAL = "currency = USD\ngross = 100..9999\n"


class Series:
    """Four banks with an order each. Tonight's night is open, and its cut-off is an hour away."""

    def __init__(self, consortium: Consortium, *job: object, layout: str = USUAL) -> None:
        self.consortium = consortium
        self.alder, self.birch, *_ = self.nodes = consortium.nodes[:4] or consortium.found()
        cutoff = time.time() + 3600
        self.day, self.night = utc("%F", cutoff), f"night-{utc('%F', cutoff)}"
        self.order = [*order("night", cutoff, 120, None), *consortium.clearing, *job]
        self.set = [*self.order, "--layout", consortium.write("usual.txt", layout)]
        each(lambda node: node.ok(*self.set), self.nodes)
        each(lambda node: node.ok("watch", self.night, "--until", "open"), self.nodes)

    def refuses(self, text: str, cause: str, *options: object, node: Node | None = None) -> None:
        book = self.consortium.write("faulty.csv", text)
        filed = (node or self.alder).answer("submit", self.night, book, *options)
        assert (filed.returncode, cause in filed.stderr) == (INVALID, True), filed

    def awaits_the_order(self, text: str) -> None:
        """Alder files no book while its disk lacks the layout that the ledger names."""
        book = self.consortium.write("waiting.csv", text)
        filed = self.alder.run("submit", self.night, book, "--no-wait")
        assert filed.returncode == UNAVAILABLE and "need a layout" in filed.stderr, filed
        note = self.alder.answer("receipt", self.night).stderr
        assert note.endswith(f"no accepted book for {self.night}\n"), note

    def takes(self, text: str, net: str, *options: object, node: Node | None = None) -> None:
        book = self.consortium.write("sound.csv", text)
        said = (node or self.alder).ok("submit", self.night, book, *options)
        assert f"net {net}," in said and "accepted" in said


def book(amount: str) -> str:
    return f"cell,amount\nacme/fx,{amount}\n"


def test_a_slip_of_units_is_refused_on_the_first_night(consortium: Consortium) -> None:
    series = Series(consortium)
    series.refuses(book("300000.00"), "above its layout's range")
    series.refuses(book("0.30"), "below its layout's range")
    series.takes(book("300.00"), "300.00")
    series.takes(book("300000.00"), "300000.00", "--unusual", node=series.birch)


@pytest.mark.parametrize("level", ["alerts", "groups"])
def test_a_slip_of_units_is_refused_after_a_lost_disk(consortium: Consortium, level: str) -> None:
    series = Series(consortium, "--disclose", level)
    series.alder.lose_disk()
    start([series.alder])
    series.alder.ok("watch", series.night, "--until", "open")
    # The order went with the disk, and the ledger still says that the bank has one.
    series.awaits_the_order(book("300000.00"))
    layout = ["--layout", consortium.root / "usual.txt"]
    series.refuses(book("300000.00"), "above its layout's range", *layout)
    series.takes(book("300.00"), "300.00", *layout)


def test_a_restore_brings_back_no_layout_that_was_replaced(consortium: Consortium) -> None:
    series = Series(consortium)
    alder = series.alder
    alder.back_up()
    start([alder])
    larger = consortium.write("larger.txt", USUAL.replace("100..9999", "100000..9999000"))
    alder.ok(*series.order, "--layout", larger, "--revision", 2)
    alder.lose_disk()
    start([alder])
    series.awaits_the_order(book("300.00"))


def test_a_slip_of_units_in_one_cell_is_refused(consortium: Consortium) -> None:
    series = Series(consortium, layout=f"{USUAL}totals = options\n")
    text = "cell,amount\nacme/fx,300.00\nzen/fx,{}\n"
    series.refuses(text.format("2000.00"), "needs control totals")
    series.refuses(text.format("2000.00"), "differ from --expect-gross", "--expect-gross", 302)
    series.takes(text.format("2.00"), "302.00", "--expect-gross", 302)


def test_a_token_that_may_only_file_learns_nothing_of_last_nights_book(
    consortium: Consortium,
) -> None:
    nodes, last = consortium.found(), "night-2020-01-01"
    consortium.open(last, nodes)
    for node, amount in zip(nodes, ["101.00", "7316.00", "5.00", "5.00"], strict=True):
        consortium.file(last, [node], consortium.book(amount))
    consortium.finish(last, nodes)
    series = Series(consortium)

    def answers(node: Node) -> list[tuple[int, str]]:
        check = ["--token-file", node.token("file"), "check", "--session", series.night]
        probes = (node.answer(*check, consortium.book(str(4**power))) for power in range(12))
        return [(done.returncode, done.stderr) for done in probes]

    assert (small := answers(series.alder)) == answers(series.birch)
    assert [code for code, _ in small].count(0) == 3


def test_a_faulty_file_that_looks_sound_is_refused(consortium: Consortium) -> None:
    series = Series(consortium, layout=f"{USUAL}totals = last-line\n")
    rows = "cell,amount\nacme/fx,100\nacme/fx,200\nacme/fx,300\n"
    series.refuses(rows, "lacks the last line")
    series.refuses(f"{rows}rows=2,net=300\n", "differ")
    series.refuses("cell,amount,qty\nacme/fx,500,7\nzen/fx,1,234\nrows=2\n", "no role")
    series.refuses("cell,amount,London,USD\nacme/fx,100,acme/fx,900\nrows=1\n", "no role")
    series.takes(f"{rows}rows=3,net=600\n", "600.00")


def test_a_file_that_was_cut_short_is_refused(consortium: Consortium) -> None:
    series = Series(consortium)
    whole = "cell,amount\nzen/fx,-250.00\nacme/fx,1234.56\n"
    series.refuses(whole[:-5], "ends in mid-line")
    series.refuses(whole[:12], "the export may have failed")
    series.takes(whole, "984.56")
    series.takes(whole[:12], "0.00", "--expect-rows", 0, node=series.birch)


def test_a_stale_export_is_refused(consortium: Consortium) -> None:
    series = Series(consortium, layout=f"{USUAL}date = as_of\n")
    text = "cell,as_of,amount\nacme/fx,{},300.00\n"
    for day in ["2019-01-31", utc("%F", time.time() + 3600 - 86_400)]:
        series.refuses(text.format(day), "may be an old export")
    series.takes(text.format(series.day), "300.00")


def test_banks_in_different_currencies_are_not_added_up(consortium: Consortium) -> None:
    series = Series(consortium)
    yen = ["--layout", consortium.write("yen.txt", "currency = JPY\ngross = 10000..999999\n")]
    cause = "amounts are in JPY, and the terms are in USD"
    series.refuses(book("150000"), cause, *yen, "--unusual", node=series.birch)
    assert cause in series.birch.answer(*series.order, *yen, "--revision", 2).stderr
    series.takes(book("1000.00"), "1000.00")


def test_an_order_keeps_its_layout_across_a_set_and_a_change_of_roster(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    cutoff = time.time() + 3600
    when = order("night", cutoff, 1, None)
    bare = [*when, "--catalogue", consortium.catalogue]
    usual = ["--layout", consortium.write("usual.txt", USUAL)]
    assert "--currency" in alder.answer(*bare, *usual).stderr
    assert "--layout" in alder.answer(*bare, "--currency", "USD").stderr
    alder.ok(*bare, "--currency", "USD", *usual)
    # The others must name it too, or a quorum of them could add yen to dollars.
    assert "--currency" in nodes[1].answer(*bare, *usual).stderr
    assert "no layout" in nodes[1].ok(*bare, "--currency", "USD")
    alder.ok(*bare, "--revision", 2)
    alder.ok("schedule", "holidays", "--add", "2099-12-25")
    consortium.rotate(alder, nodes)
    shown = alder.json("schedule", "show")
    assert "gross = 100..9999" in shown["layout"] and "in USD" in shown["next"]["explanation"]
    job = ["--token-file", alder.token("file", "approve")]
    assert "9999" not in alder.run("--json", "schedule", "show", *job).stdout

    # A rerun is of the series too, and another session is not.
    slip = consortium.book("300000.00")
    for name, code in [(f"night-{utc('%F', cutoff)}-rerun", INVALID), ("what-if", 0)]:
        consortium.open(name, [alder])
        checked = alder.answer("check", slip, "--session", name, *job)
        assert checked.returncode == code and "9999" not in checked.stderr


def test_a_filers_slip_of_units_is_refused(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    (fund,), register, (*_, via) = consortium.admit_filers(1, alder)
    series = Series(consortium, *register)
    file = ["filer", "submit", "--session", series.night, "--via", via]
    slip, layout = consortium.book("900000.00"), fund.folder / "layout.txt"
    assert "above its layout's range" in fund.run(*file, slip).stderr

    layout.unlink()
    unlaid = fund.run(*file, consortium.book("900.00"))
    assert (unlaid.returncode, "layout new" in unlaid.stderr) == (INVALID, True)
    new = ["layout", "new", consortium.book("900.00"), "--gross", "100..9999", "--out", layout]
    fund.ok(*new, "--currency", "JPY")
    assert "the terms are in USD" in fund.run(*file, consortium.book("900.00")).stderr
    fund.ok(*new, "--currency", "USD")
    assert "net 900000.00" in fund.ok(*file, slip, "--unusual")
    assert "these figures" in fund.ok("filer", "verify", series.night, "--book", slip)


def test_a_layout_that_is_too_long_for_an_address_is_taken(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    sides = "".join(f"negate = side=S{'&' * count}\n" for count in range(300))
    book = consortium.write("book.csv", "cell,side,amount\nacme/fx,S,900.00\n")
    layout = ["--layout", consortium.write("long.txt", USUAL + sides)]
    assert "net -900.00" in alder.ok("check", book, "--session", "monday", *layout)
    assert "net -900.00" in alder.ok("submit", "monday", book, *layout)


def test_a_filers_named_range_holds_until_its_book_has_counted(consortium: Consortium) -> None:
    nodes = consortium.found()
    (fund,), register, (*_, via) = consortium.admit_filers(1, nodes[0])
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    file = ["filer", "submit", "--session", "night-1", "--via", via]
    layout = fund.folder / "layout.txt"
    layout.write_text("currency = USD\ngross = held=10..999\n")
    assert "above its layout's range" in fund.answer(*file, consortium.book("20000.00")).stderr
    fund.ok(*file, consortium.book("111.00"))
    # A bank has no such input, so nothing would check its book.
    own = nodes[0].answer("submit", "night-1", consortium.book("80.00"), "--layout", layout)
    assert (own.returncode, "no range for" in own.stderr) == (INVALID, True), own
    consortium.file("night-1", nodes, consortium.book("80.00"))
    consortium.finish("night-1", nodes)
    layout.write_text("currency = USD\ngross = 500..999\n")
    assert "counted in night-1" in fund.ok(*file, consortium.book("111.00"))
    assert "with other figures" in fund.answer(*file, consortium.book("112.00")).stderr


def test_a_counted_books_job_runs_again_after_its_order_is_cleared(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    book = consortium.write("desks.csv", "cell,amount,desk\nacme/fx,300.00,paris\n")
    layout = consortium.write("desks.txt", "currency = USD\ngross = 100..999\nignore = desk\n")
    everyone(nodes, *order("night", noon, 120, layout), *consortium.clearing)
    consortium.file(night := utc("night-%F", noon), nodes, book)
    clock.move(noon + 60)
    alder.ok("result", night, "--wait")
    alder.ok("schedule", "clear", "night")
    alder.ok("submit", night, book)
    alder.ok(*order("night", noon, 120), *consortium.clearing, "--revision", 2)
    alder.ok("submit", night, book)


def test_an_open_night_keeps_its_layout_after_a_clear_and_a_lone_cancel(
    consortium: Consortium,
) -> None:
    series = Series(consortium)
    series.alder.ok("schedule", "clear", "night")
    series.alder.ok("cancel", series.night)
    series.refuses(book("300000.00"), "above its layout's range")


@pytest.mark.parametrize("is_taken_back", [False, True])
def test_a_cleared_orders_night_needs_a_layout_after_a_lost_disk(
    consortium: Consortium, is_taken_back: bool
) -> None:
    series = Series(consortium)
    alder = series.alder
    alder.ok("schedule", "clear", "night")
    alder.ok("cancel", series.night)
    if is_taken_back:
        alder.ok("approve", series.night, "--proposed-by", "birch", "--revision", 2, "--yes")
    wipe(alder)
    recover(alder)
    series.refuses(book("300000.00"), "its order is cleared")
    series.takes(book("300.00"), "300.00", "--layout", consortium.root / "usual.txt")


def file_for_paris(consortium: Consortium, noon: float) -> tuple[str, Path, list[object]]:
    """All file under a layout for one desk. Gives the night, the book and the other's order."""
    nodes = consortium.nodes
    book = consortium.write(
        "desks.csv", "cell,amount,desk\nacme/fx,300.00,paris\nacme/fx,500.00,rome\n"
    )
    first, second = (
        order("night", noon, 120, consortium.write(f"{it}.txt", f"{USUAL}where = desk={it}\n"))
        for it in ["paris", "rome"]
    )
    everyone(nodes, *first, *consortium.clearing)
    consortium.file(night := utc("night-%F", noon), nodes, book)
    return night, book, second


def test_a_new_layout_reads_a_correction_and_no_repeat(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, *_ = consortium.found()
    night, book, second = file_for_paris(consortium, noon)
    alder.ok(*second, *consortium.clearing, "--revision", 2)
    assert "net 300.00" in alder.ok("submit", night, book)
    clock.move(noon + 60)
    alder.ok("result", night, "--wait")
    assert alder.answer("submit", night, book, "--revision", 2).returncode == 4
    assert warnings(alder, night) == ["late-correction"]


def test_a_book_that_came_to_nothing_is_filed_again_with_the_present_layout(
    consortium: Consortium,
) -> None:
    alder, *others = consortium.found()
    book = consortium.write("sides.csv", "cell,amount,side\nacme/fx,500.00,B\nacme/fx,200.00,S\n")
    cutoff = time.time() + HOUR
    wrong, mended = (
        order("night", cutoff, 120, consortium.write(f"{short}.txt", f"{USUAL}{sides}"))
        for short, long in ["BS", "SB"]
        for sides in [f"negate = side={short}\nkeep-sign = side={long}\n"]
    )
    alder.ok(*wrong, *consortium.clearing)
    night = utc("night-%F", cutoff)
    assert "net -300.00" in alder.ok("submit", night, book, "--no-wait")
    alder.ok("cancel", night)
    alder.ok(*mended, *consortium.clearing, "--revision", 2)
    everyone(others, *order("night", cutoff, 120), *consortium.clearing)
    alder.ok("watch", night, "--until", "open")
    alder.ok("approve", night, "--proposed-by", "birch", "--revision", 2, "--yes")
    assert "net 300.00" in alder.ok("submit", night, book)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_repeat_after_a_lost_disk_waits_for_the_layout_that_read_it(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, is_replaced: bool
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, *_ = consortium.found()
    night, book, second = file_for_paris(consortium, noon)
    if is_replaced:
        alder.ok(*second, *consortium.clearing, "--revision", 2)
    clock.move(noon + 60)
    alder.ok("result", night, "--wait")
    wipe(alder)
    alder.ok("result", night, "--wait")
    if not is_replaced:
        early = alder.run("submit", night, book, "--no-wait")
        assert early.returncode == UNAVAILABLE and "tidewater recover" in early.stderr, early
    recover(alder)
    assert "net 300.00" in alder.ok("submit", night, book)
    book.write_text(book.read_text().replace("300", "400"))
    assert alder.answer("submit", night, book).returncode == 4


@pytest.mark.parametrize(
    ("is_python", "change"), [(False, "roster"), (True, "roster"), (False, "terms")]
)
def test_a_job_that_sends_its_book_again_by_itself_keeps_its_layout(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, is_python: bool, change: str
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, birch, *_ = nodes = consortium.found()
    book = consortium.write("sides.csv", "cell,amount,side\nacme/fx,500.00,B\nacme/fx,200.00,S\n")
    today, tomorrow = (
        order("night", noon, 240, consortium.write(f"{short}.txt", f"{USUAL}{sides}"))
        for short, long in ["SB", "BS"]
        for sides in [f"negate = side={short}\nkeep-sign = side={long}\n"]
    )
    alder.ok(*today, *consortium.clearing)
    night, out = utc("night-%F", noon), consortium.root / "out"

    def job() -> object:
        if is_python:
            client = tidewater.Client.from_folder(alder.folder)
            return (
                client.night("night", book, out=out, timeout=2 * PATIENCE).submission.totals[0].net
            )
        return alder.json("night", "night", book, "--out", out, "--timeout", 2 * PATIENCE)[
            "totals"
        ][0]["net"]

    with ThreadPoolExecutor() as pool:
        net = pool.submit(job)
        assert soon(lambda: "no receipt yet" in alder.run("receipt", night).stderr, PATIENCE)
        alder.ok(*tomorrow, *consortium.clearing, "--revision", 2)
        if change == "roster":
            consortium.rotate(birch, nodes)
            each(Node.ready, nodes)
        else:
            consortium.write("catalogue.csv", f"{CATALOGUE}other,other,1.00\n")
            alder.ok(*tomorrow, *consortium.clearing, "--revision", 3)
        everyone(nodes[1:], *today, *consortium.clearing)
        consortium.file(night, nodes[1:], book)
        assert soon((out / "receipt.json").exists, PATIENCE)
        clock.set(noon + 60, nodes)
        assert str(net.result()) == "300.00"


def test_a_late_correction_does_not_take_the_layout_of_the_book_that_counted(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, *others = consortium.found()
    night, book, second = file_for_paris(consortium, noon)
    alder.ok(*second, *consortium.clearing, "--revision", 2)
    each(Node.kill, others)
    assert "net 500.00" in alder.ok("correct", night, book, "--no-wait")
    alder.kill()
    start(others)
    clock.move(noon + 60)
    others[0].ok("result", night, "--wait")
    start([alder])
    alder.ok("result", night, "--wait")
    assert "net 300.00" in alder.ok("submit", night, book)


class ReplacedLayout:
    """Alder alone has an order, so tonight's night waits. Its next layout reverses every sign."""

    def __init__(self, consortium: Consortium) -> None:
        self.consortium, self.out = consortium, consortium.root / "out"
        self.alder, self.birch, *_ = self.nodes = consortium.found()
        self.book = consortium.write("sides.csv", "cell,amount,side\nacme/fx,300.00,S\n")
        cutoff = time.time() + HOUR
        self.night = utc("night-%F", cutoff)
        self.today, self.tomorrow = (
            order("night", cutoff, 120, consortium.write(f"{short}.txt", f"{USUAL}{sides}"))
            + consortium.clearing
            for short, long in ["SB", "BS"]
            for sides in [f"negate = side={short}\nkeep-sign = side={long}\n"]
        )
        self.alder.ok(*self.today)

    def replace(self) -> None:
        """Waits for alder's book, and then gives its order the other layout."""
        asked = ["receipt", self.night]
        assert soon(lambda: "no receipt yet" in self.alder.run(*asked).stderr, PATIENCE)
        self.alder.ok(*self.tomorrow, "--revision", 2)

    def undergo(self, fault: str) -> None:
        """A change of `roster`, or else the loss of alder's disk."""
        if fault == "roster":
            self.consortium.rotate(self.birch, self.nodes)
        else:
            wipe(self.alder)
            recover(self.alder)

    def open(self) -> None:
        everyone(self.nodes[1:], *self.today)

    def resend(self) -> tuple[int, str]:
        path = f"/v1/sessions/{self.night}/submissions"
        text, token = self.book.read_text(), secret_of(self.alder)
        return call(self.alder, token, "POST", path, text, Tidewater_Resent="true")


@pytest.mark.parametrize("client", ["command", "python", "api"])
def test_a_resent_book_keeps_its_layout_after_a_lost_disk(
    consortium: Consortium, client: str
) -> None:
    series = ReplacedLayout(consortium)
    alder, night = series.alder, series.night

    def job() -> object:
        if client == "python":
            python = tidewater.Client.from_folder(alder.folder)
            return python.submit(night, series.book, timeout=PATIENCE).totals[0].net
        wait = ["--no-wait"] if client == "api" else []
        return alder.json("submit", night, series.book, *wait)["totals"][0]["net"]

    with ThreadPoolExecutor() as pool:
        net = pool.submit(job)
        series.replace()
        wipe(alder)
        recover(alder)
        series.open()
        assert str(net.result()) == "-300.00"
    if client == "api":
        alder.ok("watch", night, "--until", "open")
        assert soon(lambda: series.resend()[0] == 200, PATIENCE)
        assert '"net":"-300.00"' in series.resend()[1]


def test_a_resent_book_whose_layout_no_member_has_is_refused(consortium: Consortium) -> None:
    series = ReplacedLayout(consortium)
    alder, *others = series.nodes
    assert soon(lambda: alder.session(series.night), PATIENCE)
    each(Node.kill, others)
    alder.ok("submit", series.night, series.book, "--no-wait")
    alder.kill()
    start(others)
    wipe(alder)
    recover(alder)
    alder.ok(*series.tomorrow, "--revision", 2)
    assert soon(lambda: series.resend()[0] in (200, 400), PATIENCE)
    status, answer = series.resend()
    assert (status, "lost the layout" in answer) == (400, True), answer


@pytest.mark.parametrize("fault", ["roster", "disk"])
def test_a_job_that_is_started_again_never_gets_a_newer_layout(
    consortium: Consortium, fault: str
) -> None:
    series = ReplacedLayout(consortium)
    alder, submit = series.alder, ["submit", series.night, series.book]
    assert "net -300.00" in alder.ok(*submit, "--no-wait")
    series.replace()
    series.undergo(fault)
    series.open()
    again = alder.answer(*submit)
    assert (again.returncode, "no longer has" in again.stderr) == (INVALID, True), again
    assert "net 300.00" in alder.ok(*submit, "--revision", 2)


@both
def test_a_daily_job_that_is_started_again_gets_no_newer_layout_if_no_member_has_the_first(
    consortium: Consortium, client: str
) -> None:
    series = ReplacedLayout(consortium)
    alder, *others = series.nodes
    job = [client, alder, series.book, "--session", series.night]
    assert soon(lambda: alder.session(series.night), PATIENCE)
    each(Node.kill, others)
    Job(*job, "--timeout", 5).ends(TIMEOUT)
    alder.kill()
    start(others)
    wipe(alder)
    recover(alder)
    alder.ok(*series.tomorrow, "--revision", 2)
    series.open()
    alder.ok("watch", series.night, "--until", "open")
    Job(*job, "--timeout", 30).ends(INVALID, "lost the layout")


def test_a_corrected_draft_is_taken_under_a_newer_layout_too(consortium: Consortium) -> None:
    series = ReplacedLayout(consortium)
    alder, submit = series.alder, ["submit", series.night, series.book]
    series.open()
    alder.ok(*submit)
    alder.ok(*submit, "--revision", 2)
    alder.ok(*series.tomorrow, "--revision", 2)
    again = alder.answer(*submit)
    assert (again.returncode, "revision 2 of the book" in again.stderr) == (REFUSED, True), again


def test_layouts_and_groups_of_release_six_keep_running_or_staging_names_the_step(
    consortium: Consortium, package: Package
) -> None:
    alder, birch, *_ = nodes = found_on_release_six(consortium, package)
    twins = consortium.write("twins.csv", CATALOGUE + "acme/ir,Acme,1\n")
    cutoff = time.time() + 3600
    night = f"night-{utc('%F', cutoff)}"
    terms = [*order("night", cutoff, 120, None), "--catalogue", twins, "--currency", "USD"]
    usual = ["--layout", consortium.write("usual.txt", USUAL)]
    rupees = consortium.write("rupees.txt", USUAL + "constant = ccy=Indian Rupee\n")
    each(lambda node: node.ok(*terms, *usual), nodes[1:])
    alder.ok(*terms, "--layout", rupees)
    refused = alder.answer("upgrade", "stage", CONVERTER + 1)
    assert refused.returncode != 0 and "schedule set --layout" in refused.stderr, refused
    alder.ok(*terms, *usual, "--revision", 2)

    switch_to_this_release(nodes)
    birch.ok("watch", night, "--until", "open")
    (folder := consortium.root / "date=today").mkdir()
    birch.ok("check", consortium.book("400.00").rename(folder / "book.csv"), "--session", night)
    birch.ok(*terms, *usual, "--revision", 2)
    third = consortium.write("third.csv", twins.read_text() + "acme/eq,ACME,1\n")
    terms[terms.index(twins)] = third
    assert "--allow-lookalikes" in birch.answer(*terms, *usual, "--revision", 3).stderr


@pytest.mark.parametrize(("client", "fault"), [("command", "disk"), ("python", "roster")])
def test_a_job_that_is_started_again_with_its_key_and_its_file_keeps_its_layout(
    consortium: Consortium, client: str, fault: str
) -> None:
    series = ReplacedLayout(consortium)
    alder, key, token = series.alder, "ab" * 16, series.alder.token("file")
    submit = ["--token-file", token, "submit", series.night, series.book, "--key", key]
    alder.ok(*submit, "--no-wait")
    series.replace()
    series.undergo(fault)
    series.open()

    # Another file is not that book, and another key learns nothing by guessing the file.
    text, stranger = series.book.read_text(), [*submit[:-1], "cd" * 16]
    series.book.write_text(text.replace("300", "301"))
    assert alder.answer(*submit).returncode == INVALID
    wrong = alder.answer(*stranger)
    series.book.write_text(text)
    right = alder.answer(*stranger)
    assert (right.returncode, right.stderr) == (wrong.returncode, wrong.stderr)
    if client == "command":
        assert "net -300.00" in alder.ok(*submit)
    else:
        filed = tidewater.Client.from_folder(alder.folder).submit(
            series.night, series.book, key=key, timeout=PATIENCE
        )
        assert str(filed.totals[0].net) == "-300.00"


@contextmanager
def unanswered(node: Node) -> Iterator[Event]:
    """A relay in place of the node's socket. It keeps back the answer to a book, and says when."""
    folder, is_answered = os.open(node.folder, os.O_RDONLY), Event()
    own, moved = (Path(f"/proc/self/fd/{folder}/{name}.sock") for name in ["admin", "moved"])

    class Relay(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.socket(socket.AF_UNIX) as behind, suppress(OSError):
                behind.connect(str(moved))
                has_book = False
                while True:
                    ready, *_ = select.select([self.request, behind], [], [])[0]
                    if not (data := ready.recv(1 << 16)):
                        return
                    if ready is self.request:
                        has_book |= data.startswith(b"POST ")
                        behind.sendall(data)
                    elif not has_book:
                        self.request.sendall(data)
                    elif data.startswith(b"HTTP/1.1 200"):
                        is_answered.set()

    own.rename(moved)
    with socketserver.ThreadingUnixStreamServer(str(own), Relay) as relay:
        relay.daemon_threads = True
        Thread(target=relay.serve_forever, daemon=True).start()
        try:
            yield is_answered
        finally:
            relay.shutdown()
            moved.rename(own)
            os.close(folder)


@both
@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_daily_job_that_is_killed_as_the_node_answers_gets_no_newer_layout(
    consortium: Consortium, client: str, is_replaced: bool
) -> None:
    series = ReplacedLayout(consortium)
    alder, *others = series.nodes
    job = [client, alder, series.book, "--session", series.night]
    alder.ok(*series.today, "--revision", 2)
    assert soon(lambda: alder.session(series.night), PATIENCE)
    each(Node.kill, others)
    with unanswered(alder) as is_answered:
        killed = Job(*job)
        is_taken = is_answered.wait(PATIENCE)
        killed.process.kill()
        killed.ends(-signal.SIGKILL)
    assert is_taken
    alder.kill()
    start(others)
    wipe(alder)
    recover(alder)
    if is_replaced:
        alder.ok(*series.tomorrow, "--revision", 3)
    series.open()
    alder.ok("watch", series.night, "--until", "open")
    again = Job(*job, "--timeout", 30)
    if is_replaced:
        again.ends(INVALID, "lost the layout")
    else:
        again.awaits_the_result()
        again.process.kill()
        again.ends(-signal.SIGKILL)
        assert "net -300.00" in alder.ok("submit", series.night, series.book)


def test_a_job_that_began_without_an_order_gets_no_layout_from_the_first(
    consortium: Consortium,
) -> None:
    series = Series(consortium)
    alder, path = series.alder, f"/v1/sessions/{series.night}/submissions"

    def again(resent: str) -> str:
        token = secret_of(alder)
        return call(alder, token, "POST", path, book("300.00"), Tidewater_Resent=resent)[1]

    assert "lost the layout" in again("restarted; order=0")
    # An order that has never changed leaves no doubt, whoever approved the night.
    alder.ok("approve", series.night, "--proposed-by", "birch", "--revision", 2, "--yes")
    assert '"net":"300.00"' in again("true")
    assert '"net":"300.00"' in again("restarted; order=1")


@both
def test_a_daily_job_that_had_its_receipt_gets_no_newer_layout(
    consortium: Consortium, client: str
) -> None:
    series = ReplacedLayout(consortium)
    alder, night = series.alder, series.night
    series.open()
    job = [client, alder, series.book, "--session", night]
    (killed := Job(*job)).awaits_the_result()
    killed.process.kill()
    killed.ends(-signal.SIGKILL)
    assert (killed.out / f".filed-{night}-1").read_text() == "1"
    # Without `recover` the node lacks the book's record, as it does if no quorum has that.
    wipe(alder)
    alder.ok(*series.tomorrow, "--revision", 2)
    Job(*job, "--timeout", 3).ends(UNAVAILABLE, "this book may count")
    recover(alder)
    Job(*job, "--timeout", 3).ends(TIMEOUT)
    assert "net -300.00" in alder.ok("submit", night, series.book)


@both
def test_a_daily_job_whose_book_was_refused_gets_the_mended_layout(
    consortium: Consortium, client: str
) -> None:
    series = Series(consortium)
    job = [client, series.alder, consortium.book("300000.00"), "--session", series.night]
    Job(*job).ends(INVALID, "above its layout's range")
    larger = consortium.write("larger.txt", USUAL.replace("100..9999", "100000..9999000"))
    series.alder.ok(*series.order, "--layout", larger, "--revision", 2)
    (again := Job(*job)).awaits_the_result()
    again.process.kill()
    again.ends(-signal.SIGKILL)
