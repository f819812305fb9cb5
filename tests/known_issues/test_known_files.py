"""How books are read."""

from consortium import (
    Consortium,
)
from expected import expect, known_issue
from steps import (
    INVALID,
    everyone,
    program,
    rows,
)


@known_issue("the language tells names apart by case, and a file's columns do not")
def test_inputs_whose_names_differ_only_in_case_are_not_added_up(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    source = """axis i = 1
input d[i]: integer in 0 .. 1000
input D[i]: integer in 0 .. 1000
output total[i]: integer = sum(d, bank)
output other[i]: integer = sum(D, bank)
"""
    job = ["approve", "monday", *program(consortium, source), "--yes"]
    if alder.answer(*job).returncode != INVALID:
        everyone(nodes, *job)
        books = consortium.write("1.csv", "i,d\n0,1\n"), consortium.write("2.csv", "i,D\n0,100\n")
        everyone(nodes, "submit", "monday", *books)
        consortium.finish("monday", nodes)
        total = rows(alder, "monday", "total")[0]["total"]
        expect(total == "4", f"{total} is certified for 4")
