"""A bank's policy holds back its own books, says so, and holds up no other bank."""

from codes import REFUSED
from consortium import PATIENCE, Consortium, soon
from steps import everyone, program, rows, running
from test_control import impose

QUERY = """axis cell
axis group
map group_of: cell -> group
param limit[cell]: decimal(2)
kept position[bank, group]: decimal(2)
private output mine[bank, group]: decimal(2) = 2 * position
"""


def test_a_bank_that_allows_no_programs_still_helps_with_a_query(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    impose(alder, 'disclose = ["cells"], keep = "7d"')
    consortium.night("monday", nodes, [*consortium.clearing, "--disclose", "cells", "--keep", "7d"])
    query = [*program(consortium, QUERY), "--table", consortium.catalogue, "--read", "monday"]
    others[0].ok("approve", "q", *query, "--yes")
    others[0].kill()
    everyone(others[1:], "approve", "q", *query, "--yes")
    # The three that run are a quorum only with the masks of this bank.
    alder.ok("result", "q", "--wait", "--timeout", 90)
    assert rows(alder, "q", "mine")[0]["mine"] == "600.00"


def test_a_waiting_job_is_told_of_a_new_policy(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    consortium.open("night-1", [alder], [*consortium.clearing, "--disclose", "cells"])
    out = consortium.root / "out"
    job = ["night", "night", consortium.book("300.00"), "--out", out, "--session", "night-1"]
    with running(alder, *job) as waiting:
        assert soon(
            lambda: (
                "dealing" in alder.run("--json", "receipt", "night-1").stdout
                or "no receipt" in alder.run("receipt", "night-1").stderr
            ),
            PATIENCE,
        )
        impose(alder, 'disclose = ["groups"]')
        assert waiting.wait(60) == REFUSED
    assert "[policy]" in alder.ok("status")
