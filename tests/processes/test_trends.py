"""Which nights a report is of."""

from codes import INVALID
from consortium import Consortium
from steps import program

TOTAL = "input amount: integer gross 1000\noutput total: integer = sum(amount, bank)\n"


def test_a_trend_has_a_night_that_finished_late_and_a_rerun_in_its_nights_place(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    quiet, breach = consortium.book("10.00"), consortium.book("300.00")
    for day, book in (
        ("04", quiet),
        ("06", quiet),
        ("05", breach),
        ("04-again", quiet),
        ("07", quiet),
    ):
        consortium.night(f"n-2030-03-{day}", nodes, book=book)
    trend = alder.json("report", "n-2030-03-07", "--nights", 30, "--search", "acme/")
    shown = [(it["summary"]["name"][10:], it["rows"][0]["breach"]) for it in trend["earlier"]]
    assert shown == [("06", False), ("05", True), ("04-again", False)]


def test_the_latest_report_is_not_that_of_another_job(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("night-1", nodes)
    consortium.night(
        "other", nodes, program(consortium, TOTAL), consortium.write("b.csv", "amount\n1\n")
    )
    latest = alder.json("report", "--show", "current")
    assert latest["summary"]["name"] == "night-1" and latest["rows"]
    assert alder.answer("report", "other", "--nights", 30).returncode == INVALID
