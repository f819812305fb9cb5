"""Every recorded export gives the same figures or refusal through the command, the API and Python.

`crates/tables/tests/exports` says why each of its cases has its outcome. `outside` has files in the
shapes of public ones that were once misread or refused.
"""

import base64
import json
import lzma
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import pytest

from tidewater import Client, InvalidError

TESTS = Path(__file__).parents[2] / "crates/tables/tests"
RECORDED = lzma.decompress((TESTS / "exports/cases.jsonl.xz").read_bytes())
CASES = [json.loads(line) for line in RECORDED.splitlines()]
CATALOGUE = (
    "cell,group,limit\nacme/fx,acme,5\nacme/rates,acme,5\nzenith/fx,zenith,5\n"
    "Société/fx,sg,1\nfx//,none,1\n"
)
Options = Sequence[Sequence[str]]


class Ways:
    """The three ways in, for one catalogue. Each gives `net X` or the refusal."""

    def __init__(self, folder: Path, session: str, catalogue: Path) -> None:
        self.node, self.session, self.catalogue = Client.from_folder(folder), session, catalogue
        self.node.approve(session, catalogue)

    def read(self, book: Path, options: Options) -> str:
        """What all three say. The command and Python take a layout from a file."""
        layout = book.with_name("layout.txt")
        layout.write_text("".join(value for name, value in options if name == "layout"))
        filed = [(name, str(layout) if name == "layout" else value) for name, value in options]
        said = [self.command(book, filed), self.api(book, options), self.python(book, filed)]
        names = {name for name, _ in options}
        if "date" in names and "expect_date" not in names:
            # The command has no session here. In one whose name has no date, the book must give it.
            assert all("give --expect-date" in said.pop() for _ in range(2))
        assert len({text.replace(str(book), "book") for text in said}) == 1, said
        return said[0].replace(str(book), "book")

    def command(self, book: Path, options: Options) -> str:
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options]
        flags = [flag.replace("--unusual=true", "--unusual") for flag in flags]
        check = ["tidewater", "--json", "check", str(book), f"--catalogue={self.catalogue}"]
        done = subprocess.run([*check, *flags], capture_output=True, text=True, check=False)
        answer = json.loads(done.stdout or done.stderr)
        assert done.returncode == (0 if "totals" in answer else 2)
        return f"net {answer['totals'][0]['net']}" if "totals" in answer else answer["message"]

    def api(self, book: Path, options: Options) -> str:
        query = urlencode([("file", str(book)), *((name, value) for name, value in options)])
        path = f"/v1/sessions/{self.session}/check?{query}"
        try:
            return f"net {self.node._line.ask('POST', path, book.read_bytes())['totals'][0]['net']}"
        except InvalidError as refusal:
            return str(refusal)

    def python(self, book: Path, options: Options) -> str:
        given: dict[str, Any] = {}
        for option, value in options:
            name = option.replace("-", "_").replace("column", "columns")
            column, _, wanted = value.partition("=")
            if name in ("columns", "where", "constant"):
                given.setdefault(name, {})[column] = wanted
            elif name in ("negate", "keep_sign"):
                given.setdefault(name, {}).setdefault(column, []).append(wanted)
            elif name == "ignore":
                given.setdefault(name, []).append(value)
            else:
                given[name] = int(value) if name == "expect_rows" else value
        try:
            return f"net {self.node.check(self.session, book, **given)[0].net:.2f}"
        except InvalidError as refusal:
            return str(refusal)


@pytest.fixture(scope="module")
def exports(folders: list[Path], tmp_path_factory: pytest.TempPathFactory) -> Ways:
    catalogue = tmp_path_factory.mktemp("exports") / "catalogue.csv"
    catalogue.write_text(CATALOGUE, "utf-8")
    return Ways(folders[1], "exports", catalogue)


@pytest.fixture(scope="module")
def outside(folders: list[Path]) -> Ways:
    return Ways(folders[1], "outside", TESTS / "outside/catalogue.csv")


@pytest.mark.parametrize("part", range(8))
def test_each_export_is_read_alike(exports: Ways, tmp_path: Path, part: int) -> None:
    assert len(CASES) > 800
    for case in CASES[part::8]:
        book = tmp_path / "book"
        text = case.get("text")
        book.write_bytes(base64.b64decode(case["base64"]) if text is None else text.encode())
        outcome = case["outcome"]
        expected = f"net {outcome['Ok']}" if "Ok" in outcome else outcome["Err"]
        assert exports.read(book, case["options"]) == expected, case


def sides(column: str, *negated: str) -> list[str]:
    return [f"--negate={column}={side}" for side in negated]


def ignoring(*columns: str) -> list[str]:
    return [f"--ignore={column}" for column in columns]


# Each file, its columns beside the program's, its options, and its true net or its fault.
OUTSIDE: list[tuple[str, list[str], list[str], str]] = [
    ("1-market-sell.csv", ["Action"], sides("Action", "Market sell"), "424.21"),
    ("1-short-position.csv", ["holding"], sides("holding", "Short Position"), "424.21"),
    ("1-received-paid.csv", ["type"], sides("type", "Paid"), "424.21"),
    ("1-af-bij.csv", ["Af Bij"], sides("Af Bij", "Af"), "424.21"),
    ("1-dare-avere.csv", ["segno"], sides("segno", "Avere"), "424.21"),
    ("1-aktiva-passiva.csv", ["Bilanzseite"], sides("Bilanzseite", "Passiva"), "424.21"),
    ("1-lend-borrow.csv", ["type"], sides("type", "Borrow"), "424.21"),
    ("1-inflow-outflow.csv", ["flow"], sides("flow", "Outflow"), "424.21"),
    ("2-euro-dollar.xlsx", [], [], "another currency"),
    ("2-dr-cr.xlsx", [], [], "another sign"),
    ("2-brackets.xlsx", [], [], "another sign"),
    ("3-all-one-differs.csv", ["bucket"], ignoring("bucket"), "row of totals"),
    ("3-all-one-differs.csv", ["bucket"], ["--where=bucket=All"], "1376.29"),
    ("3-all-diversified.csv", ["desk"], ignoring("desk"), "row of totals"),
    ("3-all-diversified.csv", ["desk"], ["--where=desk=All"], "1490.45"),
    ("3-netting-set.csv", ["trade"], [*ignoring("trade"), "--expect-net=438.86"], "differ"),
    ("3-netting-set.csv", ["trade"], ["--where=trade="], "438.86"),
    ("4-quarter.csv", ["Quarter"], ["--where=Quarter=2030Q1"], "1315.55"),
    ("4-posting-period.csv", ["Posting Period"], ["--where=Posting Period=203001"], "1315.55"),
    ("4-currency-signs.csv", ["Devise"], ["--constant=Devise=$"], "another value"),
    ("4-units.csv", ["unit"], ["--constant=unit=thousands"], "another value"),
    ("5-curly-quote.csv", [], [], "1376.29"),
    ("5-names-a-cell.csv", [], [], "1376.29"),
    ("5-entity.csv", [], [], "1376.29"),
    ("5-old-year.csv", [], [], "1376.29"),
    ("6-dollar-sign.csv", [], ["--symbol=$"], "1376.29"),
    ("6-debit-credit.csv", [], ["--column=amount=Debit-Credit"], "500.15"),
    ("6-two-short-words.csv", ["side"], sides("side", "Sell", "Sell Short"), "424.21"),
    ("6-notice-without-gap.csv", [], ["--footer=skip"], "1376.29"),
    ("6-dust.csv", [], ["--round=half_even"], "1376.29"),
    ("6-last-column-unnamed.csv", [""], ignoring(""), "1376.29"),
    *(
        (f"7-{name}.csv", columns, ignoring(*columns), "1376.29")
        for name, columns in [
            ("underlying", ["underlying", "strike"]),
            ("parent", ["parent", "score"]),
            ("dash", ["price", "accrual_date"]),
            ("repayment-date", ["Repayment Date"]),
            ("record-date", ["Record Date"]),
            ("account-number", ["GL Account"]),
            ("curr-face", ["Curr Face"]),
            ("currency-rate", ["Currency Rate"]),
            ("market-currency", ["Currency", "Market Currency"]),
        ]
    ),
    ("8-fix-sides.csv", ["Side"], sides("Side", "2"), "424.21"),
]


def test_every_outside_file_has_a_case() -> None:
    assert {it.name for it in (TESTS / "outside").glob("[0-9]*")} == {it[0] for it in OUTSIDE}


@pytest.mark.parametrize(("name", "others", "options", "outcome"), OUTSIDE)
def test_an_outside_file_means_what_its_layout_says(
    outside: Ways, tmp_path: Path, name: str, others: list[str], options: list[str], outcome: str
) -> None:
    book, layout = tmp_path / name, tmp_path / "made.txt"
    book.write_bytes((TESTS / "outside" / name).read_bytes())
    is_sound = outcome[0].isdigit()
    bare = outside.read(book, [])
    assert bare.startswith("net") == (is_sound and not options)
    assert all(f"--ignore '{column}'" in bare for column in others) and "Side=1" not in bare

    new = ["tidewater", "layout", "new", str(book), f"--catalogue={outside.catalogue}", *options]
    new += ["--currency=USD", "--gross=100..9999", f"--out={layout}"]
    made = subprocess.run(new, capture_output=True, text=True, check=False)
    assert made.returncode == (0 if is_sound else 2), made.stderr
    given = [("layout", layout.read_text()), ("expect_net", outcome if is_sound else "438.86")]
    read = outside.read(book, given)
    assert read == f"net {outcome}" if is_sound else outcome in read
