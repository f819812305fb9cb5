"""Books that are read wrongly, or refused for no reason."""

from zipfile import ZipFile

import pytest
from consortium import CATALOGUE, Consortium, Done

import tidewater

SCHEMAS = "http://schemas.openxmlformats.org"
RELATIONS = f"{SCHEMAS}/officeDocument/2006/relationships"


def check(consortium: Consortium, book: str, *job: object) -> Done:
    path = consortium.write("book.csv", book)
    return consortium.adopt("alder").run("--json", "check", path, *(job or consortium.clearing))


def workbook(consortium: Consortium, *sheets: str) -> object:
    """An xlsx file with these CSV texts as its sheets."""

    def cell(text: str) -> str:
        if text.replace(".", "").isdigit():
            return f"<c><v>{text}</v></c>"
        return f'<c t="inlineStr"><is><t>{text}</t></is></c>'

    def relations(kind: str, targets: list[str]) -> str:
        links = "".join(
            f'<Relationship Id="r{at}" Type="{RELATIONS}/{kind}" Target="{target}"/>'
            for at, target in enumerate(targets)
        )
        return f"<Relationships>{links}</Relationships>"

    path, numbers = consortium.root / f"{len(sheets)}-sheets.xlsx", range(len(sheets))
    names = "".join(f'<sheet name="s{at}" sheetId="{at + 1}" r:id="r{at}"/>' for at in numbers)
    parts = [f"worksheets/sheet{at}.xml" for at in numbers]
    with ZipFile(path, "w") as file:
        file.writestr("_rels/.rels", relations("officeDocument", ["xl/workbook.xml"]))
        file.writestr("xl/_rels/workbook.xml.rels", relations("worksheet", parts))
        file.writestr(
            "xl/workbook.xml",
            f'<workbook xmlns:r="{RELATIONS}"><sheets>{names}</sheets></workbook>',
        )
        for part, sheet in zip(parts, sheets, strict=True):
            rows = "".join(
                f"<row>{''.join(map(cell, line.split(',')))}</row>" for line in sheet.splitlines()
            )
            file.writestr(f"xl/{part}", f"<worksheet><sheetData>{rows}</sheetData></worksheet>")
    return path


def test_check_reads_a_catalogue_beside_a_list_of_groups(consortium: Consortium) -> None:
    book = "cell,amount\nacme/fx,1\n"
    job = ["--catalogue", workbook(consortium, CATALOGUE, "group,name,size\nacme,Acme plc,3\n")]
    assert "hide this sheet" in check(consortium, book, *job).stderr
    done = check(consortium, book, *job, "--catalogue-sheet", "s0")
    assert done.returncode == 0, done


def test_a_file_that_cannot_be_looked_at_is_not_taken_for_absent(consortium: Consortium) -> None:
    alder = consortium.adopt("alder")
    alder.folder.mkdir()
    for name in ["roster.json", "evidence.json"]:
        (alder.folder / name).symlink_to(name)
    assert "cannot read" in check(consortium, "cell,amount\n").stderr
    roster = consortium.root / "roster.json"
    cards = [consortium.add(name).card for name in ["birch", "cedar", "dogwood", "elm"]]
    alder.ok("roster", "new", "--name", "test", "--out", roster, *cards)
    chain = alder.run("verify", "--roster", roster, "--chain", alder.folder)
    assert f"cannot read {alder.folder}:" in chain.stderr


def test_a_row_that_may_be_sound_or_split_is_told_by_its_totals(consortium: Consortium) -> None:
    book = "cell,amount,qty,comment\nacme/fx,5,7,\nacme/fx,6,9,\nacme/fx,900,120,late\n"
    split = book.replace("900,120,late", "25,500,ADJ-1")
    job = [*consortium.clearing, "--ignore", "qty", "--ignore", "comment", "--expect-net"]
    assert all("no role" in check(consortium, either).stderr for either in (book, split))
    assert check(consortium, book, *job, 911).returncode == 0
    assert "differ" in check(consortium, split, *job, 25511).stderr, "25,500 is read as 25"


def test_where_drops_no_row_of_the_wanted_moment(consortium: Consortium) -> None:
    wanted, same = "Thu Jan 31 22:00:00 GMT-8 2030", "Fri Feb 1 03:00:00 GMT-3 2030"
    book = f"cell,amount,as_of\nacme/fx,900,{wanted}\nacme/fx,40,{same}\n"
    done = check(consortium, book, *consortium.clearing, "--where", f"as_of={wanted}")
    assert done.returncode != 0 or "940.00" in done.stdout, "the row is left out"


def test_a_proof_from_before_the_result_shows_no_book_to_have_counted(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes, draft := consortium.book("100.00"))
    alder.ok("receipt", "monday", "--proof", proof := consortium.root / "proof.json")
    early = alder.run("verify", proof, "--book", draft)
    assert (early.returncode, "--accepted-only" in early.stderr) == (6, True), early
    assert not alder.json("verify", proof, "--book", draft, "--accepted-only")["counted"]


def test_no_table_takes_the_place_of_the_book(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.night("tuesday", nodes)
    text, out = consortium.book("300.00").read_text(), consortium.root / "out"
    alder.ok("result", "monday", "--out", out)
    # It has the name of a table, both of the last night's and of its own.
    (book := out / "cells.csv").write_text(text)
    done = alder.run("night", "any", book, "--session", "tuesday", "--out", out)
    assert (done.returncode, "would be overwritten" in done.stderr) == (1, True), done
    with pytest.raises(tidewater.TidewaterError, match="would be overwritten"):
        tidewater.Client.from_folder(alder.folder).night("any", book, session="tuesday", out=out)
    assert book.read_text() == text
