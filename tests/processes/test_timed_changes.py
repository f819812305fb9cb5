"""What a change of banks at a set time does to the sessions around it."""

import time
from collections.abc import Sequence

import pytest
from clock import before_noon
from consortium import LAYOUT, PATIENCE, Consortium, Node, each, soon, utc
from steps import HOUR, everyone, program, rows

CELLS = "axis cell\ninput amount[cell]: decimal(2) gross 9_000.00\n"
CHANGES = f"""currency USD\n{CELLS}let net = sum(amount, bank)
keep for 1 day
keep total[cell]: decimal(2) = net
kept total[cell]: decimal(2) as before
output out.change[cell]: decimal(2) = net - before
"""
WEIGHTED = f"{CELLS}param weight[bank]: integer\n"
WEIGHTED += "output out.net[cell]: decimal(2) = sum(weight * amount, bank)\n"
QUERY = "axis cell\nkept cell_net[cell]: decimal(2)\noutput out.net[cell]: decimal(2) = cell_net\n"


def add_elm(consortium: Consortium, nodes: Sequence[Node], at: float) -> tuple[Node, object]:
    """All approve a newcomer for that time. Gives it, and the roster's file."""
    elm = consortium.add("elm")
    roster = consortium.propose(nodes[0], "--add", elm.card, "--at", utc("%FT%TZ", at))
    elm.ok("join", *roster)
    elm.start()
    everyone(nodes, "roster", "approve", *roster, "--force", "--forget-kept")
    return elm, roster[0]


def hold_a_night(consortium: Consortium, nodes: Sequence[Node]) -> None:
    """Returns once sessions by hand wait for the change, and leaves none waiting."""
    for _ in range(100):
        consortium.open(name := f"probe-{time.time_ns()}", nodes)
        is_held = nodes[0].run("watch", name, "--until", "open", "--timeout", 2).returncode != 0
        each(lambda node: node.answer("cancel", name), nodes)
        if is_held:
            return
    raise AssertionError("no session waits")


def test_a_query_runs_before_the_change_that_ends_its_night(consortium: Consortium) -> None:
    nodes = consortium.found()
    consortium.night("k", nodes, [*consortium.clearing, "--disclose", "cells", "--keep", "7d"])
    add_elm(consortium, nodes, time.time() + 11 * HOUR)
    hold_a_night(consortium, nodes)
    everyone(nodes, "approve", "q", *program(consortium, QUERY), "--read", "k", "--yes")
    nodes[0].ok("result", "q", "--wait", "--timeout", 90)
    assert rows(nodes[0], "q", "out")[0]["net"] == "1200.00"
    hold_a_night(consortium, nodes)


def test_an_extension_stays_with_a_night_that_chooses_its_kept_nights_again(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    job = [*program(consortium, CHANGES), "--table", consortium.write("c.csv", "cell\nacme/fx\n")]
    job += ["--read-last", 1, "--layout", LAYOUT, "--yes", "--allow-unaggregated"]
    everyone(nodes, "schedule", "set", "n", "--cutoff", "12:00,18:00 UTC", *job)
    first, second = (utc(f"n-%F-{hour}00", noon) for hour in (12, 18))
    everyone(nodes, "watch", first, "--until", "open")
    consortium.file(first, nodes)
    elm, roster = add_elm(consortium, nodes, noon + 2 * HOUR)
    hold_a_night(consortium, nodes)
    clock.set(noon + 1, nodes)
    everyone(nodes, "result", first, "--wait")
    assert soon(lambda: all(node.session(second).get("approved") for node in nodes), PATIENCE)
    before = alder.session(second)
    everyone(nodes, "extend", second, "--to", utc("%FT%TZ", noon + 9 * HOUR))
    each(Node.kill, [*nodes, elm])
    clock.move(noon + 2 * HOUR)
    each(Node.start, [*nodes, elm])
    everyone(nodes, "roster", "wait", roster)
    alder.ok("watch", second, "--until", "open")
    assert (
        before["phase"] == "approving" and alder.session(second)["proposal"] != before["proposal"]
    )
    assert soon(lambda: alder.session(second)["cutoff_unix_s"] == noon + 9 * HOUR, 60)


def test_a_bank_is_told_which_of_its_jobs_a_change_of_banks_stops(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    weights = "bank,weight\n" + "".join(f"{node.folder.name},1\n" for node in nodes)
    tables = [consortium.write("w.csv", weights), consortium.write("c.csv", "cell\nacme/fx\n")]
    job = [*program(consortium, WEIGHTED), *(f"--table={table}" for table in tables)]
    alder.ok("approve", "weighted", *job, "--yes", "--allow-unaggregated")
    consortium.open("plain", [alder])
    roster = consortium.propose(alder, "--add", consortium.add("elm").card)
    (stopped,) = alder.json("roster", "approve", *roster)["stops"]
    assert '"weighted"' in stopped and "other members" in stopped
