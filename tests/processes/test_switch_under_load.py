"""A quorum switches from the last release while all goes against it at once."""

import bisect
import itertools
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from clock import before_noon
from codes import UNSOUND
from consortium import PATIENCE, Consortium, Node, each, order, soon, utc
from releases import LAST_RELEASE, OWN, PACKAGED, Package, follow_to_this_release, switch_to
from steps import DAY, HOUR, await_caught_up, everyone, rows
from test_damage import QUERY
from test_kept import await_kept
from test_small_disks import disk_for
from test_staging_readiness import found_on_the_last_release

STEP = 4 << 20


def leave_the_least_that_stages(node: Node) -> None:
    """Shrinks the node's own disk. It gets one step more, for what the load adds to its archive."""
    data = node.folder / "data"

    def leave(steps: int) -> None:
        size = shutil.disk_usage(data).used + steps * STEP
        subprocess.run(["mount", "-o", f"remount,size={size}", data], check=True)

    def stages(steps: int) -> bool:
        leave(steps)
        done = node.answer("upgrade", "stage", OWN)
        assert done.returncode in (0, UNSOUND), done
        return done.returncode == 0

    least = bisect.bisect_left(range(1024), True, lo=2, key=stages)
    assert 2 < least < 1024
    leave(least + 1)


@pytest.mark.parametrize("build", [LAST_RELEASE, PACKAGED])
@pytest.mark.long
def test_a_series_that_keeps_goes_on_beside_a_dead_bank_and_a_tight_disk(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch, build: str
) -> None:
    """The dead bank lacks its shares of the kept night. The filer stays on the last release."""
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, birch, cedar, dogwood = nodes = found_on_the_last_release(consortium, package, build)
    live, (first, second) = nodes[:3], (utc("night-%F", noon + day * DAY) for day in range(2))
    (fund,), register, file = consortium.admit_filers(1, birch)
    fund.ok("filer", "allow", "--keep", "7d")
    everyone(nodes, *order("night", noon, 120), *consortium.clearing, *register, "--keep", "7d")
    dogwood.kill()
    query = ["--program", consortium.write("query.tw", QUERY), "--read"]

    def run(night: str, cutoff: float, book: str) -> None:
        everyone(live, "watch", night, "--until", "open")
        consortium.file(night, live, consortium.book(book))
        fund.ok(*file, "--session", night)
        clock.set(cutoff + 1, live)
        everyone(live, "result", night, "--wait")

    def totals(name: str, night: str, banks: list[Node]) -> set[str]:
        consortium.open(name, banks, [*query, night])
        return set(each(lambda node: rows(node, name, "total")[0]["total"], banks))

    answered, has_switched = [], threading.Event()

    def load() -> None:
        for name in map("load-{}".format, itertools.count()):
            assert totals(name, first, live) == {"1011.00"}
            assert "counted" in fund.ok(*file, "--session", first)
            answered.append(name)
            if has_switched.is_set():
                return

    with disk_for(500, consortium.clearing, alder), ThreadPoolExecutor() as pool:
        run(first, noon, "300.00")
        await_kept(live, [first])
        clock.set(noon + DAY - HOUR, live)
        everyone(live, "watch", second, "--until", "open")
        leave_the_least_that_stages(alder)
        loading = pool.submit(load)
        try:
            assert soon(lambda: answered or loading.done(), PATIENCE)
            switch_to(OWN, live)
        finally:
            has_switched.set()
        loading.result()
        run(second, noon + DAY, "200.00")

        dogwood.start()
        follow_to_this_release(dogwood)
        assert await_caught_up(dogwood)
        await_kept(nodes, [first, second])
        cedar.kill()
        assert totals("of-first", first, [alder, birch, dogwood]) == {"1011.00"}
        assert totals("of-second", second, [alder, birch, dogwood]) == {"711.00"}
        assert all(rows(dogwood, name, "total") == [{"total": "1011.00"}] for name in answered)
