"""Nodes whose disk is full, or whose memory is too small for what they are given."""

import re
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

import pytest
from codes import INVALID
from consortium import CATALOGUE, PATIENCE, Consortium, Node, each, soon, start
from steps import program
from test_small_disks import catalogue_of
from test_small_nodes import restart

# Its books and its result are short, and its terms as long as its table.
OVER = """axis cell
param limit[cell]: integer
input x: integer in 0 .. 1000
output over: integer = sum(x, bank) > sum(limit)
"""
IS_FULL = "this node's disk is full"


@contextmanager
def own_disk(node: Node) -> Iterator[None]:
    data = node.folder / "data"
    node.kill()
    kept = data.rename(node.folder / "kept")
    data.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "tmpfs", data]).returncode:
        pytest.skip("mounting a small disk needs root")
    try:
        shutil.copytree(kept, data, dirs_exist_ok=True)
        node.start()
        yield
    finally:
        node.kill()
        subprocess.run(["umount", data], check=True)


def leave_free(node: Node, mib: int) -> None:
    data = node.folder / "data"

    def shrink() -> bool:
        # It fails if the node has written more meanwhile.
        size = shutil.disk_usage(data).used + (mib << 20)
        return not subprocess.run(["mount", "-o", f"remount,size={size}", data]).returncode

    assert soon(shrink, PATIENCE, 0.01)


def fill(node: Node) -> None:
    """Takes all the free space, as another program would."""
    leave_free(node, 1)
    with (node.folder / "data/other").open("ab", buffering=0) as other, suppress(OSError):
        while True:
            other.write(bytes(4096))


def is_alive(node: Node) -> bool:
    return node.process is not None and node.process.poll() is None


def long_job(consortium: Consortium) -> list[object]:
    rows = "".join(f"c{cell},1\n" for cell in range(3_500_000))
    return [*program(consortium, OVER), "--table", consortium.write("c.csv", f"cell,limit\n{rows}")]


def test_a_full_disk_stalls_a_node_in_each_phase_until_there_is_space(
    consortium: Consortium,
) -> None:
    alder, *others = consortium.found()
    job = catalogue_of(consortium, 2_000)
    # With one member gone, every step needs the full disk.
    others.pop().kill()
    with own_disk(alder):
        alder.ready()
        alder.ok("approve", "monday", *job, "--yes")
        steps = [
            lambda: consortium.open("monday", others, job),
            lambda: each(lambda node: node.ok("submit", "monday", book, "--no-wait"), others),
            lambda: each(lambda node: node.run("cutoff", "monday", "--timeout", 1), others),
        ]
        book = consortium.book("300.00")
        for nth, step in enumerate(steps):
            if nth == 2:
                consortium.file("monday", [alder, *others])
            fill(alder)
            step()
            assert soon(lambda: not is_alive(alder) or IS_FULL in alder.run("status").stdout, 90)
            assert is_alive(alder), alder.log.read_text()[-300:]
            leave_free(alder, 1024)
            alder.ok("watch", "monday", "--until", "open")
        consortium.finish("monday", [alder, *others])
        assert alder.ok("result", "monday", "--table", "contributors").count("counted") == 3


def test_a_node_that_waits_for_space_stops_when_it_is_told_to(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    with own_disk(alder):
        alder.ready()
        fill(alder)
        consortium.night("monday", others)
        waits = "so this node waits"
        assert soon(lambda: not is_alive(alder) or waits in alder.log.read_text(), PATIENCE)
        assert alder.process and is_alive(alder)
        alder.process.terminate()
        alder.process.wait(PATIENCE)
        alder.start()
        (alder.folder / "data/other").unlink()
        leave_free(alder, 1024)
        alder.ok("result", "monday", "--wait")


def test_a_night_with_a_dead_bank_ends_on_the_disk_that_approval_asks(
    consortium: Consortium,
) -> None:
    *alive, dogwood = nodes = consortium.found()
    rows = "".join(f"c{cell},g{cell % 6000},{1_000_000 + 100 * cell}\n" for cell in range(40_000))
    job: list[object] = ["--catalogue", consortium.write("large.csv", CATALOGUE + rows)]
    job += ["--concentrated-above", 1_000_000]
    with ExitStack() as disks:
        for node in alive:
            disks.enter_context(own_disk(node))
        each(Node.ready, alive)
        each(lambda node: leave_free(node, 8), alive)
        assert soon(lambda: alive[0].json("status")["disk_budget_bytes"] < 16 << 20, PATIENCE)
        refused = alive[0].answer("approve", "monday", *job, "--yes")
        asked = re.search(r"needs about (\d+) MiB", refused.stderr)
        assert asked, refused
        each(lambda node: leave_free(node, int(asked[1]) + 4), alive)
        # The lots are then planned for a quorum, which makes them largest.
        dogwood.kill()
        consortium.night("sunday", alive)
        start([dogwood])
        consortium.open("monday", nodes, job)
        assert soon(lambda: dogwood.session("monday")["lots"], PATIENCE, 0.01)
        dogwood.kill()
        consortium.file("monday", alive)
        each(lambda node: node.run("cutoff", "monday", "--timeout", 1), alive)
        assert soon(
            lambda: not all(map(is_alive, alive)) or "monday" in alive[0].run("results").stdout,
            PATIENCE,
        )
        assert all(map(is_alive, alive))


def test_a_small_node_outlives_long_terms_in_a_preview_a_night_and_a_result(
    consortium: Consortium,
) -> None:
    *others, small = consortium.found()
    small.configure(filers=f'{{listen = "{consortium.free_address()}"}}')
    restart(small, 512)
    small.ready()
    job = long_job(consortium)
    refused = small.run("approve", "monday", "--preview", *job)
    assert refused.returncode == INVALID and "MiB of memory" in refused.stderr, refused

    consortium.open("monday", others, job)
    stands_aside = "cannot afford a session"
    assert soon(lambda: not is_alive(small) or stands_aside in small.log.read_text(), PATIENCE)
    consortium.file("monday", others, consortium.write("x.csv", "x\n5\n"))
    consortium.finish("monday", others)
    for _ in range(2):
        assert soon(
            lambda: not is_alive(small) or "monday" in small.run("results").stdout, PATIENCE
        )
        assert is_alive(small), small.log.read_text()[-300:]
        refused = small.answer("result", "monday")
        assert refused.returncode == INVALID and "MiB of memory" in refused.stderr, refused
        restart(small, 512)
        small.ready()


def test_a_node_that_cannot_afford_a_night_says_so_when_it_is_given_a_book(
    consortium: Consortium,
) -> None:
    *others, small = nodes = consortium.found()
    consortium.open("approved", nodes)
    consortium.open("unapproved", others)
    small.kill()
    small.configure(memory_mib="600")
    start([small])
    assert soon(lambda: small.log.read_text().count("cannot afford a session") >= 2, PATIENCE)
    for night in ["approved", "unapproved"]:

        def says_why(night: str = night) -> bool:
            done = small.answer("submit", night, consortium.book("300.00"), "--timeout", 5)
            return done.returncode == INVALID and "MiB of memory" in done.stderr

        assert soon(says_why, 30)
