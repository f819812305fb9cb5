"""Who gets a query's private rows."""

from codes import REFUSED
from consortium import Consortium, each, start
from test_kept import await_kept, keep, table

QUERY = """axis cell
kept cell_net[cell]: decimal(2)
output over: integer = sum(cell_net > 1)
private output mine[bank]: decimal(2) = sum(cell_net) + 0 * index(bank)
"""


def query(consortium: Consortium) -> list[object]:
    return ["--program", consortium.write("query.tw", QUERY), "--read", "monday"]


def test_a_query_opens_no_row_to_a_bank_that_did_not_count(consortium: Consortium) -> None:
    alder, birch, cedar, absent = nodes = consortium.found()
    keep(consortium, "monday", nodes[:3])
    consortium.finish("monday", nodes[:3])
    await_kept(nodes, ["monday"])
    # With one member down, no quorum of pads lacks this bank's.
    cedar.kill()
    consortium.open("query", [alder, birch, absent], query(consortium))
    assert table(alder, "query", "mine") == ["alder,600.00"]
    assert table(absent, "query", "mine") == []


def test_a_bank_that_missed_a_query_is_refused_its_rows_and_asks_again(
    consortium: Consortium,
) -> None:
    *others, late = nodes = consortium.found()
    keep(consortium, "monday", nodes)
    consortium.finish("monday", nodes)
    await_kept(nodes, ["monday"])
    late.kill()
    consortium.open("query", others, query(consortium))
    each(lambda node: node.ok("result", "query", "--wait"), others)
    start([late])
    assert "private rows were NOT opened" in late.ok("result", "query", "--wait")
    assert [it["kind"] for it in late.json("report", "query")["warnings"]] == ["no-private-rows"]
    out = consortium.root / "out"
    for form in ["--json"], ["--table", "mine"], ["--out", str(out)]:
        done = late.run("result", "query", *form)
        assert done.returncode == REFUSED and "NOT opened" in done.stdout + done.stderr
    assert (out / "over.csv").exists() and not (out / "mine.csv").exists()
    assert table(late, "query", "over") == table(others[0], "query", "over")

    others.pop().kill()
    consortium.open("again", [*others, late], query(consortium))
    assert table(late, "again", "mine") == ["dogwood,1000.00"]


def test_a_missing_night_leaves_a_banks_private_rows_blank(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    keep(consortium, "monday", nodes[:3])
    consortium.open("query", nodes, query(consortium))
    each(lambda node: node.ok("watch", "query", "--until", "open"), nodes)
    each(lambda node: node.ok("cancel", "monday"), nodes[:3])
    assert table(alder, "query", "mine") == ["alder,"]
    alder.ok("result", "query", "--out", out := consortium.root / "out")
    assert "less the pads" in alder.ok("verify", out)
