"""Books that are read wrongly, or refused for no reason."""

import json
from zipfile import ZipFile

from consortium import CATALOGUE, Consortium, Done
from expected import expect, known_issue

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


@known_issue("a name with a number passes for a row that has lost its line end")
def test_a_nil_return_may_have_a_number_in_a_columns_name(consortium: Consortium) -> None:
    assert check(consortium, "cell,amount,delta_usd\n").returncode == 0
    done = check(consortium, "cell,amount,dv01_usd\n")
    expect(done.returncode == 0, done.stderr)


@known_issue("`check` has no option that names the catalogue's sheet")
def test_check_reads_a_catalogue_beside_a_list_of_groups(consortium: Consortium) -> None:
    book = "cell,amount\nacme/fx,1\n"
    alone = check(consortium, book, "--catalogue", workbook(consortium, CATALOGUE))
    assert alone.returncode == 0, alone
    job = ["--catalogue", workbook(consortium, CATALOGUE, "group,name,size\nacme,Acme plc,3\n")]
    runs = [check(consortium, book, *job, *more) for more in [[], ["--sheet", "s0"]]]
    expect(any(done.returncode == 0 for done in runs), runs[1].stderr)


@known_issue("a flag that is false in every row is not taken for a side")
def test_a_book_with_no_row_flagged_long_is_not_long(consortium: Consortium) -> None:
    done = check(consortium, "cell,is_long,amount\nacme/fx,False,900\nzen/fx,False,50\n")
    assert done.returncode == 0 or "is_long" in done.stderr, done
    net = done.returncode == 0 and json.loads(done.stdout)["totals"][0]["net"]
    expect(net != "950.00", "the shorts count as longs")
