"""A bank's records."""

import shutil

import pytest
from consortium import PATIENCE, Consortium, soon
from expected import expect, racy_issue
from steps import await_leaving
from test_recovery import key_of, wipe
from test_restores import public_of


@racy_issue("a draft's figures are gone, and `--key` must open every record")
@pytest.mark.parametrize("case", ["corrected", "repeated"])
def test_a_reseal_succeeds_when_all_is_on_the_disk(consortium: Consortium, case: str) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", [alder])
    shutil.copy(public_of(consortium.add("spare")), public_of(alder))
    reseal = ["recover", "--reseal", "--key", key_of(alder)]
    correct = ["submit", "monday", consortium.book("12.00"), "--revision", 2]
    alder.ok(*(correct if case == "corrected" else reseal))
    done = alder.answer(*(reseal[:2] if case == "corrected" else reseal))
    expect(done.returncode == 0, done.stderr)
