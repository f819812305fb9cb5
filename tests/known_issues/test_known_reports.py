"""Reports after a lost disk."""

import time

import pytest
from clock import Clock
from consortium import Consortium, start
from expected import expect, known_issue
from steps import DAY
from test_switched_reports import changes, discard_the_first_night, let_ten_days_pass


@known_issue("no record has a report's changes")
def test_the_oldest_report_keeps_its_changes_after_a_lost_disk(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    clock.move(time.time() - 10 * DAY)
    alder, *_ = nodes = consortium.found()
    consortium.night("night-1", nodes)
    let_ten_days_pass(nodes, clock)
    consortium.night("night-2", nodes, book=consortium.book("1.00"))
    assert changes(alder, "night-2") == {"cured"}
    discard_the_first_night(nodes, clock)
    alder.lose_disk()
    start([alder])
    alder.ok("recover", "--key", alder.folder / "keys/recovery.secret")
    expect(changes(alder, "night-2") == {"cured"}, "the report has lost its changes")
