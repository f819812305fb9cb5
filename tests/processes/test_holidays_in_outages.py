"""Changes of an order's holidays that wait for the members' log."""

import subprocess
import time

from consortium import PATIENCE, Consortium, order, start
from expected import expect

DAY, OTHER = "2099-12-25", "2099-12-26"


def is_holiday_after(consortium: Consortium, first: str, second: str) -> bool:
    """Changes a date without a quorum, and changes it back."""
    alder, _, *away = consortium.found()
    listed = ["--holidays", DAY] if first == "--remove" else []
    alder.ok(*order("nightly", time.time() + 7200), *listed, *consortium.clearing)
    for node in away:
        node.kill()
    assert alder.run("schedule", "holidays", first, DAY, "--timeout", 1).returncode == 5
    with subprocess.Popen(alder.command("schedule", "holidays", second, DAY)) as job:
        start(away)
        assert job.wait(PATIENCE) == 0
    # This is confirmed only once the log has it, and so all that came before.
    return DAY in alder.json("schedule", "holidays", "--add", OTHER)["timetable"]["holidays"]


def test_a_holiday_is_put_back_while_its_removal_waits(consortium: Consortium) -> None:
    expect(is_holiday_after(consortium, "--remove", "--add"), "the date is no holiday")


def test_a_holiday_is_taken_back_while_its_addition_waits(consortium: Consortium) -> None:
    expect(not is_holiday_after(consortium, "--add", "--remove"), "the date is a holiday")


def test_a_holidays_removal_can_be_repeated_after_a_timeout(consortium: Consortium) -> None:
    expect(not is_holiday_after(consortium, "--remove", "--remove"), "the date is a holiday")
