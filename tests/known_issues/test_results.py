"""Saving a result, and its report."""

import socket
import threading
from contextlib import suppress

import pytest
from consortium import PATIENCE, Consortium, soon, start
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
    assert soon(lambda: len(list((alder.folder / "keys").iterdir())) == 1, 120)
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


def test_a_night_that_ends_during_the_command_is_not_saved_without_tables(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes)

    def pipe(source: socket.socket, sink: socket.socket) -> None:
        with source, suppress(OSError):
            while piece := source.recv(65536):
                if b"/certificate " in piece:
                    consortium.finish("monday", nodes)
                sink.sendall(piece)

    def serve(proxy: socket.socket) -> None:
        with suppress(OSError):
            while True:
                ends = proxy.accept()[0], socket.create_connection(alder.endpoint())
                for way in [ends, ends[::-1]]:
                    threading.Thread(target=pipe, args=way, daemon=True).start()

    out = consortium.root / "monday"
    with socket.create_server((consortium.host, 0)) as proxy:
        proxy.settimeout(PATIENCE)
        threading.Thread(target=serve, args=[proxy], daemon=True).start()
        url = f"http://{consortium.host}:{proxy.getsockname()[1]}"
        saved = alder.run("--url", url, "result", "monday", "--out", out)
    assert (out / "certificate.json").exists(), saved
    expect((out / "groups.csv").exists(), saved.stderr)


@pytest.mark.usefixtures("old_release")
def test_an_old_report_no_longer_compares_two_series(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("tier1-1", nodes, book=consortium.book("300.00"))
    consortium.night("tier2-1", nodes, book=consortium.book("100.00"))
    alder.ok("report", "tier2-1")

    consortium.upgrade()
    changes = [row["change"] for row in alder.json("report", "tier2-1", "--show", "all")["rows"]]
    expect("cured" not in changes, "it calls the other series' breach cured")
