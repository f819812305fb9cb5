"""How books are read."""

from consortium import (
    Consortium,
)
from expected import expect, known_issue
from steps import (
    INVALID,
)


@known_issue("such a line is passed over as a title")
def test_a_row_above_the_header_is_not_taken_for_a_title(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    book = consortium.write("book.csv", "new/fx,900\ncell,amount\nacme/fx,100.00\n")
    done = alder.answer("submit", "monday", book)
    expect(done.returncode == INVALID, f"the row is dropped: {done.stdout}")
