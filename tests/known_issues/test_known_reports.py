"""Reports, and what auditors and reviewers are shown."""

import json

from consortium import (
    PATIENCE,
    Consortium,
    Node,
    soon,
)
from expected import expect, known_issue
from steps import (
    REFUSED,
    everyone,
    open_by_order,
    program,
    warnings,
)

ADAPTED = """axis cell
axis group
map group_of: cell -> group
param limit[cell]: decimal(2)
input amount[cell]: decimal(2) gross 90_000_000_000_000.00
let size = abs(sum(amount, bank))
"""


def changes(node: Node, night: str, level: str) -> list[str]:
    """There are none if the night has no report."""
    done = node.answer("--json", "report", night)
    found = json.loads(done.stdout)["rows"] if done.returncode == 0 else []
    return [row["change"] for row in found if row["level"] == level]


@known_issue("the changes know nothing of rows that were set aside")
def test_a_breach_whose_row_was_set_aside_is_not_cured(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    for night, cell in [("night-1", "acme/fx"), ("night-2", "ACME plc")]:
        consortium.open(night, nodes)
        book = consortium.write("book.csv", f"cell,amount\n{cell},1500.00\nzen/fx,100.00\n")
        alder.ok("submit", night, book, "--unknown", "set-aside")
        consortium.file(night, others, consortium.book("1.00"))
        consortium.finish(night, nodes)
    expect("cured" not in changes(alder, "night-2", "cell"), "it is called cured")


@known_issue("the report takes only an alert of 1 for a breach")
def test_an_alert_of_2_is_not_cured(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    source = f"""{ADAPTED}
output cells.alert[cell]: integer = (size > limit) + (size > 2 * limit)
output groups.alert[group]: integer = abs(sum(amount, group_of, bank)) > sum(limit, group_of)
"""
    job = [*program(consortium, source), "--table", consortium.catalogue]
    consortium.night("night-1", nodes, job)
    consortium.night("night-2", nodes, job, consortium.book("9000.00"))
    expect("cured" not in changes(alder, "night-2", "cell"), "a worse breach is called cured")


@known_issue("the report goes by `limit`, whatever the alerts are compared with")
def test_a_raised_threshold_of_another_name_cures_nothing(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    source = f"""{ADAPTED}
param cap[group]: decimal(2)
output cells.alert[cell]: integer = size > limit
output groups.alert[group]: integer = abs(sum(amount, group_of, bank)) > cap
"""
    job = [*program(consortium, source), "--table", consortium.catalogue, "--table"]
    for night, cap in [("night-1", 100), ("night-2", 5000)]:
        caps = consortium.write("caps.csv", f"group,cap\nacme,{cap}\nzen,{cap}\n")
        consortium.night(night, nodes, [*job, caps], consortium.book("200.00"))
    expect("cured" not in changes(alder, "night-2", "group"), "the same books are called cured")


@known_issue("a late revision is noted without a look at its figures")
def test_the_book_that_counted_is_no_late_correction(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    alder.answer("submit", "monday", consortium.book("300.00"), "--revision", 2)
    expect("late-correction" not in warnings(alder, "monday"), "its figures are called outdated")


@known_issue("the chain keeps only each link's certificate")
def test_a_chain_names_the_files_that_it_did_not_check(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    alder.ok("result", "monday", "--out", consortium.root / "nights" / "monday")
    sound = alder.ok("verify", "--chain", consortium.root / "nights")
    false = alder.json("report", "monday") | {"rows": []}
    consortium.write("nights/monday/report.json", json.dumps(false))
    consortium.write("nights/monday/report.csv", "level,group,cell,breach\ngroup,acme,,0\n")
    done = alder.run("verify", "--chain", consortium.root / "nights")
    expect(done.stdout != sound or "report" in done.stderr, "a false report changes no word")


@known_issue("every folder is taken for a result")
def test_the_folder_of_a_cancelled_night_breaks_no_chain(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    nights, book = consortium.root / "nights", consortium.book("300.00")
    consortium.night("monday", nodes)
    alder.ok("result", "monday", "--out", nights / "monday")
    everyone(nodes, "cancel", night := open_by_order(consortium, nodes))
    job = alder.answer("night", "night", book, "--session", night, "--out", nights / night)
    assert job.returncode == REFUSED, job
    done = alder.run("verify", "--chain", nights)
    expect(done.returncode == 0, done.stderr)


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
