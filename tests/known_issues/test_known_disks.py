"""Nodes whose disk holds one night."""

import pytest
from consortium import CATALOGUE, PATIENCE, Consortium, soon
from expected import expect, known_issue
from steps import everyone
from test_carried_nights import TOTAL, after
from test_small_disks import holiday, offer


@known_issue("each night needs its whole disk beside the other's terms, and neither may lapse")
@pytest.mark.parametrize("is_query", [False, True])
def test_a_late_night_and_the_next_do_not_wait_for_each_other(
    consortium: Consortium, is_query: bool
) -> None:
    alder, *_ = nodes = consortium.found()
    rows = "".join(f"counterparty-{i}/rates,g{i // 100},1000.00\n" for i in range(40_000))
    job: list[object] = ["--catalogue", consortium.write("large.csv", CATALOGUE + rows)]
    job += ["--keep", "1d"] * is_query
    # The terms alone take over a MiB.
    offer((alder.json("approve", "x", "--preview", *job)["cost"]["disk_bytes"] >> 20) + 1, nodes)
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
    expect(soon(takes_books, 30), alder.ok("status"))
