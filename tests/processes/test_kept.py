"""Kept nights and queries, through the commands."""

import json
import os
import re
import subprocess
import time
import zlib
from collections.abc import Sequence
from pathlib import Path

import pytest
from codes import REFUSED, UNSOUND
from consortium import (
    LAYOUT,
    PATIENCE,
    Consortium,
    Node,
    each,
    named,
    order,
    soon,
    start,
    switch,
    utc,
)
from manual import blocks
from releases import NEXT, Package, approve, stage, wait
from steps import await_leaving, propose
from test_readers import admit, fetch, listen

import tidewater

SHOCK = "scenario,group,shock\ncrash,acme,0.1000\nrally,acme,-0.0500\n"
FIGURES = """axis cell
axis group
kept cell_net[cell]: decimal(2)
kept position[bank, group]: decimal(2)
output net[cell]: decimal(2) = cell_net
output largest: decimal(2) = max(sum(position, group), bank)
private output own[bank]: decimal(2) = sum(position, group)
"""
CHANGE = """input x: decimal(2) in 0 .. 1000
let net = sum(x, bank)
kept net: decimal(2) as before
keep for 1 hour
keep net: decimal(2) = net
output change: decimal(2) = net - before
output banks: integer = sum(counted, bank)
"""


def keep(consortium: Consortium, name: str, nodes: Sequence[Node], *more: object) -> None:
    """Opens a night that keeps, and files 100.00, 200.00 and so on."""
    consortium.open(name, nodes, [*consortium.clearing, "--keep", "1h", *more])
    each(
        lambda it: it.ok("submit", name, consortium.book(f"{nodes.index(it) + 1}00.00")),
        nodes,
    )


def table(node: Node, session: str, name: str) -> list[str]:
    return node.ok("result", session, "--wait", "--table", name).splitlines()[1:]


def ask(consortium: Consortium, name: str, night: str, nodes: Sequence[Node]) -> list[str]:
    """The nets and the largest position, on which all these nodes agree."""
    consortium.open(name, nodes, ["--program", consortium.write("q.tw", FIGURES), "--read", night])
    first, *others = each(lambda it: table(it, name, "net") + table(it, name, "largest"), nodes)
    assert all(other == first for other in others)
    return first


def held(node: Node) -> dict[str, bool]:
    return {night["name"]: night["held"] for night in node.json("kept")}


def await_kept(nodes: Sequence[Node], names: list[str]) -> None:
    """Waits until each node lists just these nights, and has its shares of them."""
    for node in nodes:
        assert soon(lambda it=node: held(it) == dict.fromkeys(names, True), PATIENCE), held(node)


def test_the_page_works(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    night, query, result, forget = blocks("guides/queries")
    series, dry = blocks("reference/kept-nights")

    def shell(script: str, node: Node) -> str:
        command, env = (
            ["bash", "-euc", script],
            os.environ | {"TIDEWATER_FOLDER": str(node.folder)},
        )
        return subprocess.check_output(command, cwd=root, env=env, text=True, timeout=PATIENCE)

    root = consortium.root
    (root / "books").mkdir()
    (root / "shocks").mkdir()
    consortium.write("books/catalogue.csv", consortium.catalogue.read_text())
    for name in ["shock.csv", "shocks/shock.csv"]:
        consortium.write(name, SHOCK)
    for node in nodes:
        summary = shell(f"{night} --yes", node)
    assert "any 3 banks can run any program on these arrays, without this bank" in summary
    for number, node in enumerate(nodes):
        book = consortium.book(f"{number + 1}00.00")
        node.ok(
            "submit",
            "monday",
            consortium.write(f"books/bank-00{number}.csv", book.read_text()),
        )
    consortium.finish("monday", nodes)
    for node in nodes:
        summary = shell(f"{query} --yes", node)
    assert "position[bank, group]: decimal(2)" in summary and "can be subtracted" in summary
    assert 'leave out their group "zen"' in summary
    assert "contributors.csv" in shell(result, alder)
    out = root / "stress-1"
    assert (out / "worst.csv").read_text() == "scenario,worst\ncrash,70.000000\nrally,-15.000000\n"
    contributors = (out / "contributors.csv").read_text()
    assert contributors.startswith("night,bank,status\nmonday,alder,counted\n")
    (out / "contributors.csv").write_text(contributors.replace("birch,counted", "birch,absent"))
    assert alder.run("verify", out).returncode == UNSOUND

    assert "misses one night" in shell(f"{series} --yes", alder)
    for node in nodes:
        shell(forget, node)
    await_kept(nodes, [])
    job = [
        "--program",
        root / "stress.tw",
        "--table",
        root / "shock.csv",
        "--read",
        "monday",
    ]
    assert "no night named" in alder.answer("approve", "stress-2", *job, "--yes").stderr
    alder.ok("terms", "stress-1")
    assert re.search(r"crash +70.000000\s+rally +-15.000000", shell(dry, alder))


def test_a_query_counts_its_nights_banks_and_filers_with_a_member_dead(
    consortium: Consortium,
) -> None:
    alder, birch, cedar, dogwood = consortium.found()
    (fund, shy), register, file = consortium.admit_filers(2, alder)
    dogwood.kill()
    keep(consortium, "night-1", [alder, birch, cedar], *register)
    shy.ok("filer", "allow", "--keep", "59m")
    for filer in [fund, shy]:
        refused = filer.answer(*file, "--session", "night-1")
        assert refused.returncode == UNSOUND and "filer allow --keep" in refused.stderr, refused
    assert "every later query" in fund.ok("filer", "allow", "--keep", "1h")
    tidewater.Filer(fund.folder).allow(keep="none")
    assert fund.answer(*file, "--session", "night-1").returncode == UNSOUND
    tidewater.Filer(fund.folder).allow(keep="1h")
    fund.ok(*file, "--session", "night-1")
    consortium.finish("night-1", [alder, birch, cedar])

    # A bank that slept through the night takes the place of one that counted in it.
    start([dogwood])
    await_kept([alder, birch, dogwood], ["night-1"])
    cedar.kill()
    answer = ask(consortium, "q", "night-1", [alder, birch, dogwood])
    assert answer == ["acme/fx,711.00", "zen/fx,0.00", "300.00"]
    assert table(dogwood, "q", "contributors")[2:] == [
        "night-1,cedar,counted",
        "night-1,dogwood,absent",
    ]
    for node, own in [(birch, ["birch,200.00"]), (dogwood, [])]:
        assert table(node, "q", "own") == own
        node.ok("result", "q", "--out", out := consortium.root / f"q-{node.folder.name}")
        node.ok("verify", out)
    start([cedar])
    late = cedar.run("result", "q", "--wait", "--out", consortium.root / "late")
    assert late.returncode == REFUSED and "NOT opened" in late.stderr, late
    cedar.ok("verify", consortium.root / "late")
    cedar.ok("report", "q")


def test_a_query_is_exact_after_each_has_lost_its_disk_in_turn(
    consortium: Consortium,
) -> None:
    nodes = consortium.found()
    keep(consortium, "monday", nodes)
    consortium.finish("monday", nodes)
    await_kept(nodes, ["monday"])
    for node in nodes:
        node.lose_disk()
        node.start()
        node.ok("status", "--wait", "--timeout", PATIENCE - 10)
    assert ask(consortium, "q", "monday", nodes) == [
        "acme/fx,1000.00",
        "zen/fx,0.00",
        "400.00",
    ]


def random_blocks(folder: Path) -> set[bytes]:
    """The start of each block of its files that looks random, as shares and masked values do."""
    blocks = set()
    for data in contents(folder):
        whole = (data[at : at + 4096] for at in range(0, len(data) - 4095, 4096))
        blocks |= {block[:32] for block in whole if len(zlib.compress(block, 1)) >= 4096}
    return blocks


def contents(folder: Path) -> list[bytes]:
    """Every file of a node that may be removing some."""
    while True:
        try:
            return [path.read_bytes() for path in folder.rglob("*") if path.is_file()]
        except FileNotFoundError:
            continue


@pytest.mark.parametrize("end", ["forget", "expiry", "members", "leaver"])
def test_no_folder_has_a_nights_shares_once_it_has_ended(consortium: Consortium, end: str) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    source = f"""axis i = 30000
        input x: integer in 0 .. 9
        keep for {"20 seconds" if end == "expiry" else "1 day"}
        keep y[i]: integer = sum(x * index(i), bank) room 1_000_000
        output banks: integer = sum(counted, bank)"""
    job = ["--program", consortium.write("keep.tw", source)]
    consortium.night("monday", nodes, job, consortium.write("x.csv", "x\n7\n"))
    # The night may expire at any time from now on, so that test can only look at what is left.
    if end != "expiry":
        await_kept(nodes, ["monday"])
        assert all(len(random_blocks(node.folder / "data/kept")) > 40 for node in nodes)
        assert soon(lambda: len(alder.json("kept")[0]["holders"]) == 4, PATIENCE)
    else:
        assert soon(lambda: all(night["held"] for night in dogwood.json("kept")), PATIENCE)
    dogwood.kill()
    if end == "forget":
        # A session that is not sealed delays nothing.
        source = "axis i = 30000\nkept y[i]: integer\noutput total: integer = sum(y)"
        job = ["--program", consortium.write("read.tw", source), "--read", "monday"]
        consortium.open("later", nodes[:3], [*job, "--cutoff", utc("%FT%TZ", time.time() + 9000)])
        each(lambda node: node.ok("forget", "monday"), nodes[:3])
    if end in ("members", "leaver"):
        elm = consortium.add("elm")
        leaving = ["--remove", "dogwood"] if end == "leaver" else []
        roster = consortium.propose(alder, "--add", elm.card, *leaving)
        elm.ok("join", *roster)
        elm.start()
        roster.append("--forget-kept")
        assert "No query can then read monday" in alder.ok("roster", "approve", *roster)
        switch(roster, [birch, cedar], [alder, birch, cedar, elm])
    await_kept(nodes[:3], [])
    dogwood.start()
    for node in nodes:
        assert soon(lambda it=node: not random_blocks(it.folder), PATIENCE / 3, 1), node.folder


def test_a_night_that_is_forgotten_before_the_seal_leaves_blanks(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    job = ["--program", consortium.write("change.tw", CHANGE), "--read-last", 1]
    books = [consortium.write(f"{figure}.csv", f"x\n{figure}\n") for figure in (10, 35)]
    first, second, third = (f"night-2030-01-0{day}" for day in (1, 2, 3))
    consortium.night(first, nodes, job, books[0])
    consortium.night(second, nodes, job, books[1])
    consortium.open(third, nodes, job)
    consortium.file(third, nodes, books[0])
    each(lambda node: node.ok("forget", second), nodes)
    assert soon(lambda: list(held(alder)) == [first, third], PATIENCE)
    consortium.finish(third, nodes)
    results = [alder.json("result", night) for night in (first, second, third)]
    assert [it["change"]["rows"][0]["change"] for it in results] == [
        None,
        "100.00",
        None,
    ]
    assert all(it["banks"]["rows"] == [{"banks": "4"}] for it in results)
    assert table(alder, second, "nights")[0] == f"{first},alder,counted"
    assert "was missing" in alder.ok("result", third)


def test_a_reader_gets_a_drill_down_or_is_told_of_a_missing_night(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    via = listen(consortium, alder)
    (reader,), readers = admit(consortium, alder, supervisor="")
    keep(consortium, "n-2020-01-01", nodes)
    consortium.finish("n-2020-01-01", nodes)
    source = """reader supervisor
        axis group
        kept position[bank, group]: decimal(2)
        output drill[bank]: decimal(2) = position[group = "acme"] to supervisor"""
    job = ["--program", consortium.write("drill.tw", source), *readers, "--read-last", 1, "--of"]
    for series, row in [("n", "birch,200.00"), ("other", "birch,")]:
        consortium.open(series, nodes, [*job, series, "--allow-unaggregated"])
        said = reader.ok(*fetch(consortium, series, via), "--wait")
        assert (consortium.root / "out/drill.csv").read_text().splitlines()[2] == row
        assert ("was missing" in said) == (series == "other")
        reader.ok("verify", consortium.root / "out")
    assert "NOT counted" not in alder.ok("result", "other")
    later = ["--cutoff", utc("%FT%TZ", time.time() + 9000), "--allow-unaggregated"]
    consortium.open("later", nodes, [*job, "n", *later])
    assert "takes no book" in alder.answer("submit", "later", consortium.book("100.00")).stderr


def test_approvers_are_told_of_earlier_queries_and_of_how_nights_differ(
    consortium: Consortium,
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    fund.ok("filer", "allow", "--keep", "1d")
    keep(consortium, "night-1", nodes, *register)
    fund.ok(*file, "--session", "night-1")
    consortium.finish("night-1", nodes)
    consortium.write("catalogue.csv", consortium.catalogue.read_text() + "zen/eq,zen,5.00\n")
    keep(consortium, "night-2", nodes[:3], *register)
    consortium.finish("night-2", nodes[:3])

    def job(name: str, table: Path) -> list[object]:
        program = consortium.write(f"{name}.tw", alder.ok("program", "example", name))
        return ["--program", program, "--table", table, "--read", "night-2"]

    one = job("stress", consortium.write("one.csv", SHOCK))
    other = job("stress", consortium.write("other.csv", SHOCK.replace("0.1000", "0.1001")))
    unseen = alder.json("approve", "other", *other, "--yes")["proposal"]
    # It opens while another bank's approver is still reading.
    keyboard, terminal = os.openpty()
    command = birch.command("approve", "other", *other)
    with subprocess.Popen(command, stdin=terminal, stdout=subprocess.PIPE) as reading:
        try:
            assert reading.stdout and reading.stdout.readline()
            consortium.open("one", nodes, one)
            each(lambda node: node.ok("result", "one", "--wait"), nodes)
        finally:
            os.write(keyboard, b"y\n")
        assert reading.wait(PATIENCE) == REFUSED
    os.close(keyboard)
    os.close(terminal)
    refused = birch.answer("approve", "other", "--proposal", unseen, "--yes")
    assert refused.returncode == REFUSED, refused
    summary = birch.ok("approve", "other", *other, "--preview")
    assert "  one\n    worst to all banks\n    It has the same program with other tables" in summary
    assert "crash, acme: 0.1000 to 0.1001" in summary and "cells.alert" in summary
    each(
        lambda node: node.ok("approve", "other", *other, "--yes", "--revision", 2),
        nodes,
    )
    assert table(alder, "other", "worst")[0] == "crash,50.050000"

    rolling = [*job("rolling", consortium.catalogue), "--read", "night-1"]
    summary = birch.ok("approve", "both", *rolling, "--preview")
    assert "difference: dogwood." in summary and "difference: fund-0." in summary
    assert 'Each group whose cells differ between them: "zen".' in summary
    consortium.open("both", nodes, rolling)
    assert table(alder, "both", "cells") == ["acme/fx,1", "zen/fx,0", "zen/eq,0"]
    rows = table(alder, "both", "contributors")
    assert (rows[3], rows[7]) == ("night-1,dogwood,counted", "night-2,dogwood,absent")


def test_a_series_reads_the_newest_nights_of_another(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    for day in (1, 2, 3):
        keep(consortium, f"nightly-2020-01-0{day}", nodes[: 2 + day])
        consortium.finish(f"nightly-2020-01-0{day}", nodes[: 2 + day])
    keep(consortium, "nightly-2020-01-04", nodes)
    each(lambda node: node.ok("cancel", "nightly-2020-01-04"), nodes)
    later = ["--keep", "1h", "--cutoff", utc("%FT%TZ", time.time() + 90_000)]
    consortium.open("nightly-2020-01-05", nodes, [*consortium.clearing, *later])
    source = "axis cell\nkept cell_net[night, cell]: decimal(2)\n"
    source += "output net[night]: decimal(2) = sum(cell_net, cell)"
    job = [
        "--program",
        consortium.write("r.tw", source),
        "--read-last",
        2,
        "--of",
        "nightly",
    ]
    cutoff = time.time() + 25
    each(lambda node: node.ok(*order("rolling", cutoff, layout=None), *job), nodes)
    nets = table(alder, utc("rolling-%F", cutoff), "net")
    assert nets == ["nightly-2020-01-02,1000.00", "nightly-2020-01-03,1000.00"]
    query = ["--program", job[1], "--read", "nightly-2020-01-03", "--preview"]
    assert "The series rolling reads" in alder.ok("approve", "q", *query)


def test_a_series_waits_for_a_night_that_is_due_before_it(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    cutoff, source = (
        time.time() + 3000,
        consortium.write("r.tw", alder.ok("program", "example", "rolling")),
    )
    nightly = [*order("nightly", cutoff, 120), *consortium.clearing, "--keep", "1d"]
    job = [
        "--program",
        source,
        "--table",
        consortium.catalogue,
        "--read-last",
        1,
        "--of",
        "nightly",
    ]
    each(lambda node: node.ok(*nightly), nodes[:2])
    each(lambda node: node.ok(*order("rolling", cutoff + 600, 120, None), *job), nodes)
    each(lambda node: node.ok(*nightly), nodes[2:])
    rolling = utc("rolling-%F", cutoff + 600)
    alder.ok("watch", rolling, "--until", "open")
    assert utc("nightly-%F, which itself gives", cutoff) in alder.ok("terms", rolling)


def test_a_series_reads_no_group_that_is_not_reviewed(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    # The clearing job of a series whose publisher may add cells has such a table.
    source = """axis group
        param group_reviewed[group]: integer
        input x[group]: integer in 0 .. 9
        keep for 1 hour
        keep x[bank, group]: integer = x
        output banks: integer = sum(counted, bank)"""
    reviews = consortium.write("reviews.csv", "group,group_reviewed\nacme,1\nzen,0\n")
    job = ["--program", consortium.write("night.tw", source), "--table", reviews]
    consortium.night(
        "n-2020-01-01", nodes, job, consortium.write("x.csv", "group,x\nacme,2\nzen,7\n")
    )
    source = "axis group\nkept x[bank, group]: integer\noutput net[group]: integer = sum(x, bank)"
    job = ["--program", consortium.write("net.tw", source), "--read-last", 1, "--of", "n"]
    assert 'NOT held back here: "zen"' in alder.ok("approve", "q", *job, "--preview")
    cutoff, acme = time.time() + 25, ["--table", consortium.write("acme.csv", "group\nacme\n")]
    each(lambda node: node.ok(*order("all", cutoff, layout=None), *job), nodes)
    each(lambda node: node.ok(*order("one", cutoff, layout=None), *job, *acme), nodes)
    assert table(alder, utc("one-%F", cutoff), "net") == ["acme,8"]
    assert table(alder, utc("all-%F", cutoff), "net") == ["(no night),"]


@pytest.mark.filterwarnings("ignore:output largest")
def test_python_reads_a_night_after_an_upgrade_and_a_new_key(
    consortium: Consortium, package: Package
) -> None:
    nodes = consortium.found()
    each(
        lambda it: tidewater.Client.from_folder(it.folder).approve(
            "m", consortium.catalogue, keep="1h"
        ),
        nodes,
    )
    consortium.file("m", nodes)
    consortium.finish("m", nodes)
    await_kept(nodes, ["m"])
    # The next release's test run tries each order's job.
    rolling = consortium.write("rolling.tw", nodes[0].ok("program", "example", "rolling"))
    reading = ["--program", rolling, "--table", consortium.catalogue, "--read-last", 2, "--of", "n"]
    for prefix, job in [("n", [*consortium.clearing, "--keep", "1d"]), ("rolling", reading)]:
        command = [*order(prefix, time.time() + 40_000), *job]
        for node in nodes:
            node.ok(*command)
    package.install(NEXT)
    stage(nodes, NEXT)
    approve(nodes, release=NEXT)
    wait(nodes, NEXT)
    each(Node.ready, nodes)
    consortium.rotate(nodes[1], nodes)
    await_kept(nodes, ["m"])
    served = json.loads((nodes[0].folder / "roster.json").read_text())
    served |= {"name": "renamed", "predecessor": nodes[0].json("status")["roster"]}
    switch(named(nodes[0], consortium.write("renamed.json", json.dumps(served))), nodes, nodes)
    each(Node.kill, nodes)
    start(nodes)

    program, clients = (
        consortium.write("q.tw", FIGURES),
        [tidewater.Client.from_folder(it.folder) for it in nodes],
    )
    for client in clients:
        client.approve("q", program=program, read="m")
    assert table(nodes[0], "q", "net") == ["acme/fx,1200.00", "zen/fx,0.00"]
    assert [(night["name"], night["reads"]) for night in clients[0].kept()] == [("m", ["q"])]


ROWS = """axis i = 137
input x: integer in 0 .. 9
keep for 1 hour
keep x[bank]: integer = x
keep y[i]: integer = sum(x * index(i), bank)
output banks: integer = sum(counted, bank)
"""


def test_a_query_on_an_axis_of_another_length_is_refused(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    job = ["--program", consortium.write("rows.tw", ROWS)]
    consortium.night("monday", nodes, job, consortium.write("x.csv", "x\n7\n"))
    for length, code in [(100, 2), (200, 2), (137, 0)]:
        source = f"axis i = {length}\nkept y[i]: integer\noutput total: integer = sum(y)"
        query = ["--program", consortium.write("q.tw", source), "--read", "monday", "--yes"]
        done = alder.answer("approve", "q", *query)
        assert done.returncode == code, done
        assert ("has 137 positions on `i`" in done.stderr) == (code == 2), done


def test_a_dry_run_of_a_query_gives_each_banks_private_rows(consortium: Consortium) -> None:
    root, tool = consortium.root, consortium.adopt("tool")
    for folder in ("books", "none"):
        (root / folder).mkdir()
    for bank in range(4):
        consortium.write(f"books/bank-00{bank}.csv", f"x\n{bank + 1}\n")
    night = consortium.write("rows.tw", ROWS)
    tool.ok("program", "dry-run", night, root / "books", "--keep-in", root / "night")
    query = consortium.write("q.tw", "kept x[bank]: integer\nprivate output own[bank]: integer = x")
    tool.ok(
        "program", "dry-run", query, root / "none", "--read", root / "night", "--out", root / "out"
    )
    assert (root / "out/own.csv").read_text().split()[1:] == [
        f"bank-00{it},{it + 1}" for it in range(4)
    ]


def test_python_leaves_no_table_of_another_session(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    keep(consortium, "monday", nodes)
    consortium.finish("monday", nodes)
    await_kept(nodes, ["monday"])
    source = "axis cell\nkept cell_net[cell]: decimal(2)\ninput x: decimal(2) in 0 .. 9\n"
    source += "output total: decimal(2) = sum(x) + sum(cell_net)\n"
    job = ["--program", consortium.write("job.tw", source)]
    book = consortium.write("x.csv", "x\n1\n")
    consortium.night("tuesday", nodes, [*job, "--read", "monday"], book)
    for night in ["tuesday", "monday"]:
        tidewater.Client.from_folder(alder.folder).save_result(night, consortium.root / "out")
    done = alder.run("verify", consortium.root / "out")
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("end", ["read", "forget"])
def test_lapsed_approvals_of_queries_stop_no_standing_order(
    consortium: Consortium, end: str
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    keep(consortium, "monday", nodes)
    consortium.finish("monday", nodes)
    await_kept(nodes, ["monday"])
    job = ["--program", consortium.write("q.tw", FIGURES), "--read", "monday"]
    for number in range(16):
        consortium.open(f"q{number}", [alder, birch], job)
    if end == "read":
        consortium.open("q0", [cedar], job)
        each(lambda node: node.ok("result", "q0", "--wait"), nodes)
        consortium.open("current", [alder, birch], job)
    else:
        each(lambda node: node.ok("forget", "monday"), nodes)
        await_kept(nodes, [])
    cutoff = time.time() + 3600
    each(lambda node: node.ok(*order("night", cutoff, 120), *consortium.clearing), nodes)
    dogwood.ok("watch", utc("night-%F", cutoff), "--until", "open")
    assert bool(alder.session("current")) == (end == "read")


def test_a_parked_query_is_answered_at_once(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, [*consortium.clearing, "--keep", "1d"])
    for hours in range(1, 9):
        cutoff = ["--cutoff", utc("%FT%TZ", time.time() + 3600 * hours)]
        consortium.open(f"night-{hours}", nodes, [*consortium.clearing, *cutoff])
    alder.ok("watch", "night-8", "--until", "open")
    source = "axis cell\nkept cell_net[cell]: decimal(2)\n"
    query = consortium.write("q.tw", source + "output over: integer = sum(cell_net > 100.00)")
    consortium.open("query", nodes, ["--program", query, "--read", "monday"])
    # It used to wait ten minutes for stock, which only its seal could win it.
    alder.ok("result", "query", "--wait", "--timeout", PATIENCE - 10)


def test_orders_are_refused_whose_nights_cannot_all_be_kept(consortium: Consortium) -> None:
    alder, *_ = consortium.found()

    def order_of(prefix: str, times: str, keep: str) -> list[object]:
        when = ["--cutoff", f"{times} UTC", "--lead-minutes", 1, "--layout", LAYOUT]
        return ["schedule", "set", prefix, *when, *consortium.clearing, "--keep", keep, "--yes"]

    refused = alder.answer(*order_of("twice", "10:00,14:00", "35d"))
    assert refused.returncode == 2 and "71 would be kept at once" in refused.stderr, refused
    alder.ok(*order_of("twice", "10:00,14:00", "20d"))
    assert alder.answer(*order_of("daily", "17:00", "30d")).returncode == 2
    alder.ok(*order_of("daily", "17:00", "20d"))


def test_a_bank_that_leaves_with_a_kept_night_catches_up(consortium: Consortium) -> None:
    alder, *_, leaver = nodes = consortium.found()
    consortium.night("monday", nodes, [*consortium.clearing, "--keep", "7d"])
    await_kept(nodes, ["monday"])
    consortium.rotate(alder, nodes)
    roster, newcomers = propose(consortium, alder, [leaver], ["elm"])
    each(lambda node: node.ok("roster", "approve", *roster, "--forget-kept"), nodes)
    each(lambda node: node.ok("roster", "wait", roster[0]), [*nodes[:3], *newcomers])
    await_leaving(leaver)
    assert soon(lambda: leaver.run("result", "latest", "--timeout", 1).returncode == 0, 60)
    assert leaver.answer("submit", "tuesday", consortium.book("1.00")).returncode == 4
