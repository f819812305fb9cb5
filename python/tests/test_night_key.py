"""The key that the daily job keeps in its folder."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Barrier

from tidewater._night import _key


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
