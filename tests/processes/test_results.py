"""Saving a result, and its report."""

import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import pytest
from consortium import CATALOGUE, PATIENCE, Consortium, Node, soon, start
from expected import expect

from tidewater import Client, RefusedError

PRIVATE = """input x: integer in 0 .. 1000
output all.total: integer = sum(x, bank)
private output own.rest[bank]: integer = sum(x, bank) - x
"""


def test_both_clients_save_the_public_tables_without_the_key_of_their_day(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    job = ["--program", consortium.write("job.tw", PRIVATE)]
    consortium.night("monday", nodes, job, consortium.write("book.csv", "x\n5\n"))
    consortium.rotate(alder, nodes)
    assert soon(lambda: len(list((alder.folder / "keys").glob("*.key"))) == 1, 120)
    alder.lose_disk()
    start([alder])
    assert soon(lambda: alder.json("results"), 120)

    with pytest.raises(RefusedError):
        Client.from_folder(alder.folder).save_result("monday", consortium.root / "monday")
    saved = alder.answer("result", "monday", "--out", consortium.root / "again")
    assert saved.returncode == 4, saved
    assert "but the private tables" in saved.stderr
    for folder in ["monday", "again"]:
        files = sorted(path.name for path in (consortium.root / folder).iterdir())
        assert files == ["all.csv", "certificate.json", "contributors.csv", "evidence.json"]


@contextmanager
def proxy(consortium: Consortium, node: Node, passing: Callable[[bytes], None]) -> Iterator[str]:
    """The URL of a proxy that shows each piece of 1 kB to `passing` before it hands it on."""

    def pipe(source: socket.socket, sink: socket.socket) -> None:
        with source, suppress(OSError):
            while piece := source.recv(1024):
                passing(piece)
                sink.sendall(piece)

    def serve(server: socket.socket) -> None:
        with suppress(OSError):
            while True:
                ends = server.accept()[0], socket.create_connection(node.endpoint())
                for way in [ends, ends[::-1]]:
                    threading.Thread(target=pipe, args=way, daemon=True).start()

    with socket.create_server((consortium.host, 0)) as server:
        server.settimeout(PATIENCE)
        threading.Thread(target=serve, args=[server], daemon=True).start()
        yield f"http://{consortium.host}:{server.getsockname()[1]}"


def test_a_timeout_does_not_cut_a_slow_table_short(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    rows = "".join(f"slow-{number:020}/fx,slow,1.00\n" for number in range(400))
    catalogue = consortium.write("long.csv", CATALOGUE + rows)
    consortium.night("monday", nodes, ["--catalogue", catalogue, "--disclose", "cells"])
    with proxy(consortium, alder, lambda piece: time.sleep(b"slow-0" in piece)) as url:
        began = time.monotonic()
        wait = ["--wait", "--timeout", 0]
        table = alder.run("--url", url, "result", "monday", *wait, "--table", "cells")
    assert table.returncode == 0, table.stderr
    assert time.monotonic() - began > 12


def test_a_night_that_ends_during_the_command_is_not_saved_without_tables(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)

    def finish(piece: bytes) -> None:
        if b"/certificate " in piece:
            consortium.finish("monday", nodes)

    out = consortium.root / "monday"
    with proxy(consortium, alder, finish) as url:
        saved = alder.run("--url", url, "result", "monday", "--out", out)
    assert (out / "certificate.json").exists(), saved
    expect((out / "groups.csv").exists(), saved.stderr)


def test_a_trend_and_a_group_are_alike_in_the_command_and_in_python(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    for night, amount in enumerate(["100.00", "300.00", "200.00"]):
        consortium.night(f"night-{night}", nodes, book=consortium.book(amount))
    text = alder.ok("report", "--nights", 3, "--search", "acme/")
    rows = [row.split() for row in text.splitlines() if "acme/fx" in row]
    assert [(row[0], row[-4]) for row in rows] == [
        ("night-0", "100.00"),
        ("night-1", "300.00"),
        ("night-2", "200.00"),
    ]
    node = Client.from_folder(alder.folder)
    trend = node.report(nights=3, search="acme/")
    assert [(row["night"], str(row["own"])) for row in trend.table.rows] == [
        (row[0], row[-4]) for row in reversed(rows)
    ]
    assert [night.tally["cells"] for night in (trend, *trend.earlier)] == [0, 1, 0]

    assert "acme/fx" not in alder.ok("report", "night-0", "--show", "all")
    assert "acme/fx" in alder.ok("report", "night-0", "--group", "acme")
    assert [row["cell"] for row in node.report("night-0", group="acme").table.rows] == [
        None,
        "acme/fx",
    ]
    assert alder.run("report", "--group", "acm").returncode == 2
    assert "no earlier night to compare with" in alder.ok("report", "night-0", "--show", "changes")


def test_a_name_cannot_turn_the_terminals_figures_around(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    catalogue = consortium.write("turned.csv", "cell,group,limit\nacme/fx,a\u202eb,1.00\n")
    consortium.night("night", nodes, ["--catalogue", catalogue])
    assert "a\ufffdb" in alder.ok("report") and "\u202e" not in alder.ok("report")
    assert alder.json("report")["rows"][0]["group"] == "a\u202eb"
