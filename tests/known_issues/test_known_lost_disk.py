"""What a bank lacks after it has lost `data/`."""

from consortium import Consortium, soon, start
from expected import expect, known_issue
from test_lost_disk import has_receipt


@known_issue("only the bank's own disk has its figures, and the salt that hides them")
def test_the_proof_of_a_book_outlasts_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    proof = ["receipt", "monday", "--proof", str(consortium.root / "proof.json")]
    alder.ok(*proof)

    alder.lose_disk()
    start([alder])
    assert soon(lambda: has_receipt(alder, "monday"), 60)
    expect(alder.answer(*proof).returncode == 0, "the proof is lost")


@known_issue("only the bank's own disk has its figures")
def test_own_positions_outlast_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)

    def positions() -> list[object]:
        return [row["own"] for row in alder.json("report", "monday", "--show", "all")["rows"]]

    before = positions()
    assert any(before)
    alder.lose_disk()
    start([alder])
    alder.ok("result", "monday", "--wait")
    expect(positions() == before, "the positions are lost")


@known_issue("a node's first book has nothing to be compared with")
def test_a_slip_of_units_is_refused_on_the_first_night(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    filed = alder.answer("submit", "monday", consortium.book("300000.00"))
    expect(filed.returncode != 0, "a book 1,000 times too large has a receipt")


@known_issue("a result of alerts alone shows no size to compare a book with")
def test_a_slip_of_units_is_refused_after_a_lost_disk_at_any_level(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    job = [*consortium.clearing, "--disclose", "alerts"]
    consortium.night("monday", nodes, job)
    alder.lose_disk()
    start([alder])
    alder.ok("result", "monday", "--wait")
    consortium.open("tuesday", nodes, job)
    filed = alder.answer("submit", "tuesday", consortium.book("300000.00"))
    expect(filed.returncode != 0, "a book 1,000 times too large has a receipt")


@known_issue("a slip in a small cell is the same file as a large new trade")
def test_a_slip_of_units_in_one_cell_is_refused(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    book = "cell,amount\nacme/fx,300.00\nzen/fx,{}\n"
    consortium.night("monday", nodes, book=consortium.write("monday.csv", book.format("2.00")))
    consortium.open("tuesday", nodes)
    filed = alder.answer("submit", "tuesday", consortium.write("slip.csv", book.format("2000.00")))
    expect(filed.returncode != 0, "a cell 1,000 times too large has a receipt")
