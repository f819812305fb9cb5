"""A result's folder holds one night's files, through Python and through the command."""

import http.client
import http.server
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pandas
import pytest
from conftest import tidewater

from tidewater import Client, RefusedError

CATALOGUE = pandas.DataFrame({"cell": ["saved"], "group": ["g"], "limit": ["1"]})
PROGRAM = """
input x: integer in 0 .. 9
output total.all: integer = sum(x, bank)
private output total.own[bank]: integer = x
"""


@pytest.fixture(scope="module")
def bank(folders: list[Path], tmp_path_factory: pytest.TempPathFactory) -> Client:
    """A bank with the results `sums` and `nets`, and the cancelled night `dropped`."""
    banks = [Client.from_folder(folder) for folder in folders]
    program = tmp_path_factory.mktemp("program") / "sums.tw"
    program.write_text(PROGRAM)
    for own in banks:
        own.approve("sums", program=program)
        own.approve("nets", CATALOGUE)
        own.approve("dropped", CATALOGUE)
    for own in banks:
        own.submit("sums", pandas.DataFrame({"x": [1]}), timeout=60)
        own.submit("nets", pandas.DataFrame({"cell": ["saved"], "amount": [1]}), timeout=60)
    banks[0].wait("dropped", "open", timeout=60)
    for own in banks[:3]:
        own.wait("dropped", "open", timeout=60)
        own.cut_off("sums")
        own.cut_off("nets")
        own.cancel("dropped")
    for night in ("sums", "nets"):
        banks[0].wait(night, timeout=120)
    with pytest.raises(RefusedError):
        banks[0].wait("dropped", timeout=60)
    return banks[0]


@pytest.mark.parametrize("by", ["python", "command"])
def test_a_folder_keeps_no_file_of_another_night(
    bank: Client, folders: list[Path], tmp_path: Path, by: str
) -> None:
    savers: dict[str, Callable[[str], object]] = {
        "python": lambda night: bank.save_result(night, tmp_path),
        "command": lambda night: tidewater(folders[0], "result", night, "--out", tmp_path),
    }

    def saved() -> set[str]:
        return {file.stem for file in tmp_path.iterdir()}

    (tmp_path / "mine.csv").write_text("the user's own\n")
    always = {"mine", "certificate", "evidence", "contributors"}
    savers[by]("sums")
    assert saved() == always | {"total", "total_", "private"}
    savers[by]("nets")
    assert saved() == always | {"cells", "groups"}
    with pytest.raises((RefusedError, subprocess.CalledProcessError)):
        savers[by]("dropped")
    assert saved() == {"mine"}


def test_a_waiting_command_outlasts_a_node_that_goes_away_between_two_files(
    bank: Client, folders: list[Path], tmp_path: Path
) -> None:
    node = (folders[0] / "endpoint").read_text().strip()
    seen: list[list[Path]] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if self.path.endswith("/tables/groups") and not seen:
                seen.append(list(tmp_path.iterdir()))
                return
            link = http.client.HTTPConnection(node, timeout=60)
            link.request("GET", self.path, None, dict(self.headers.items()))
            reply = link.getresponse()
            answer = reply.read()
            link.close()
            self.send_response(reply.status)
            self.send_header("Content-Type", reply.headers["Content-Type"])
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{proxy.server_port}"
        try:
            tidewater(folders[0], "--url", url, "result", "nets", "--wait", "--out", tmp_path)
        finally:
            proxy.shutdown()
    assert seen == [[]]
    assert (tmp_path / "groups.csv").exists()


def test_a_timeout_is_kept_when_the_node_hangs(folders: list[Path]) -> None:
    # It listens, and never accepts.
    with http.server.HTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler) as hung:
        url = f"http://127.0.0.1:{hung.server_port}"
        began = time.monotonic()
        wait = ["result", "night", "--wait", "--timeout", "1"]
        with subprocess.Popen(
            ["tidewater", "--folder", str(folders[0]), "--url", url, *wait]
        ) as job:
            with pytest.raises(TimeoutError):
                Client(url, "token").result("night", timeout=1)
            assert job.wait() == 5
        assert time.monotonic() - began < 60


def test_a_timeout_is_kept_when_a_hung_nodes_backlog_is_full(
    folders: list[Path], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name in ["node.toml", "token", "endpoint"]:
        shutil.copy(folders[0] / name, tmp_path)
    monkeypatch.chdir(tmp_path)
    with socket.socket(socket.AF_UNIX) as hung, socket.socket(socket.AF_UNIX) as earlier:
        hung.bind("admin.sock")
        hung.listen(0)
        earlier.connect("admin.sock")
        wait = "import tidewater; tidewater.Client.from_folder('.').result('night', timeout=1)"
        commands = [
            ["tidewater", "result", "night", "--wait", "--timeout", "1"],
            [sys.executable, "-c", wait],
        ]
        with ThreadPoolExecutor() as pool:
            run = partial(subprocess.run, capture_output=True, text=True, timeout=60)
            command, client = pool.map(run, commands)
    assert command.returncode == 5
    assert "TimeoutError" in client.stderr
