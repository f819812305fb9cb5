"""A secretariat's month by the manual's commands, and followers that are upgraded."""

import csv
import json
import shutil
import subprocess
import time
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

import pytest
from clock import Clock
from consortium import (
    CATALOGUE,
    LAYOUT,
    PATIENCE,
    Consortium,
    Node,
    each,
    order,
    soon,
    switch,
)
from manual import blocks, sh
from releases import Package, convert
from steps import DAY
from test_readers import listen

import tidewater

INIT, ORDER, PUBLISH, REVIEW, MISSING = (
    block.replace("FINGERPRINT", "$FINGERPRINT")
    .replace("https://filers.alder.example:7402", "$ALDER")
    .replace("https://filers.birch.example:7402", "$BIRCH")
    for block in blocks("guides/publishers")
)
REVIEW += " --yes"
STATUS = MISSING.removesuffix(" --missing")


def run_night(nodes: Sequence[Node], book: Path, clock: Clock, after: float) -> Path:
    """Each bank's daily job. Once all have their receipts, the clocks pass the cut-off."""
    outs = [node.folder.with_suffix(f".{int(after)}") for node in nodes]
    commands = [
        node.command("night", "nightly", book, "--out", out)
        for node, out in zip(nodes, outs, strict=True)
    ]
    jobs = [subprocess.Popen(it, stdout=subprocess.DEVNULL) for it in commands]
    try:
        filed = lambda: all((out / "receipt.json").exists() for out in outs)  # noqa: E731
        assert soon(lambda: filed() or any(job.poll() for job in jobs), PATIENCE, 0.05) and filed()
        clock.set(after, nodes)
        assert [job.wait(PATIENCE) for job in jobs] == [0] * len(nodes)
    finally:
        for job in jobs:
            job.kill()
    return outs[-1]


def test_a_month_takes_one_command_a_day_and_two_reviews(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    nodes, root = consortium.found(), consortium.root
    names = {"FINGERPRINT": nodes[0].json("status")["roster"]}
    for node in nodes[:2]:
        node.configure(filers=f'{{listen = "{(listener := consortium.free_address())}"}}')
        names[node.folder.name.upper()] = f"http://{listener}"
    clock, first = Clock(monkeypatch, root), datetime(2030, 1, 1, 0, 1, tzinfo=UTC).timestamp()
    clock.set(first, nodes)

    def publish(day: int, code: int = 0) -> str:
        rows = [f"c{row},g{row % 2},{day if row == 0 else 500}\n" for row in range(20 + day // 12)]
        consortium.write("today.csv", "".join(["cell,group,limit\n", *rows]))
        consortium.write("holidays.txt", "2029-12-25\n" + "2030-01-31\n" * (day > 15))
        return sh(PUBLISH, root, code, **names)

    sh(INIT, root, **names)
    # Each night is then due as soon as the last is over, so the clocks move once a day.
    daily = ORDER.replace("'17:00 Europe/London'", "'23:59 Europe/London' --lead-minutes 1440")
    for node in nodes:
        shutil.copy(root / "sec.json", node.folder)
        shutil.copy(LAYOUT, node.folder)
    each(lambda node: sh(daily, node.folder), nodes)
    assert "schedule review nightly --revision 20300101" in publish(1, code=4)
    each(lambda node: sh(REVIEW, node.folder), nodes[2:])

    book = consortium.write("book.csv", "cell,amount\nc0,4.00\nc1,100.00\n")
    for day in range(1, 31):
        nodes[0].ok("watch", f"nightly-2030-01-{day:02}", "--until", "open")
        if day not in (1, 20):
            publish(day)
        if day == 15:
            assert "c20 in g0" in sh(REVIEW, nodes[2].folder)
            tidewater.Client.from_folder(nodes[3].folder).review("nightly", 20300115)
        out = run_night(nodes, book, clock, first + day * DAY)

        published = {1: 1, 21: 19}.get(day, day - 1)
        report = json.loads((out / "report.json").read_text())
        assert report["publication"]["revision"] == 20300100 + published
        warnings = [warning["kind"] for warning in report["warnings"]]
        assert warnings == ["older-tables"] * (day in (2, 21))
        cells, groups = (
            list(csv.DictReader((out / name).read_text().splitlines()))
            for name in ("cells.csv", "groups.csv")
        )
        assert (len(cells), cells[0]["alert"]) == (20 + published // 12, str(int(published < 16)))
        nets = ["" if 12 <= published < 15 else "16.00", "" if published >= 24 else "400.00"]
        assert [group["net"] for group in groups] == nets

    assert nodes[0].json("status")["scheduled"]["name"] == "nightly-2030-02-01"
    status = sh(STATUS, root, **names)
    assert "20300130" in status and status.count("alder, birch, cedar, dogwood") == 3, status
    assert "alder, birch, cedar, dogwood" in sh(MISSING, root)


def test_what_a_publisher_adds_gets_no_report_and_no_net(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    nodes, root = consortium.found(), consortium.root
    (fund, own), register, file = consortium.admit_filers(2, nodes[0])
    via, pin = file[-2:], ["--roster", nodes[0].json("status")["roster"]]
    sec, sup = consortium.adopt("sec"), consortium.adopt("sup")
    card = consortium.write("sec.json", sec.ok("publisher", "init", "sec", *pin))
    key = sup.json("reader", "init", "sup", *pin)["key"]
    readers = ["--readers", consortium.write("readers.csv", f"reader,key,gets\nsup,{key},nets\n")]
    terms = ["--publisher", card, "--allow", "cells,filers", "--max-change-percent", 100]
    terms += [*readers, "--filer-report", "alerts", *consortium.currency, *consortium.no_floor]
    cutoff = time.time() + 7200
    each(lambda node: node.ok(*order("night", cutoff, lead_minutes=60), *terms), nodes)

    publish = ["publish", "night", *via, "--catalogue", consortium.catalogue, "--revision"]
    first = "".join((root / "register.csv").read_text().splitlines(keepends=True)[:2])
    assert sec.run(*publish, 1, "--register", consortium.write("first.csv", first)).returncode == 4
    each(lambda node: node.ok("schedule", "review", "night", "--revision", 1, "--yes"), nodes)
    consortium.catalogue.write_text(CATALOGUE + "zen/new,zen,1.00\n")
    sec.ok(*publish, 2, *register)

    clock = Clock(monkeypatch, root)
    clock.set(cutoff - 3000, nodes)
    name = nodes[0].json("status")["scheduled"]["name"]
    consortium.file(name, nodes, consortium.write("book.csv", "cell,amount\nzen/new,123.45\n"))
    each(
        lambda it: it.ok("filer", "allow", *readers) + it.ok(*file, "--session", name), [fund, own]
    )
    clock.set(cutoff + 1, nodes)
    report = ["filer", "report", name, "--book", consortium.book("111.00"), *via, "--wait"]
    assert [filer.run(*report).returncode for filer in (fund, own)] == [0, 4]
    sup.ok("reader", "fetch", name, *via, "--out", root / "read", "--wait")
    nets = (root / "read" / "nets.csv").read_text()
    assert nets == "cell,net\nacme/fx,222.00\nzen/fx,0.00\nzen/new,\n"
    assert (root / "read" / "group_nets.csv").read_text() == "group,net\nacme,222.00\nzen,\n"


def test_a_member_publishes_another_programs_tables(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    banks = [tidewater.Client.from_folder(node.folder) for node in nodes]
    text = "param limit: integer\nparam weight: integer\ninput x: integer in 0 .. 9\n"
    program = consortium.write("own.tw", text + "output o: integer = weight * sum(x) > limit\n")
    far = time.strftime("%T UTC", time.gmtime(time.time() + 7200))
    for bank in banks:
        with pytest.warns(tidewater.CatalogueWarning, match="weight one bank"):
            limits = {"allow": ["limit"], "max_change_percent": 100}
            bank.set_schedule(
                "own", cutoff=far, lead_minutes=1, program=program, publisher="alder", **limits
            )

    def publish(revision: int, row: str) -> subprocess.CompletedProcess[str]:
        table = consortium.write("table.csv", f"limit,weight\n{row}\n")
        job = ["--program", program, "--table", table]
        return alder.run("publish", "own", "--revision", revision, *job)

    assert publish(1, "5,1").returncode == 4
    for bank in banks:
        bank.review("own", 1, timeout=PATIENCE)
    assert publish(2, "6,1").returncode == 0
    assert 'changes the table "weight"' in publish(3, "6,2").stderr
    assert "revision 3 of its tables needs reviews" in alder.ok("status")
    read = banks[1].publication("own", 3, out=consortium.root / "read", timeout=PATIENCE)
    assert [it["what"] for it in read["differences"]] == ["weight changed", "limit changed"]
    tables = [consortium.root / "read" / "parameters.csv"]
    with pytest.raises(tidewater.TakenError):
        banks[0].publish("own", revision=2, program=program, tables=tables)
    assert banks[0].series("own")["in_force"] == 2


def test_a_newcomers_order_needs_no_file_and_waits_for_its_joining(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    due = order("nightly", time.time() + 3600, lead_minutes=61)
    terms = [*consortium.clearing, "--publisher", "alder", *consortium.no_floor]
    each(lambda node: node.ok(*due, *terms), nodes)
    elm = consortium.add("elm")
    roster = consortium.propose(alder, "--add", elm.card)
    elm.ok("join", *roster)
    elm.start()
    assert soon(lambda: "elm" in elm.run("status").stdout, PATIENCE)
    with subprocess.Popen(elm.command(*due), stderr=subprocess.PIPE, text=True) as waiting:
        try:
            assert waiting.stderr and "still waiting" in waiting.stderr.readline()
            switch(roster, nodes, [*nodes, elm])
            assert waiting.wait(PATIENCE) == 0
        finally:
            waiting.kill()
    elm.ok("submit", alder.json("status")["scheduled"]["name"], consortium.book("300.00"))


@pytest.mark.usefixtures("own_network")
def test_recorded_followers_run_their_next_night_with_no_command(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    nodes = convert(consortium, package, "fourth-following")
    cutoff = nodes[0].json("results")[0]["cutoff_unix_s"]
    cutoff += DAY * (2 + max(0, time.time() - cutoff) // DAY)
    # The others need Alder, whose order names no publisher.
    assert soon(lambda: not any(it.json("schedule", "show")["pending"] for it in nodes), PATIENCE)
    nodes.pop().kill()
    clock.set(cutoff - 60, nodes)
    out = run_night(nodes, consortium.book("300.00"), clock, cutoff + 1)
    assert json.loads((out / "report.json").read_text())["publication"]["revision"] == 0
    assert "27500" in (out / "evidence.json").read_text()


def test_a_publisher_that_gives_up_is_told_that_only_a_quorums_check_is_missing(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    via, publisher = listen(consortium, alder), consortium.adopt("secretariat")
    card = publisher.ok("publisher", "init", "sec", "--roster", alder.json("status")["roster"])
    terms = [*consortium.currency, "--publisher", consortium.write("sec.json", card)]
    command = [*order("nightly", time.time() + 40_000), *terms, *consortium.no_floor]
    each(lambda node: node.ok(*command), nodes)
    publish = ["publish", "nightly", "--catalogue", consortium.catalogue, "--via", via]
    assert "It needs reviews" in publisher.answer(*publish, "--revision", 1).stderr
    each(Node.kill, others)
    # On a slow machine the time can be up before the listener has answered.
    again = [*publish, "--revision", 2, "--timeout", 5]
    assert soon(lambda: "a quorum has yet to check it" in publisher.run(*again).stderr, PATIENCE)


def test_a_series_takes_no_limits_in_another_currency(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    via = ["--via", listen(consortium, alder), "--via", listen(consortium, birch)]
    publisher = consortium.adopt("secretariat")
    card = publisher.ok("publisher", "init", "sec", "--roster", alder.json("status")["roster"])
    far, card_file = time.time() + 40_000, consortium.write("sec.json", card)
    for prefix, name in [("outside", str(card_file)), ("inside", "alder")]:
        command = [
            *order(prefix, far),
            *consortium.currency,
            "--publisher",
            name,
            *consortium.no_floor,
        ]
        each(lambda node: node.ok(*command), nodes)  # noqa: B023
    alder.ok(*order("fixed", far), *consortium.currency, "--catalogue", consortium.catalogue)

    def limits(sign: str) -> list[object]:
        path = consortium.write("limits.csv", f"cell,group,limit\nacme/fx,acme,{sign}1500\n")
        return ["--catalogue", path, "--symbol", sign]

    program = consortium.write("own.tw", "currency EUR\nparam k: integer\noutput o: integer = k\n")
    in_euros = ["--program", program, "--table", consortium.write("k.csv", "k\n1\n")]
    clearing = consortium.write("clearing.tw", alder.ok("program", "example", "clearing"))
    as_a_table = ["--program", clearing, "--table", *limits("¥")[1:]]
    for node, command in [
        (publisher, ["publish", "outside", "--revision", 1, *via]),
        (alder, ["publish", "inside", "--revision", 2]),
    ]:
        for job in (limits("¥"), in_euros, as_a_table):
            refused = node.answer(*command, *job)
            assert refused.returncode == 2 and "must be in USD" in refused.stderr, refused.stderr
        assert "It needs reviews" in node.answer(*command, *limits("$")).stderr

    piped = ["publish", "outside", "--revision", 2, *via, "--catalogue", "-", "--symbol", "$"]
    rows = "cell,group,limit\nacme/fx,acme,$9\n"
    done = subprocess.run(publisher.command(*piped), input=rows, capture_output=True, text=True)
    assert "It needs reviews" in done.stderr

    # An order that names no currency keeps the series'.
    again = ["schedule", "set", "fixed", "--cutoff", "17:00 UTC", "--revision", 2, "--yes"]
    for job in (limits("¥"), as_a_table):
        refused = alder.answer(*again, *job)
        assert refused.returncode == 2 and "must be in USD" in refused.stderr, refused.stderr
    assert "All amounts are in USD" in alder.ok(*again, *limits("$"))
