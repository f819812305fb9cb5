"""A job that submits its book again."""

import os

import pytest
from consortium import UNAVAILABLE, Consortium, start
from expected import known_issue
from test_retries import (
    expect_the_correction_to_count,
    lose_a_draft_that_the_log_lacks,
    snapshot_a_node_that_is_cut_off,
    submit,
)


@known_issue("such a snapshot is the same as the disk of a node that crashed then")
def test_a_snapshot_of_a_node_that_is_cut_off_undoes_no_correction(consortium: Consortium) -> None:
    nodes = snapshot_a_node_that_is_cut_off(consortium)
    lose_a_draft_that_the_log_lacks(consortium, nodes)
    expect_the_correction_to_count(consortium, nodes)


@known_issue("only the first try's own user and host know of it")
def test_a_draft_that_no_node_heard_of_undoes_no_correction_from_elsewhere(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes, [*consortium.clearing, "--disclose", "cells"])
    alder.kill()
    monkeypatch.setenv("XDG_STATE_HOME", os.fspath(consortium.root / "one"))
    assert alder.run(*submit(consortium, "draft"), "--timeout", 1).returncode == UNAVAILABLE
    start([alder])
    monkeypatch.setenv("XDG_STATE_HOME", os.fspath(consortium.root / "another"))
    expect_the_correction_to_count(consortium, nodes)
