"""Damage to any stored value ends no node. It is mended, or the node says what is lost."""

import re
import time
from pathlib import Path

import pytest
from consortium import PATIENCE, Consortium, Node, each, order, soon, start
from releases import OWN, fail_reads
from steps import HOUR, await_caught_up, call, everyone, rows, secret_of
from stored import PAGE, Value, values
from test_kept import await_kept
from test_records import long_job
from test_recovery import key_of, positions

QUERY = "axis cell\nkept cell_net[cell]: decimal(2)\noutput total: decimal(2) = sum(cell_net)\n"


def table_of(value: Value) -> str:
    """With the store that has it, and the shelf if it is one's."""
    store = value.pack.parent.name
    return store + ":" + "/".join(re.findall(r"(?<![^/])[a-z][a-z-]{1,30}(?=[/@])", value.key))


def wide_job(consortium: Consortium, cells: int) -> list[object]:
    lines = "".join(f"{cell:0>200},g{cell % 4000},1.00\n" for cell in range(cells))
    catalogue = consortium.write("wide.csv", f"cell,group,limit\nacme/fx,acme,1000.00\n{lines}")
    return ["--catalogue", catalogue, *consortium.currency]


def damage_every_page(index: Path) -> None:
    """But for the header. Every short value of every table lies in one of them."""
    data = bytearray(index.read_bytes())
    for page in range(PAGE, len(data), PAGE):
        data[page + 2] ^= bool(data[page])
    index.write_bytes(data)


def is_running(node: Node) -> bool:
    return node.process is not None and node.process.poll() is None


@pytest.mark.parametrize("is_open", [False, True], ids=["quiet", "open-night"])
@pytest.mark.parametrize(
    ("cells", "where"),
    [(1, "indexes"), (1, "packs"), (5000, "packs")],
    ids=["short-in-indexes", "short-in-packs", "long"],
)
def test_one_value_of_every_table_is_damaged(
    consortium: Consortium, cells: int, where: str, is_open: bool
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    job = wide_job(consortium, cells)
    consortium.rotate(alder, nodes)
    everyone(nodes, *order("night", time.time() + 20 * HOUR), *job)
    consortium.night("monday", nodes, [*job, "--keep", "7d"])
    await_kept(nodes, ["monday"])
    before = positions(alder, "monday")
    if is_open:
        consortium.open("tuesday", nodes, job)
        consortium.file("tuesday", nodes)
    alder.ok("recover", "--reseal")
    alder.kill()

    if where == "indexes":
        indexes = list((alder.folder / "data").rglob("index"))
        assert {it.parent.name for it in indexes} >= {"engine", "log", f"release-{OWN}", "shares"}
        for index in indexes:
            damage_every_page(index)
    else:
        by_table = {table_of(value): value for value in values(alder)}
        expected = ["outcome", "book-opening", "order-documents", "positions", "kept/shelves"]
        expected += ["proposal", "description", "record-piece"] * (cells > 1)
        assert all(any(name in table for table in by_table) for name in expected), list(by_table)
        for value in by_table.values():
            value.damage()

    alder.start()
    assert await_caught_up(alder)
    alder.ok("kept")
    alder.ok("result", "monday", "--wait")
    alder.ok("recover", "--key", key_of(alder))
    alder.ok("schedule", "show")
    breached = [row for row in before if row[0] == "acme"]
    assert set(breached) <= set(positions(alder, "monday"))

    # Without another bank, every night and query needs this one's shares.
    live = [alder, birch, cedar]
    assert await_caught_up(alder)
    dogwood.kill()
    if is_open:
        consortium.finish("tuesday", live)
        assert alder.json("result", "tuesday")["cells"] == birch.json("result", "tuesday")["cells"]
    query = ["--program", consortium.write("query.tw", QUERY), "--read", "monday"]
    consortium.open("query", live, query)
    assert rows(alder, "query", "total") == [{"total": "1200.00"}]
    assert is_running(alder) and "damaged" in alder.log.read_text()
    _, metrics = call(alder, secret_of(alder), "GET", "/metrics")
    assert re.search(r"(?m)^tidewater_damage_met_total [1-9]", metrics)


def damage_the_catalogue(node: Node) -> None:
    node.kill()
    chunks = values(node, "~chunk/")
    max(chunks, key=lambda chunk: (-int(chunk.pack.stem), chunk.offset)).damage()


def long_night(consortium: Consortium, name: str, nodes: list[Node]) -> None:
    job, _ = long_job(consortium)
    consortium.open(name, nodes, job)
    cell = (consortium.root / "long.csv").read_text().splitlines()[1].split(",")[0]
    consortium.file(name, nodes, consortium.write("book.csv", f"cell,amount\n{cell},5.00\n"))


def test_a_bad_byte_that_an_old_night_shares_with_the_open_one_is_mended(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    long_night(consortium, "monday", nodes)
    consortium.finish("monday", nodes)
    long_night(consortium, "tuesday", nodes)
    damage_the_catalogue(alder)
    start([alder])
    consortium.finish("tuesday", nodes)
    alder.ok("result", "monday", "--wait")
    assert "a stored value is damaged" in alder.log.read_text()


def test_a_mended_chunk_brings_back_the_nights_that_only_this_bank_keeps(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()

    def keep_for(term: str) -> None:
        each(Node.kill, others)
        each(lambda node: node.configure(keep_results=f'"{term}"'), others)
        start(others)

    long_night(consortium, "monday", nodes)
    consortium.finish("monday", nodes)
    keep_for("1s")
    assert soon(lambda: all(it.run("result", "monday").returncode for it in others), PATIENCE)
    keep_for("30d")
    long_night(consortium, "tuesday", nodes)
    consortium.finish("tuesday", nodes)
    damage_the_catalogue(alder)
    start([alder])
    assert soon(lambda: "fetched a missing result" in alder.log.read_text(), PATIENCE)
    assert soon(lambda: alder.run("result", "monday").returncode == 0, PATIENCE / 3)


def test_listing_a_kept_night_fetches_its_damaged_description_again(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, [*wide_job(consortium, 300), "--keep", "7d"])
    await_kept(nodes, ["monday"])
    (description,) = values(alder, "archive/description")
    description.damage()
    arrays = birch.json("kept")[0]["arrays"]
    assert soon(lambda: "archive/description" in alder.log.read_text() or not alder.ok("kept"), 60)
    assert soon(lambda: alder.json("kept")[0]["arrays"] == arrays, PATIENCE / 3)


def test_a_bank_files_for_an_open_night_whose_terms_were_damaged(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes, wide_job(consortium, 300))
    alder.kill()
    (terms,) = values(alder, "archive/proposal")
    terms.damage()
    start([alder])
    done = alder.run("submit", "monday", consortium.book("300.00"), "--timeout", PATIENCE // 2)
    assert done.returncode == 0 and "archive/proposal" in alder.log.read_text(), done


@pytest.mark.parametrize("store", ["/engine/", "/kept/"])
def test_reads_that_fail_for_a_while_at_three_banks_erase_nothing(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, store: str
) -> None:
    """As on storage that banks share. No peer could give back what all three erased."""
    *faulty, dogwood = nodes = consortium.found()
    consortium.night("monday", nodes, [*consortium.clearing, "--keep", "7d"])
    await_kept(nodes, ["monday"])
    consortium.open("tuesday", nodes)
    consortium.file("tuesday", nodes)
    each(Node.kill, faulty)
    (fault := fail_reads(monkeypatch, consortium.root)).touch()
    monkeypatch.setenv("UNREADABLE_IN", store)
    each(Node.start, faulty)

    def has_met_it(node: Node) -> bool:
        return bool(re.search("cannot be read|value is damaged", node.log.read_text()))

    assert soon(lambda: any(map(has_met_it, faulty)), PATIENCE)
    soon(lambda: not any(map(is_running, faulty)), 10)
    each(Node.kill, faulty)
    fault.unlink()
    start(faulty)
    consortium.finish("tuesday", nodes)
    query = ["--program", consortium.write("query.tw", QUERY), "--read", "monday"]
    consortium.open("query", nodes, query)
    assert rows(dogwood, "query", "total") == [{"total": "1200.00"}]
    assert not any("erased a damaged" in node.log.read_text() for node in nodes)
