"""One node's own troubles."""

import time

from consortium import Consortium, soon, utc
from expected import expect, known_issue


@known_issue("nothing limits the nights that one bank's books keep open")
def test_one_bank_cannot_keep_any_number_of_nights_open(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    nights = [f"holiday-{number}" for number in range(200)]
    for night in nights:
        cutoff = utc("%FT%TZ", time.time() + 30)
        consortium.open(night, nodes, [*consortium.clearing, "--cutoff", cutoff])
        alder.answer("submit", night, consortium.book("1.00"))
    capped = soon(lambda: len(birch.json("status")["sessions"]) < len(nights), 45)
    expect(capped, "200 nights with one book each are past their cut-offs, and all are open")
