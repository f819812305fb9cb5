"""After each kind of change of roster, a lost disk gets every promised position back.

The change waits for an open night, and so follows its result at once. No node restarts, and no
report is read, before the records are there. Positions are compared with the books.
"""

import csv
from decimal import Decimal

import pytest
from consortium import BANKS, PATIENCE, Consortium, Node, each, soon
from expected import expect, known_issue
from steps import await_leaving, everyone, propose
from test_due_records import await_parting, catalogue, count_positions
from test_recovery import key_of, positions, wipe

CELLS, FILLED = 30_000, range(0, 30_000, 3)
"""Each filled cell is in breach, and so is its group."""


def amount(bank: int, cell: int) -> Decimal:
    return Decimal(200_000 + 1000 * bank + cell % 997) / 100


def promised(bank: int, groups: int) -> dict[tuple[str, str | None], str]:
    """With up to 4,096 groups that is every group, and otherwise those in breach."""
    sums = {group: Decimal(0) for group in range(groups) if groups <= 4096}
    for cell in FILLED:
        sums[cell % groups] = sums.get(cell % groups, Decimal(0)) + amount(bank, cell)
    cells = {(f"g{cell % groups}", f"c{cell}"): amount(bank, cell) for cell in FILLED}
    rows = cells | {(f"g{group}", None): total for group, total in sums.items()}
    return {row: f"{own:.2f}" for row, own in rows.items()}


def shown(node: Node) -> dict[tuple[object, ...], object]:
    report = node.folder.with_suffix(".csv")
    node.ok("report", "monday", "--show", "all", "--out", report)
    with report.open() as file:
        return {(it["group"], it["cell"] or None): it["own"] for it in csv.DictReader(file)}


@pytest.mark.parametrize("groups", [3000, 6000])
@pytest.mark.parametrize("kind", ["new-key", "newcomer", "replacement", "removal"])
def test_every_promised_position_outlasts_the_change_and_a_lost_disk(
    consortium: Consortium, kind: str, groups: int
) -> None:
    *stayers, last = nodes = consortium.found([*BANKS, *["elm"] * (kind == "removal")])
    consortium.open("monday", nodes, catalogue(consortium, CELLS, groups))
    for bank, node in enumerate(nodes):
        rows = "".join(f"c{cell},{amount(bank, cell)}\n" for cell in FILLED)
        node.ok("submit", "monday", consortium.write("book.csv", f"cell,amount\n{rows}"))
    leavers = [last] * (kind in ("replacement", "removal"))
    if kind == "new-key":
        last.ok("rotate-key")
        roster, newcomers = consortium.propose(last, "--replace", last.card), []
    else:
        roster, newcomers = propose(consortium, last, leavers, ["fir"] * (kind != "removal"))
    members = stayers if leavers else nodes
    everyone(nodes, "roster", "approve", *roster)
    each(lambda node: node.answer("cutoff", "monday"), nodes)
    everyone([*members, *newcomers], "roster", "wait", roster[0])
    if leavers:
        await_leaving(last)
        await_parting(members)
    assert soon(lambda: all(count_positions(node) == 2 for node in members), PATIENCE / 3)

    for bank, node in enumerate(nodes):
        # It exits once a quorum has all the bank's records.
        if node in members:
            node.ok("recover", "--reseal")
        key_of(node)
        node.lose_disk()
        node.start()
        node.ok("recover", "--key", key_of(node))
        found = shown(node)
        wrong = [row for row, own in promised(bank, groups).items() if found.get(row) != own]
        assert not wrong, f"{node.folder.name} lacks {len(wrong)} positions, such as {wrong[0]}"


@known_issue("211: of over 4,096 groups, records have only the positions in breach")
def test_the_position_in_a_group_within_its_limit_outlasts_a_lost_disk(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    book = consortium.write("book.csv", "cell,amount\nc7,5.00\n")
    consortium.night("monday", nodes, catalogue(consortium, 4097, 4097), book)
    assert ("g7", None, "5.00") in positions(alder, "monday")
    alder.ok("recover", "--reseal")
    wipe(alder)
    alder.ok("recover", "--key", key_of(alder))
    expect(("g7", None, "5.00") in positions(alder, "monday"), "the position is blank")
