"""A filer's job that runs again, or comes late."""

import shutil

from codes import REFUSED
from consortium import Consortium


def test_a_filers_correction_that_runs_again_undoes_no_later_one(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    (fund,), register, (*submit, _, via, url) = consortium.admit_filers(1, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register])

    def file(amount: str, *options: object) -> int:
        book = consortium.book(amount)
        return fund.answer(*submit, book, via, url, "--session", "night-1", *options).returncode

    assert file("111.00") == file("222.00", "--replace") == 0
    assert file("333.00", "--replace") == 0 or file("333.00", "--revision", 3) == 0
    assert file("222.00", "--replace") == REFUSED
    consortium.file("night-1", nodes)
    consortium.finish("night-1", nodes)
    assert file("333.00", "--revision", 3) == 0


def test_a_filer_that_missed_its_first_night_is_not_told_to_try_again(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    consortium.file("night-1", nodes)
    consortium.finish("night-1", nodes)
    consortium.open("night-2", nodes, [*consortium.clearing, *register])
    fund.ok(*file, "--session", "night-2")
    late = fund.run(*file, "--session", "night-1")
    assert late.returncode == REFUSED and "too late" in late.stderr, late


def test_a_filers_key_alone_tests_no_guess_at_its_book(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    (fund,), register, (*submit, book, via, url) = consortium.admit_filers(1, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    to = [via, url, "--session", "night-1"]
    fund.ok(*submit, book, *to)
    shutil.rmtree(fund.folder / "nights")
    thief = consortium.adopt("thief")
    shutil.copytree(fund.folder, thief.folder, ignore=shutil.ignore_patterns("filer.salt"))

    for has_ended in (False, True):
        if has_ended:
            consortium.file("night-1", nodes)
            consortium.finish("night-1", nodes)
        guesses = [book, consortium.book("222.00")]
        right, wrong = (thief.answer(*submit, guess, *to) for guess in guesses)
        assert right.returncode == wrong.returncode == 1 and "filer.salt" in right.stderr, right
        assert [fund.answer(*submit, guess, *to).returncode for guess in guesses] == [0, REFUSED]
