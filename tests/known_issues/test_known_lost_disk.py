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
