"""Nodes whose disk holds few nights."""

import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from clock import Clock
from consortium import CATALOGUE, PATIENCE, Consortium, Node, each, order, soon, start, utc
from expected import expect
from steps import DAY, HOUR, everyone
from test_awaited_nights import at
from test_carried_nights import TOTAL, after
from test_kept import await_kept, held, table

LARGE = """axis lane = 100000
input x: field
let b = sum(x + index(lane), bank)
repeat 60 { b = b * b + b }
output out: field = sum(b)
"""
# It is charged 28 MiB for what it keeps.
BULKY = """axis i = 300000
input x: integer in 0 .. 1000
keep for 7 days
keep y[i]: integer = sum(x * index(i), bank)
output total: integer = sum(x, bank)
"""


@contextmanager
def disk_for(nights: float, job: list[object], node: Node) -> Iterator[None]:
    preview = node.ok("--json", "approve", "probe", "--preview", *job)
    size = int(nights * int(re.findall(r'"disk\w*":(\d+)', preview)[0]))
    data = node.folder / "data"
    node.kill()
    kept = data.rename(node.folder / "kept")
    data.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", data]
    if subprocess.run(mount).returncode:
        pytest.skip("mounting a small disk needs root")
    try:
        shutil.copytree(kept, data, dirs_exist_ok=True)
        start([node])
        yield
    finally:
        node.kill()
        subprocess.run(["umount", data], check=True)


def offer(mib: int, members: list[Node]) -> None:
    """Makes this the disk budget."""
    for node in members:
        node.kill()
        settings = node.folder / "node.toml"
        rest = re.sub(r"(?m)^disk_mib.*\n", "", settings.read_text())
        settings.write_text(f"disk_mib = {mib}\n{rest}")
    start(members)
    assert soon(lambda: members[0].json("status")["disk_budget_bytes"] == mib << 20, 300)


def catalogue_of(consortium: Consortium, cells: int) -> list[object]:
    rows = "".join(f"c{cell},g{cell % 50},100.00\n" for cell in range(cells))
    return ["--catalogue", consortium.write("large.csv", f"{CATALOGUE}{rows}")]


def offer_one_night(job: list[object], nodes: list[Node]) -> None:
    """Makes the budget the least that this job is admitted to: one night, and another's terms."""
    offer((nodes[0].json("approve", "x", "--preview", *job)["cost"]["disk_bytes"] >> 20) + 1, nodes)


def take_the_spare_room(job: list[object], nodes: list[Node]) -> None:
    """Has each bank approve a session that no other does, whose terms then stay on its disk."""
    each(lambda node: node.ok("approve", f"only-{node.folder.name}", *job, "--yes"), nodes)


def holiday(consortium: Consortium, name: str, nodes: list[Node], job: list[object]) -> None:
    """Opens a night, and lets its cut-off pass."""
    consortium.open(name, nodes, [*job, "--cutoff", utc("%FT%TZ", time.time() + 3)])
    assert soon(lambda: all(node.session(name).get("late") for node in nodes), PATIENCE)


def test_a_carrier_with_free_disk_takes_a_crowds_books(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    funds, register, file = consortium.admit_filers(16, alder)
    rows = "".join(f"c{cell},g{cell // 100},1000\n" for cell in range(20_000))
    job = ["--catalogue", consortium.write("large.csv", f"{CATALOGUE}{rows}"), *register]

    def submit(fund: Node) -> int:
        time.sleep(0.4 * funds.index(fund))  # One address may open few connections at once.
        return fund.run(*file, "--session", "night-0", "--timeout", 80).returncode

    with disk_for(2.5, job, alder):
        for night in range(3):
            cutoff = ["--cutoff", utc("%FT%TZ", time.time() + 3600 * (night + 1))]
            consortium.open(f"night-{night}", nodes[night // 2 :], [*job, *cutoff])
        time.sleep(15)
        statuses = each(submit, funds)
        print(statuses)
        expect(not any(statuses), f"{statuses.count(0)} of 16 have a receipt after 80 s")


def test_a_second_night_fills_no_disk_that_is_below_the_budget(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    job: list[object] = ["--program", consortium.write("job.tw", LARGE)]
    with disk_for(1.03, job, alder):
        consortium.open("a", nodes, job)
        assert soon(lambda: "stock 100%" in alder.ok("status"), 300, step=1)
        consortium.open("b", nodes, job)
        # The first night is overdue once a quorum has cut it off, and keeps its stock.
        each(lambda node: node.ok("cutoff", "a"), nodes)
        consortium.file("b", nodes, consortium.write("book.csv", "x\n3\n"))
        # With one member gone, the result needs the small disk.
        others.pop().kill()
        consortium.finish("b", [alder, *others])
        assert alder.process and alder.process.poll() is None, alder.log.read_text()[-300:]


def test_a_night_waits_for_the_budget_until_a_quorum_has_more_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    rows = "".join(f"c{cell},g{cell // 100},1000\n" for cell in range(2_000))
    job = ["--catalogue", consortium.write("large.csv", f"{CATALOGUE}{rows}")]
    preview = alder.ok("--json", "approve", "probe", "--preview", *job)
    for_one = (int(re.findall(r'"disk\w*":(\d+)', preview)[0]) >> 20) + 2
    offer(for_one, nodes)
    nights = [f"night-{number}" for number in range(8)]
    for hours, night in enumerate(nights, 1):
        cutoff = ["--cutoff", utc("%FT%TZ", time.time() + 3600 * hours)]
        for node in nodes:
            node.ok("approve", night, *job, *cutoff, "--yes")
    assert soon(lambda: "the disk budget does not hold it" in alder.ok("status"), 300)
    status = alder.json("status")
    assert 0 < status["disk_charged_bytes"] <= for_one << 20
    assert {it["name"]: it["phase"] for it in status["sessions"]}[nights[-1]] == "approving"
    offer(8 * for_one, nodes[:3])
    alder.ok("watch", nights[-1], "--until", "open")


def test_a_kept_night_makes_way_for_no_other(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    offer(45, nodes)
    large, book = catalogue_of(consortium, 35_000), consortium.write("x.csv", "x\n7\n")
    bulky: list[object] = ["--program", consortium.write("bulky.tw", BULKY)]
    holiday(consortium, "holiday", nodes, [*large, "--disclose", "cells"])
    consortium.night("monday", nodes, bulky, book)
    await_kept(nodes, ["monday"])
    consortium.rotate(nodes[3], nodes)
    await_kept(nodes, ["monday"])

    refused = alder.answer("approve", "tuesday", *bulky, "--yes")
    assert refused.returncode == 2 and "no room to keep" in refused.stderr, refused
    cutoff = time.time() + 3 * HOUR
    tonight = utc("nightly-%F", cutoff)
    layout = consortium.write("own-layout.txt", "gross = 1..99\n")
    nightly = [*order("nightly", cutoff, layout=layout), *bulky]
    refused = alder.answer(*nightly)
    assert refused.returncode == 2 and "8 would be kept at once" in refused.stderr, refused

    # The order is set while there is room, which is gone by its first night.
    offer(1000, nodes)
    everyone(nodes, *nightly)
    offer(45, nodes)
    clock.set(cutoff - 25, nodes)
    for node in nodes:
        node.ok("watch", tonight, "--until", "open")
        assert "it keeps NOTHING" in node.ok("status")
    consortium.file(tonight, nodes[:3], book)
    for node in nodes:
        assert table(node, tonight, "total") == ["21"]
        saved = node.json("result", tonight, "--out", node.folder.with_suffix(".out"))
        assert "not-kept" in [warning["kind"] for warning in saved["warnings"]]
        assert held(node) == {"monday": True}


def test_nights_that_nobody_files_in_stop_no_later_one(consortium: Consortium) -> None:
    nodes = consortium.found()
    # An offer is in whole MiB, so this seeks a night that leaves no room for further terms.
    for cells in range(2170, 2400):
        rows = "".join(f"counterparty-{i}/fx,g{i // 100},1000000.00\n" for i in range(cells))
        job: list[object] = ["--catalogue", consortium.write("c.csv", CATALOGUE + rows)]
        asked = nodes[0].json("approve", "x", "--preview", *job)["cost"]["disk_bytes"]
        if 0 < -asked % (1 << 20) < 40_000:
            break
    offer_one_night(job, nodes)
    for name in ["saturday", "sunday"]:
        holiday(consortium, name, nodes, job)
    book = consortium.write("book.csv", "cell,amount\ncounterparty-0/fx,5.00\n")
    consortium.night("monday", nodes, job, book)
    assert "lapsed" in nodes[0].answer("result", "saturday").stderr


def test_a_punctual_bank_is_told_that_its_night_may_have_lapsed(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    job = [*catalogue_of(consortium, 70_000), "--disclose", "cells"]
    offer_one_night(job, nodes)
    holiday(consortium, "tonight", nodes, job)
    holiday(consortium, "in-the-spare-room", nodes, job)
    book = consortium.write("book.csv", "cell,amount\nc0,5.00\n")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(alder.run, "submit", "tonight", book, "--timeout", PATIENCE)
        assert soon(lambda: "book submitted" in alder.log.read_text(), PATIENCE)
        consortium.night("other", nodes, job, book)
    assert waiting.result().returncode == 4 and "lapsed" in waiting.result().stderr


def test_one_banks_books_in_parked_nights_stop_no_later_one(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    offer(7, nodes)
    source = "axis lane = 20000\ninput x[lane]: field\noutput out[lane]: field = sum(x, bank)"
    job: list[object] = ["--program", consortium.write("job.tw", source)]
    book = consortium.write("book.csv", "lane,x\n" + "".join(f"{i},{i}\n" for i in range(20_000)))
    for name in (f"holiday-{day}" for day in range(5)):
        holiday(consortium, name, nodes, job)
        if alder.run("submit", name, book, "--timeout", 10).returncode:
            break
    else:
        pytest.fail("the disk held every book")
    consortium.night("later", nodes, job, book)


def test_a_query_takes_the_disk_of_a_night_that_is_hours_away(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    offer(160, nodes)
    cells = "".join(f"c{number},g{number // 100},1000.00\n" for number in range(4000))
    consortium.write("catalogue.csv", CATALOGUE + cells)
    consortium.night("monday", nodes, [*consortium.clearing, "--keep", "1h"])
    cutoff = utc("%FT%TZ", time.time() + 40_000)
    consortium.open("tuesday", nodes, [*consortium.clearing, "--cutoff", cutoff])
    alder.ok("watch", "tuesday", "--until", "stocked")
    source = "axis cell\nkept cell_net[cell]: decimal(2)\n"
    query = consortium.write("q.tw", source + "output over: integer = sum(abs(cell_net) > 100.00)")
    consortium.open("query", nodes, ["--program", query, "--read", "monday"])
    assert table(alder, "query", "over") == ["1"]


@pytest.mark.parametrize("case", ["manual", "timed", "late"])
def test_a_reader_leaves_the_disk_to_the_extended_night_that_it_reads(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, case: str
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    offer(11, nodes)
    first, second, extended = (time.time() + HOUR * hours for hours in (1, 2, 3))
    inputs = """axis lane = 60000
        input x[lane]: integer in 0 .. 99999999
        output out[lane]: integer = sum(x, bank)
        """
    keeps = "keep for 1 day\nkeep banks: integer = sum(counted, bank)"
    reads = "kept banks: integer\noutput before: integer = banks"
    night: list[object] = ["--program", consortium.write("night.tw", inputs + keeps)]
    reader = ["--program", consortium.write("reader.tw", inputs + reads), "--read", "monday"]
    book = consortium.write("book.csv", "lane,x\n0,1\n")
    if case == "late":
        holiday(consortium, "monday", nodes, night)
    else:
        consortium.open("monday", nodes, [*night, *at(first)])
        everyone(nodes, "watch", "monday", "--until", "open")
    consortium.open("reader", nodes, [*reader, *at(second)] if case == "timed" else reader)
    everyone(nodes, "submit", "reader", book, "--no-wait")

    def is_settled() -> bool:
        return len(alder.session("reader")["filed"]) == 4 or "not hold it" in alder.ok("status")

    assert soon(is_settled, PATIENCE)
    everyone(nodes, "extend", "monday", "--to", at(extended)[1])
    everyone(nodes, "submit", "monday", book, "--timeout", PATIENCE - 10)
    clock.set(extended + 1, nodes)
    everyone(nodes, "result", "monday", "--wait")
    everyone(nodes, "submit", "reader", book)
    consortium.finish("reader", nodes)
    assert table(alder, "reader", "before") == ["4"]


def test_kept_nights_stay_within_a_small_nodes_disk(consortium: Consortium) -> None:
    *others, dogwood = nodes = consortium.found()
    dogwood.kill()
    dogwood.configure(disk_mib="40")
    start([dogwood])
    job: list[object] = ["--program", consortium.write("bulky.tw", BULKY)]
    for night in (nights := ["monday", "tuesday"]):
        consortium.night(night, others, job, consortium.write("x.csv", "x\n7\n"))
        await_kept(others, nights[: nights.index(night) + 1])
        assert soon(lambda: held(dogwood).get("monday"), PATIENCE)
    said = "no disk for a kept night"
    assert soon(lambda: said in dogwood.log.read_text() or held(dogwood).get("tuesday"), PATIENCE)
    dogwood.kill()
    start([dogwood])
    dogwood.ok("status", "--wait")
    assert held(dogwood) == {"monday": True, "tuesday": False}
    assert "dogwood" not in others[0].json("kept")[1]["holders"]

    # The night that it has left out takes none of its disk.
    others[0].kill()
    consortium.night("plain", nodes[1:])
    start(others[:1])

    # It takes the other up once there is room.
    each(lambda node: node.ok("forget", "monday"), others)
    await_kept(nodes, ["tuesday"])


def test_an_order_approves_a_night_once_the_extended_one_has_left_the_disk(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    job = [*catalogue_of(consortium, 70_000), "--disclose", "cells", "--currency", "USD"]
    offer_one_night(job, nodes)
    take_the_spare_room(job, nodes)
    noon = (time.time() // DAY + 1) * DAY + 12 * HOUR
    first, second = (utc("nightly-%F-%H%M", noon + hours * HOUR) for hours in (0, 1))
    layout = consortium.write("own-layout.txt", "gross = 1..99\ncurrency = USD\n")
    clock.set(noon - HOUR, nodes)
    timetable = ["--cutoff", "12:00,13:00 UTC", "--lead-minutes", 120, "--layout", layout]
    everyone(nodes, "schedule", "set", "nightly", *timetable, *job, "--yes")
    everyone(nodes, "watch", first, "--until", "open")
    everyone(nodes, "extend", first, "--to", at(noon + 2 * HOUR)[1])

    clock.set(noon + 60, nodes)
    for node in nodes:
        assert soon(lambda it=node: "beside the sessions" in it.log.read_text(), PATIENCE)
    # Each node's word has reached the ledger once a later decision has.
    everyone(nodes, "extend", first, "--to", at(noon + 3 * HOUR)[1])
    clock.set(noon + HOUR + 600, nodes)
    everyone(nodes, "cancel", first)
    assert soon(lambda: second in [it["name"] for it in alder.json("status")["sessions"]], 60)
    consortium.file(second, nodes, consortium.write("book.csv", "cell,amount\nc0,5.00\n"))
    consortium.finish(second, nodes)


@pytest.mark.parametrize("own", ["", "private output own[bank]: decimal(2) = sum(net) * counted"])
def test_a_query_that_is_due_takes_the_disk_of_a_holiday(consortium: Consortium, own: str) -> None:
    alder, *_ = nodes = consortium.found()
    cells = "".join(f"c{number},g{number // 100},1000.00\n" for number in range(4000))
    consortium.write("catalogue.csv", CATALOGUE + cells)
    consortium.night("monday", nodes, [*consortium.clearing, "--keep", "1h"])
    await_kept(nodes, ["monday"])
    source = "axis cell\nkept cell_net[cell]: decimal(2) as net\noutput over: integer = "
    source += " + ".join(f"sum(net > {limit}.00)" for limit in range(7))
    query: list[object] = ["--program", consortium.write("q.tw", f"{source}\n{own}")]
    query += ["--read", "monday"]
    offer((alder.json("approve", "q", "--preview", *query)["cost"]["disk_bytes"] >> 20) + 2, nodes)
    holiday(consortium, "sunday", nodes, [*catalogue_of(consortium, 70_000), "--disclose", "cells"])
    consortium.open("query", nodes, query)
    assert table(alder, "query", "over")
    assert "lapsed" in alder.answer("result", "sunday").stderr


def test_orders_that_split_the_banks_disks_both_run(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    nodes = consortium.found()
    job = [*catalogue_of(consortium, 70_000), "--disclose", "cells", "--currency", "USD"]
    offer_one_night(job, nodes)
    take_the_spare_room(job, nodes)
    layout = consortium.write("own-layout.txt", "gross = 1..99\ncurrency = USD\n")
    cutoffs = {"early": time.time() + HOUR, "late": time.time() + 2 * HOUR}
    early, late = (utc(f"{prefix}-%F", cutoff) for prefix, cutoff in cutoffs.items())

    def has(node: Node, night: str) -> bool:
        return night in [it["name"] for it in node.json("status")["sessions"]]

    for half, night, prefixes in [
        (nodes[:2], early, "early late"),
        (nodes[2:], late, "late early"),
    ]:
        for prefix in prefixes.split():
            everyone(half, *order(prefix, cutoffs[prefix], 180, layout), *job)
            assert all(soon(lambda it=it, name=night: has(it, name), PATIENCE) for it in half)
    for node in nodes:
        assert soon(lambda it=node: "beside the sessions" in it.log.read_text(), PATIENCE)

    clock.set(cutoffs["early"] + 60, nodes)
    assert all(soon(lambda it=it: has(it, late), 90) for it in nodes)
    everyone(nodes, "watch", late, "--until", "open")
    everyone(nodes, "cancel", late)
    assert all(soon(lambda it=it: has(it, early), PATIENCE) for it in nodes)
    everyone(nodes, "watch", early, "--until", "open")


def test_a_session_that_a_small_node_leaves_out_holds_up_no_restore(consortium: Consortium) -> None:
    *others, dogwood = nodes = consortium.found()
    dogwood.kill()
    dogwood.configure(disk_mib="12")
    start([dogwood])
    consortium.night("monday", nodes, [*consortium.clearing, "--keep", "1d"])
    await_kept(nodes, ["monday"])
    source = (
        "axis i = 2000000\ninput x[i]: integer in 0 .. 99999999\noutput total: integer = sum(x)"
    )
    consortium.open("large", others, ["--program", consortium.write("large.tw", source)])
    consortium.file("large", others, consortium.write("x.csv", "i,x\n0,1\n"))
    dogwood.lose_disk()
    start([dogwood])
    assert soon(lambda: held(dogwood) == {"monday": True}, 90)


@pytest.mark.parametrize("is_query", [False, True])
def test_a_late_night_and_the_next_do_not_wait_for_each_other(
    consortium: Consortium, is_query: bool
) -> None:
    alder, *_ = nodes = consortium.found()
    rows = "".join(f"counterparty-{i}/rates,g{i // 100},1000.00\n" for i in range(40_000))
    job: list[object] = ["--catalogue", consortium.write("large.csv", CATALOGUE + rows)]
    job += ["--keep", "1d"] * is_query
    # The terms alone take over a MiB, so the smaller disk holds the night and no more.
    mib = (alder.json("approve", "x", "--preview", *job)["cost"]["disk_bytes"] >> 20) + 1
    offer(mib - 1, nodes)
    refused = alder.answer("approve", "x", *job, "--yes")
    assert refused.returncode == 2 and f"about {mib} MiB of disk" in refused.stderr, refused
    offer(mib, nodes)
    book = consortium.write("book.csv", "cell,amount\ncounterparty-0/rates,5.00\n")
    holiday(consortium, "late", nodes, job)
    if is_query:
        rows = "".join(f"counterparty-{i}/rates,1000.00\n" for i in range(40_000))
        limits = consortium.write("limits.csv", f"cell,limit\n{rows}")
        source = consortium.write("total.tw", TOTAL.format(1) + "param limit[cell]: decimal(2)\n")
        job = ["--program", source, "--table", limits, "--read", "late", *after(3600)]
    consortium.open("next", nodes, job)
    everyone(nodes, "watch", "next", "--until", "open")

    def takes_books() -> bool:
        return any(it.get("filed") for it in alder.json("status")["sessions"])

    everyone(nodes, "submit", "late", book, "--no-wait")
    assert soon(lambda: takes_books() or "not hold it" in alder.ok("status"), PATIENCE)
    if not is_query:
        everyone(nodes, "submit", "next", book, "--no-wait")
    assert soon(takes_books, 30), alder.ok("status")
