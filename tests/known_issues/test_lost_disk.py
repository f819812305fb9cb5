"""What a bank lacks after it has lost `data/`."""

from consortium import Consortium, Node, soon, start
from expected import expect, known_issue


def has_receipt(node: Node, night: str) -> bool:
    return node.answer("receipt", night).returncode == 0


def test_receipts_outlast_lost_disks_in_turn(consortium: Consortium) -> None:
    nodes = consortium.found()
    nights = ["monday", "tuesday"]
    for night in nights:
        consortium.night(night, nodes)

    for node in nodes:
        before = [node.json("receipt", night)["receipt"]["statement"] for night in nights]
        node.lose_disk()
        start([node])
        assert soon(lambda it=node: all(has_receipt(it, night) for night in nights), 60)
        assert [node.json("receipt", night)["receipt"]["statement"] for night in nights] == before
        node.ok("receipt", "monday", "--out", consortium.root / "receipt.json")
        node.ok("verify", consortium.root / "receipt.json")


def test_a_receipt_outlasts_a_change_of_roster_and_a_lost_disk(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.rotate(birch, nodes)
    assert has_receipt(alder, "monday")

    alder.lose_disk()
    start([alder])
    alder.ok("result", "monday", "--wait")
    expect(soon(lambda: has_receipt(alder, "monday"), 10), "the receipt is lost")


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
    expect("as large" in filed.stderr, "a book 1,000 times too large is not refused")
    alder.ok("submit", "tuesday", consortium.book("3000.00"))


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
