"""Outputs that are not aggregated, which a bank approves only if it says that it means to."""

import time

import pytest
from codes import INVALID
from consortium import Consortium, order
from steps import HOUR, call, secret_of

from tidewater import CatalogueWarning, Client, InvalidError

ROWS = "input x: integer in 0 .. 9\noutput rows[bank]: integer = x\n"
BY_CELL = "axis cell\nparam weight[cell]: integer\ninput x[cell]: integer in 0 .. 9\n"


def test_a_session_needs_the_approvers_consent(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = consortium.found()
    program = consortium.write("rows.tw", ROWS)
    assert alder.json("approve", "a", "--program", program, "--preview")["unaggregated"] == ["rows"]
    refused = alder.answer("approve", "a", "--program", program, "--yes")
    assert refused.returncode == INVALID and "--allow-unaggregated" in refused.stderr, refused
    assert alder.json("status")["sessions"] == []
    digest = alder.json("approve", "a", "--program", program, "--yes", "--allow-unaggregated")

    assert birch.answer("approve", "a", "--proposed-by", "alder", "--yes").returncode == INVALID
    request = {"name": "a", "program": {"proposed": digest["proposal"]}}
    assert call(cedar, secret_of(cedar), "POST", "/v1/sessions", request)[0] == 400
    path = "/v1/sessions?allow_unaggregated=true"
    assert call(cedar, secret_of(cedar), "POST", path, request)[0] == 200

    client = Client.from_folder(dogwood.folder)
    with pytest.raises(InvalidError, match="allow_unaggregated"):
        client.approve("a", program=program)
    with pytest.warns(CatalogueWarning, match="not aggregated"):
        client.approve("a", program=program, allow_unaggregated=True)
    alder.ok("watch", "a", "--until", "open")


def test_an_order_needs_it_for_new_terms_also_before_it_has_tables(consortium: Consortium) -> None:
    alder, birch, *_ = consortium.found()
    cutoff, layout = time.time() + 5 * HOUR, consortium.write("own.txt", "gross = 1..99\n")
    fixed = [*order("fixed", cutoff, layout=layout), "--program", consortium.write("r.tw", ROWS)]
    assert alder.answer(*fixed).returncode == INVALID and alder.json("schedule", "list") == []
    alder.ok(*fixed, "--allow-unaggregated")
    alder.ok("schedule", "holidays", "--add", "2099-01-01")
    alder.ok(*fixed, "--revision", 2)

    for prefix, output, code in [
        ("rows", "rows[bank]: integer = dot(weight, x, cell)", INVALID),
        ("total", "total: integer = sum(weight * x)", 0),
    ]:
        program = consortium.write(f"{prefix}.tw", f"{BY_CELL}output {output}\n")
        job = ["--program", program, "--follow", "birch"]
        done = alder.answer(*order(prefix, cutoff, layout=layout), *job)
        assert done.returncode == code and ("--allow-unaggregated" in done.stderr) == bool(code)

    client = Client.from_folder(birch.folder)
    with pytest.warns(CatalogueWarning), pytest.raises(InvalidError, match="allow_unaggregated"):
        client.set_schedule("fixed", cutoff="17:00 UTC", program=consortium.root / "r.tw")
    assert client.schedules() == []
    with pytest.warns(CatalogueWarning):
        program = consortium.root / "r.tw"
        client.set_schedule("fixed", cutoff="17:00 UTC", program=program, allow_unaggregated=True)
