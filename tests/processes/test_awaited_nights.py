"""Sessions that read a night which is not there yet."""

import time

import pytest
from clock import Clock
from codes import REFUSED
from consortium import Consortium, each, order, start, utc
from steps import everyone
from test_carried_nights import TOTAL, kept_night, opened, reads, total
from test_kept import table

EARLIER = "nightly-2020-01-01"
LAST = ["--read-last", 1, "--of", "nightly"]


def at(cutoff: float) -> list[object]:
    return ["--cutoff", utc("%FT%TZ", cutoff)]


def test_a_series_waits_for_a_night_that_is_not_due_yet(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    kept_night(consortium, EARLIER, nodes)
    cutoff = time.time() + 3620
    nightly = [*order("nightly", cutoff, 60), *consortium.clearing, "--keep", "1d"]
    rolling = [*order("rolling", cutoff + 5, 120, None), *total(consortium), *LAST]
    each(lambda node: (node.ok(*nightly), node.ok(*rolling)), nodes)
    opened(nodes, reader := utc("rolling-%F", cutoff + 5))
    assert reads(alder) == {EARLIER: [], utc("nightly-%F", cutoff): [reader]}


@pytest.mark.parametrize(("is_cleared", "at_once"), [(False, 1), (True, 1), (True, 2)])
def test_a_series_waits_on_while_the_order_that_it_reads_is_set_again(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, is_cleared: bool, at_once: int
) -> None:
    clock, cutoff = Clock(monkeypatch, consortium.root), time.time() + 7200
    alder, *_ = nodes = consortium.found()
    consortium.night(EARLIER, nodes, [*consortium.clearing, "--keep", "7d"])
    nightly = [*order("nightly", cutoff, 60), *consortium.clearing, "--keep", "1d"]
    rolling = [*order("rolling", cutoff + 5, 180, None), *total(consortium), *LAST]
    each(lambda node: (node.ok(*nightly), node.ok(*rolling)), nodes)
    for some in (nodes[first : first + at_once] for first in range(0, len(nodes), at_once)):
        if is_cleared:
            each(lambda node: node.ok("schedule", "clear", "nightly"), some)
        each(lambda node: node.ok(*nightly, "--revision", 3), some)
    clock.set(cutoff - 3000, nodes)
    opened(nodes, reader := utc("rolling-%F", cutoff + 5))
    assert reads(alder) == {EARLIER: [], utc("nightly-%F", cutoff): [reader]}


def test_an_outage_uses_up_no_readers_patience(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, cutoff = Clock(monkeypatch, consortium.root), time.time() + 7200
    nodes = consortium.found()
    source = TOTAL.format(1) + "input y: integer in 0 .. 9\noutput ys: integer = sum(y)\n"
    job = ["--program", consortium.write("reader.tw", source), *LAST]
    nightly = [*order("nightly", cutoff, 60), *consortium.clearing, "--keep", "1d"]
    each(lambda node: (node.ok(*nightly), node.ok(*order("rolling", cutoff + 5, 60), *job)), nodes)
    for node in nodes[2:]:
        node.kill()
    clock.jump(cutoff - 3500, nodes[:2])
    clock.jump(cutoff - 2500, nodes[:2])
    start(nodes[2:])
    opened(nodes, reader := utc("rolling-%F", cutoff + 5))
    assert reads(nodes[0]) == {utc("nightly-%F", cutoff): [reader]}
    # A quorum of approvals with the night missing would have opened it blank.
    assert "its terms have changed" not in nodes[0].log.read_text()


def test_a_series_newest_night_goes_by_its_time_and_is_never_tomorrows(
    consortium: Consortium,
) -> None:
    nodes, now = consortium.found(), time.time()
    job = [*consortium.clearing, "--keep", "1d"]
    morning, evening, tomorrow = f"{EARLIER}-0900", EARLIER, utc("nightly-%F", now + 86_400)
    for name, cutoff in (morning, at(now + 3600)), (evening, at(now + 7200)), (tomorrow, []):
        consortium.open(name, nodes, [*job, *cutoff])
        opened(nodes, name)
    reader = utc("rolling-%F", now)
    consortium.open(reader, nodes, [*total(consortium), *LAST, *at(now + 9000)])
    opened(nodes, reader)
    # The date in a query's name is not its day.
    consortium.open(query := "stress-2008-09-15", nodes, [*total(consortium), *LAST])
    opened(nodes, query)
    assert reads(nodes[0]) == {morning: [], evening: [reader], tomorrow: [query]}


def test_a_night_with_no_time_yet_is_read_where_it_is_named(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    days = {"saturday": at(time.time() + 7200), "friday": at(time.time() + 3600), "thursday": []}
    for name, cutoff in days.items():
        consortium.open(name, nodes, [*consortium.clearing, "--keep", "1d", *cutoff])
        opened(nodes, name)
    job = [*total(consortium), "--read", "thursday", "--read", "saturday", "--read", "friday"]
    summary = alder.ok("approve", "query", *job, "--preview")
    assert sorted(days, key=summary.index) == ["thursday", "friday", "saturday"]


def test_nights_with_manual_cutoffs_are_read_in_the_order_of_their_results(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    for name in "friday", "thursday":
        consortium.open(name, nodes, [*consortium.clearing, "--keep", "1d"])
        opened(nodes, name)
    for name, amount in ("thursday", "100.00"), ("friday", "250.00"):
        consortium.file(name, nodes, consortium.book(amount))
        consortium.finish(name, nodes)
        consortium.night(f"after-{name}", nodes)
        time.sleep(1)  # Their times are whole seconds.
    source = "axis cell\nkept cell_net[night, cell]: decimal(2)\n"
    source += "output change: decimal(2) = sum(cell_net[night = 1]) - sum(cell_net[night = 0])"
    job = ["--program", consortium.write("change.tw", source)]
    consortium.open("query", nodes, [*job, "--read", "friday", "--read", "thursday"])
    assert table(alder, "query", "change") == ["600.00"]


def test_no_older_night_passes_for_one_that_an_outage_took(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    consortium.night(EARLIER, nodes, [*consortium.clearing, "--keep", "7d"])
    cutoff = time.time() + 3600
    nightly = [*order("nightly", cutoff), *consortium.clearing, "--keep", "1d"]
    rolling = [*order("rolling", cutoff + 3600, 30, None), *total(consortium), *LAST]
    each(lambda node: (node.ok(*nightly), node.ok(*rolling)), nodes)
    clock.set(cutoff + 1900, nodes)
    opened(nodes, reader := utc("rolling-%F", cutoff + 3600))
    assert reads(alder) == {EARLIER: []}
    assert f"{utc('nightly-%F', cutoff)} is MISSING" in alder.ok("terms", reader)


@pytest.mark.parametrize("is_timed", [True, False])
def test_a_reader_waits_for_an_extended_night_with_its_books_closed(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, is_timed: bool
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    alder, *_, dogwood = nodes = consortium.found()
    first, second, extended = (time.time() + 3600 * hours for hours in (1, 2, 3))
    consortium.open("monday", nodes, [*consortium.clearing, "--keep", "1d", *at(first)])
    opened(nodes, "monday")
    source = "input y: decimal(2) in 0 .. 1000\naxis cell\nkept cell_net[cell]: decimal(2)\n"
    source += "output change: decimal(2) = sum(y, bank) - sum(cell_net)"
    job = ["--program", consortium.write("change.tw", source), "--read", "monday"]
    consortium.open("reader", nodes, [*job, *at(second)] if is_timed else job)
    consortium.file("reader", nodes[:3], book := consortium.write("y.csv", "y\n500\n"))
    each(lambda node: node.ok("extend", "monday", "--to", at(extended)[1]), nodes)
    clock.set(second + 1, nodes)
    if not is_timed:
        each(lambda node: node.ok("cutoff", "reader"), nodes[:3])
    # Its result shows that the ledger has the votes on the reader's cut-off.
    consortium.night("meanwhile", nodes)
    assert dogwood.answer("submit", "reader", book).returncode == REFUSED
    consortium.file("monday", nodes)
    clock.set(extended + 1, nodes)
    assert table(alder, "reader", "change") == ["300.00"]


def test_a_query_that_waits_for_its_night_holds_up_no_new_key(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes, [*consortium.clearing, "--keep", "1h"])
    opened(nodes, "monday")
    source = TOTAL.format(1) + "private output mine[bank]: decimal(2) = sum(cell_net) + index(bank)"
    job = ["--program", consortium.write("mine.tw", source), "--read", "monday"]
    consortium.open("query", nodes, job)
    consortium.night("meanwhile", nodes)
    assert not alder.session("query")["filed"]
    consortium.rotate(nodes[3], nodes)
    consortium.file("monday", nodes)
    nodes.pop().kill()
    consortium.finish("monday", nodes)
    assert table(alder, "query", "mine") == ["alder,1200.00"]


def test_a_bank_that_learns_of_tonight_takes_back_its_approval_of_the_night_before(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, cutoff = Clock(monkeypatch, consortium.root), time.time() + 7200
    alder, *_ = nodes = consortium.found()
    consortium.night(EARLIER, nodes, [*consortium.clearing, "--keep", "7d"])
    reader = utc("rolling-%F", cutoff + 5)
    for at_bank, node in enumerate(nodes):
        node.ok(*order("rolling", cutoff + 5, 180, None), *total(consortium), *LAST)
        # Until t+1 banks have the other order, nothing tells this one of tonight.
        assert at_bank > 1 or node.session(reader)["approved"]
        node.ok(*order("nightly", cutoff, 60), *consortium.clearing, "--keep", "1d")
    clock.set(cutoff - 3000, nodes)
    opened(nodes, reader)
    assert reads(alder) == {EARLIER: [], utc("nightly-%F", cutoff): [reader]}


@pytest.mark.parametrize("cancellers", [2, 3])
def test_only_a_quorums_cancelling_lets_a_series_read_the_night_before(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, cancellers: int
) -> None:
    clock, cutoff = Clock(monkeypatch, consortium.root), time.time() + 7200
    alder, *_ = nodes = consortium.found()
    consortium.night(EARLIER, nodes, [*consortium.clearing, "--keep", "7d"])
    night, reader = utc("nightly-%F", cutoff), utc("rolling-%F", cutoff + 5)
    job = [*consortium.clearing, "--keep", "1d"]
    everyone(nodes, *order("nightly", cutoff, 60), *job)
    everyone(nodes[:cancellers], "cancel", night)
    everyone(nodes, *order("rolling", cutoff + 5, 180, None), *total(consortium), *LAST)
    if cancellers == 2:
        alder.ok("approve", night, *job, *at(cutoff), "--revision", 2, "--yes")
        clock.set(cutoff - 3000, nodes)
    opened(nodes, reader)
    assert reads(alder) == (
        {EARLIER: [], night: [reader]} if cancellers == 2 else {EARLIER: [reader]}
    )
