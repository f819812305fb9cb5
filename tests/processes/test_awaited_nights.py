"""Sessions that read a night which is not there yet."""

import time

import pytest
from clock import Clock
from consortium import Consortium, each, order, utc
from test_carried_nights import TOTAL, kept_night, opened, reads, total
from test_kept import REFUSED, table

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
