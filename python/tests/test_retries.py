"""A client's own retries behind a proxy, through Python and through the command."""

import http.client
import http.server
import json
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pandas
import pytest
from conftest import tidewater

from tidewater import Client, NotYetError, RefusedError, TakenError, UnavailableError

CATALOGUE = pandas.DataFrame({"cell": ["retried"], "group": ["g"], "limit": ["1"]})


def book(folder: Path, amount: int) -> Path:
    path = folder / f"{amount}.csv"
    path.write_text(f"cell,amount\nretried,{amount}\n")
    return path


@contextmanager
def faulty_proxy(
    node: str, request: str, *, passes_on: bool, meanwhile: Callable[[], object]
) -> Iterator[str]:
    """It answers the first request that has this text with 502, once `meanwhile` has run."""
    has_failed = threading.Event()

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            fails = request in self.requestline and not has_failed.is_set()
            if passes_on or not fails:
                link = http.client.HTTPConnection(node, timeout=60)
                headers = {k: v for k, v in self.headers.items() if k.lower() != "expect"}
                link.request(self.command, self.path, body or None, headers)
                reply = link.getresponse()
                status, answer = reply.status, reply.read()
                link.close()
            if fails:
                has_failed.set()
                meanwhile()
                status, answer = 502, b"Bad Gateway"
            self.send_response(status)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

        def do_GET(self) -> None:
            self.do_POST()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
    assert has_failed.is_set()


@pytest.mark.parametrize("passes_on", [True, False])
@pytest.mark.parametrize("by", ["python", "command"])
def test_a_clients_own_retry_undoes_no_correction(
    folders: list[Path], tmp_path: Path, by: str, passes_on: bool
) -> None:
    banks = [Client.from_folder(folder) for folder in folders]
    night = f"retried-{by}-{passes_on}"
    for bank in banks:
        bank.approve(night, CATALOGUE)
    receipts = []

    def correct() -> None:
        receipts.append(banks[0].submit(night, book(tmp_path, 200), revision=2, timeout=60).receipt)

    node = (folders[0] / "endpoint").read_text().strip()
    draft = book(tmp_path, 100)
    with (
        faulty_proxy(node, "POST", passes_on=passes_on, meanwhile=correct) as url,
        suppress(RefusedError, subprocess.CalledProcessError),
    ):
        if by == "python":
            Client(url, (folders[0] / "token").read_text()).submit(night, draft, timeout=60)
        else:
            tidewater(folders[0], "--url", url, "submit", night, draft, "--timeout", "60")
    own = banks[0].own_book(night)
    assert ([own["counted"]["receipt"]], own["later"]) == (receipts, None)
    for bank in banks[:3]:
        bank.cancel(night)


def test_the_repeat_of_a_corrected_book_is_taken_and_leaves_the_later_receipt(
    folders: list[Path], tmp_path: Path
) -> None:
    banks = [Client.from_folder(folder) for folder in folders]
    for bank in banks:
        bank.approve("corrected", CATALOGUE)
    saved = tmp_path / "receipt.json"
    options = ("--receipt", saved, "--timeout", "60")
    draft, final = book(tmp_path, 100), book(tmp_path, 200)
    tidewater(folders[0], "submit", "corrected", draft, *options)
    tidewater(folders[0], "correct", "corrected", final, *options)
    with pytest.raises(subprocess.CalledProcessError, match="exit status 4"):
        tidewater(folders[0], "submit", "corrected", draft, *options)
    for revision in (1, 2):
        with pytest.raises(TakenError, match="revision=3") as refusal:
            banks[0].submit("corrected", draft, revision=revision, timeout=60)
        assert (refusal.value.code, refusal.value.revision) == ("taken", 2)
    repeat = banks[0].submit("corrected", final, revision=2, timeout=60)
    assert (repeat.revision, repeat.receipt) == (2, json.loads(saved.read_text()))
    for bank in banks[:3]:
        bank.cancel("corrected")


@pytest.mark.parametrize("by", ["python", "command"])
def test_a_token_that_may_only_file_knows_its_own_retry_whatever_its_key(
    folders: list[Path], tmp_path: Path, by: str
) -> None:
    banks = [Client.from_folder(folder) for folder in folders]
    night = f"blind-{by}"
    for bank in banks:
        bank.approve(night, CATALOGUE)
    token = tmp_path / "token"
    token.touch(0o600)
    token.write_text(banks[0].new_token(night, "file"))
    node, path = (folders[0] / "endpoint").read_text().strip(), book(tmp_path, 100)
    with faulty_proxy(node, "POST", passes_on=True, meanwhile=lambda: None) as url:
        if by == "python":
            Client(url, token.read_text()).submit(night, path, key="no UUID", timeout=60)
        else:
            job = ("submit", night, path, "--key", "no UUID", "--timeout", "60")
            tidewater(folders[0], "--url", url, "--token-file", token, *job)
    banks[0].revoke_token(night)
    for bank in banks[:3]:
        bank.cancel(night)


@pytest.mark.parametrize("by", ["python", "command"])
def test_a_receipt_and_its_proof_are_of_one_version(
    folders: list[Path], tmp_path: Path, by: str
) -> None:
    banks = [Client.from_folder(folder) for folder in folders]
    night = f"proven-{by}"
    for bank in banks:
        bank.approve(night, CATALOGUE)
    banks[0].submit(night, book(tmp_path, 100), timeout=60)

    def correct() -> None:
        banks[0].submit(night, book(tmp_path, 200), revision=2, timeout=60)

    node, proof = (folders[0] / "endpoint").read_text().strip(), tmp_path / "proof.json"
    with faulty_proxy(node, "/proof", passes_on=False, meanwhile=correct) as url:
        if by == "python":
            receipt = Client(url, (folders[0] / "token").read_text()).receipt(night, proof=proof)
        else:
            said = tidewater(folders[0], "--url", url, "--json", "receipt", night, "--proof", proof)
            receipt = json.loads(said)["receipt"]
    assert receipt == json.loads(proof.read_text())["receipt"]
    for bank in banks[:3]:
        bank.cancel(night)


def test_a_job_that_does_not_wait_is_told_the_real_state(
    folders: list[Path], tmp_path: Path
) -> None:
    bank = Client.from_folder(folders[0])

    def submit(amount: int, verb: str) -> tuple[int, str]:
        job = ("--json", verb, "unopened", book(tmp_path, amount), "--no-wait")
        answer = json.loads(tidewater(folders[0], *job))
        return answer["version"], answer["state"]

    bank.approve("unopened", CATALOGUE, disclose="alerts")
    assert submit(100, "submit") == (1, "dealing")
    bank.approve("unopened", CATALOGUE, revision=2)
    assert submit(100, "submit") == (2, "dealing")
    assert submit(200, "correct") == (3, "dealing")
    # Until the ledger has the correction, a backup would deal the draft, and the answer is 3.
    deadline = time.monotonic() + 60
    while True:
        with pytest.raises(subprocess.CalledProcessError) as refusal:
            submit(100, "submit")
        if refusal.value.returncode != 3 or time.monotonic() > deadline:
            break
    assert refusal.value.returncode == 4
    bank.cancel("unopened", revision=2)


def test_a_receipt_that_is_on_its_way_back_is_not_denied() -> None:
    own = {"counts": True, "counted": None, "later": None, "awaits_receipt": True, "note": "soon"}

    class Restored(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = json.dumps(own if "/book" in self.path else []).encode()
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Restored) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with pytest.raises(NotYetError):
            Client(f"http://127.0.0.1:{server.server_port}", "token").receipt("night")
        server.shutdown()


def test_submit_keeps_its_timeout_while_the_node_catches_up(tmp_path: Path) -> None:
    class CatchingUp(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(503)

    with http.server.HTTPServer(("127.0.0.1", 0), CatchingUp) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        node, began = Client(f"http://127.0.0.1:{server.server_port}", "token"), time.monotonic()
        with pytest.raises(UnavailableError):
            node.submit("night", book(tmp_path, 1), timeout=1)
        server.shutdown()
    assert time.monotonic() - began < 25


def test_a_book_is_sent_again_if_the_node_ends_before_its_answer(tmp_path: Path) -> None:
    keys = []

    class Dying(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            keys.append(self.headers["Idempotency-Key"])

    with http.server.HTTPServer(("127.0.0.1", 0), Dying) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        node = Client(f"http://127.0.0.1:{server.server_port}", "token")
        with pytest.raises(UnavailableError):
            node.submit("night", book(tmp_path, 1), timeout=0)
        server.shutdown()
    assert len(keys) == 2
    assert keys[0] == keys[1]
