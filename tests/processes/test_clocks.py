"""A node whose wall clock is wrong."""

import time

import pytest
from clock import Clock
from consortium import Consortium, Node, each, order, soon, utc
from steps import DAY, HOUR, everyone

PATIENCE = 60
"""Seconds for news to cross the network."""


def restart_shifted(consortium: Consortium, nodes: list[Node], ahead: float = 0) -> Clock:
    """Starts these nodes again, with a clock that neither the others nor the commands have."""
    each(Node.kill, nodes)
    with pytest.MonkeyPatch.context() as own:
        clock = Clock(own, consortium.root)
        clock.move(time.time() + ahead)
        each(Node.start, nodes)
    everyone(consortium.nodes, "status", "--wait", "--timeout", PATIENCE)
    return clock


def succeeds(node: Node, *arguments: object) -> bool:
    """Whether a command does so at its first try."""
    return node.run(*arguments).returncode == 0


def test_a_wrong_clock_neither_discards_a_result_nor_approves_a_later_night(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("night", nodes)
    alder.configure(keep_results='"1d"')
    clock, now = restart_shifted(consortium, [alder]), time.time()
    # Its next night is due in an hour, and any later one within an hour of that time of day.
    assert succeeds(alder, *order("n", now + 3 * HOUR, 120), *consortium.clearing)

    def shown_unharmed() -> float:
        time.sleep(3)
        assert succeeds(alder, "report", "night")
        status = alder.json("status")
        assert status["sessions"] == []
        return float(status["now_unix_ms"] / 1000)

    clock.move(time.time() + (ahead := 2 * DAY + 2 * HOUR))
    assert shown_unharmed() < now + DAY, "a jump is doubted"
    restart_shifted(consortium, [alder], ahead)
    assert shown_unharmed() > now + DAY, "a clock that is wrong from the start cannot be"


def test_an_order_joins_an_open_night_however_long_that_has_waited(consortium: Consortium) -> None:
    alder, *_, dogwood = nodes = consortium.found()
    cutoff = time.time() + HOUR
    command = [*order("n", cutoff, 720), *consortium.clearing]
    submit = ["submit", utc("n-%F", cutoff), consortium.book("300.00"), "--timeout", PATIENCE]
    everyone(nodes[:3], *command)
    assert soon(lambda: succeeds(alder, *submit), PATIENCE)
    restart_shifted(consortium, nodes, 8 * DAY)
    assert dogwood.json("status")["now_unix_ms"] > 1000 * (cutoff + 7 * DAY)
    assert succeeds(dogwood, *command)
    assert soon(lambda: succeeds(dogwood, *submit), PATIENCE)


def test_a_clock_that_drifts_is_noticed_while_the_link_stays_up(consortium: Consortium) -> None:
    alder, birch, *_ = consortium.found()
    clock = restart_shifted(consortium, [alder])
    # Each step is too small to count as a jump.
    for seconds in range(1, 21):
        clock.move(time.time() + seconds + 0.5)
        assert succeeds(alder, "status")
    assert soon(lambda: "differs from most of the others" in alder.run("doctor").stdout, PATIENCE)
    assert soon(lambda: "s ahead of this one" in birch.run("doctor").stdout, PATIENCE)
