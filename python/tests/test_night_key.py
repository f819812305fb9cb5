"""The key that the daily job keeps in its folder."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Barrier

import pytest

from tidewater._night import _key
from tidewater._sending import Sending


def test_first_jobs_that_start_together_get_one_key(tmp_path: Path) -> None:
    start = Barrier(8)

    def job(_: int) -> str:
        start.wait()
        return _key(tmp_path / "out")

    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(job, range(8))) == {_key(tmp_path / "out")}


def test_an_earlier_releases_key_is_kept(tmp_path: Path) -> None:
    (tmp_path / ".key").write_text(key := "c94e0b7a1f6d4238a5b3e8d20f71c649")
    assert _key(tmp_path) == key


def test_a_mark_that_another_run_has_just_removed_is_no_mark(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Whoever looks finds it, and whoever then reads it does not.
    monkeypatch.setattr(Path, "exists", lambda path: path.name == ".filed" or path.is_dir())
    with Sending(None, tmp_path / ".filed").attempt(lambda: 1) as headers:
        assert "Tidewater-Resent" not in headers
