"""What a bank lacks after it has lost `data/`."""

from consortium import Consortium, start
from expected import expect, known_issue


@known_issue("only the bank's own node keeps its receipts")
def test_a_receipt_outlasts_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    alder.ok("receipt", "monday")

    alder.lose_disk()
    start([alder])
    alder.ok("result", "monday", "--wait")
    receipt = alder.answer("receipt", "monday")
    expect(receipt.returncode == 0, receipt.stderr)


@known_issue("only the bank's own node knows the size of its last book")
def test_a_slip_of_units_is_refused_after_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.open("tuesday", nodes)
    slip = consortium.book("300000.00")
    assert "as large" in alder.answer("submit", "tuesday", slip).stderr

    alder.lose_disk()
    start([alder])
    alder.ok("result", "monday", "--wait")
    consortium.open("tuesday", [alder])
    filed = alder.answer("submit", "tuesday", slip)
    expect(filed.returncode != 0, "a book 1,000 times too large has a receipt")
