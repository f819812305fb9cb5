"""This build shares a roster with the first of its release, and a bank can go back to that."""

from collections.abc import Sequence

import pytest
from clock import before_noon
from consortium import Consortium, Node, each, order, start, utc
from releases import FIRST_BUILD, built
from steps import DAY


def swap(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.kill()
        node.binary = "tidewater" if node.binary == FIRST_BUILD else FIRST_BUILD


def test_a_series_runs_on_while_banks_go_forth_and_back(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    built(FIRST_BUILD)
    clock, noon = before_noon(monkeypatch, consortium.root)
    consortium.binary = FIRST_BUILD
    nodes = consortium.found()
    swap(nodes[2:])
    start(nodes[2:])
    terms = [*order("nightly", noon, 120), *consortium.clearing, "--keep", "7d"]
    each(lambda node: node.ok(*terms), nodes)
    names = [utc("nightly-%F", noon + day * DAY) for day in range(3)]
    for day, name in enumerate(names):
        # Neither build has a quorum alone, so each night needs both to name the same terms.
        assert [node.binary for node in nodes].count(FIRST_BUILD) == 2
        consortium.file(name, nodes)
        clock.set(noon + day * DAY + 1, nodes)
        each(lambda node, name=name: node.ok("result", name, "--wait"), nodes)
        swap(nodes)
        clock.set(noon + (day + 1) * DAY - 3600, nodes)

    def seen_by(node: Node) -> list[str]:
        return [str(node.json("report", name, "--show", "all")["rows"]) for name in names]

    seen = each(seen_by, nodes)
    assert all("1200.00" in report for reports in seen for report in reports)
    # Each build opens the records that the other has made.
    for node, before in list(zip(nodes, seen, strict=True))[1:3]:
        node.lose_disk()
        start([node])
        node.ok("recover", "--key", node.folder / "keys/recovery.secret")
        assert seen_by(node) == before
        node.ok("audit", "verify")
