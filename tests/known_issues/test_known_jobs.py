"""Jobs that run again."""

import time

import pytest
from clock import Clock
from consortium import Consortium, order, utc
from expected import expect, known_issue
from steps import DAY, HOUR, everyone


@known_issue("a cleared order's layout is kept only while its night takes books")
def test_a_counted_books_job_runs_again_after_its_order_is_cleared(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, noon = Clock(monkeypatch, consortium.root), (time.time() // DAY + 1.5) * DAY
    clock.move(noon - HOUR)
    alder, *_ = nodes = consortium.found()
    book = consortium.write("desks.csv", "cell,amount,desk\nacme/fx,300.00,paris\n")
    layout = consortium.write("desks.txt", "currency = USD\ngross = 100..999\nignore = desk\n")
    everyone(nodes, *order("night", noon, 120, layout), *consortium.clearing)
    consortium.file(night := utc("night-%F", noon), nodes, book)
    clock.move(noon + 60)
    alder.ok("result", night, "--wait")
    alder.ok("schedule", "clear", "night")
    done = alder.answer("submit", night, book)
    expect(done.returncode == 0, done.stderr)
