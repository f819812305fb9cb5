"""Reports, and what auditors and reviewers are shown."""

from consortium import (
    PATIENCE,
    Consortium,
    soon,
)
from expected import expect, known_issue
from steps import (
    program,
)


@known_issue("the lines of two programs are compared as sets")
def test_the_differences_of_terms_show_a_dropped_condition(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    old = """# The survey of 2029.
input x: integer in 0 .. 1000
let many = sum(x != 0, bank) >= t + 3
output squares: integer = sum(x * x, bank)
    when many
output total: integer = sum(x, bank)
    when many
"""
    new = old.replace("2029", "2030").removesuffix("    when many\n")
    consortium.night(
        "night-1", nodes, program(consortium, old), consortium.write("x.csv", "x\n0\n")
    )
    consortium.open("night-2", [birch], program(consortium, new))
    assert soon(lambda: alder.run("terms", "night-2").returncode == 0, PATIENCE)
    differences = str(alder.json("terms", "night-2")["differences"])
    expect("when many" in differences, differences)
