"""The note of a keyed book's first try."""

from pathlib import Path

import pytest

from tidewater import _first_try


def test_a_note_that_another_run_removes_at_once_stops_no_book(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.setattr(_first_try, "save", lambda *_, **__: None)
    with _first_try.first_try("node", "/v1/sessions/night/submissions", "key") as age:
        assert age == 0
