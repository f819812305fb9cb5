"""Outsiders whose only way out is their firm's proxy, and a listener behind a load balancer."""

import base64
import socket
import socketserver
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import pytest
from codes import FAILED, INVALID, REFUSED, UNAVAILABLE
from consortium import LAYOUT, Consortium, order, start
from steps import everyone

import tidewater

# No resolver knows this name, so only the proxy can reach it.
LISTENER = "filers.alder.invalid:443"
PASSWORD, QUOTED = "hunter/2", "hunter%2F2"


def splice(one: socket.socket, other: socket.socket) -> None:
    def copy(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    back = threading.Thread(target=copy, args=(other, one), daemon=True)
    back.start()
    copy(one, other)
    back.join()


def dial(address: str) -> socket.socket:
    host, port = address.split(":")
    return socket.create_connection((host, int(port)))


@contextmanager
def serving(handle: Callable[[socket.socket], None]) -> Iterator[str]:
    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            handle(self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def balancer(listener: str) -> Callable[[socket.socket], None]:
    def handle(caller: socket.socket) -> None:
        with dial(listener) as inner:
            inner.sendall(b"PROXY TCP4 192.0.2.7 192.0.2.1 4711 443\r\n")
            splice(caller, inner)

    return handle


def proxy(behind: str, answers: list[int]) -> Callable[[socket.socket], None]:
    """Connects `anna` to the listener, and notes the status of each answer."""

    def handle(caller: socket.socket) -> None:
        head = b""
        while not head.endswith(b"\r\n\r\n") and (byte := caller.recv(1)):
            head += byte
        is_anna = base64.b64encode(f"anna:{PASSWORD}".encode()) in head
        is_allowed = head.startswith(f"CONNECT {LISTENER} ".encode())
        answers.append(status := 407 if not is_anna else 200 if is_allowed else 403)
        caller.sendall(f"HTTP/1.1 {status} Said\r\n\r\n".encode())
        if status == 200:
            with dial(behind) as inner:
                splice(caller, inner)

    return handle


def test_outsiders_reach_a_balanced_listener_through_their_proxy(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *_ = nodes = consortium.found()
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", "f.key"]
    name = ["-subj", "/CN=alder", "-addext", f"subjectAltName=DNS:{LISTENER.split(':')[0]}"]
    subprocess.run(
        ["openssl", "req", "-x509", *key, *name, "-out", "f.crt"], cwd=alder.folder, check=True
    )
    own, tls = consortium.free_address(), '{certificate = "f.crt", key = "f.key"}'
    alder.kill()
    settings = f'listen = "{own}", address = "{LISTENER}", tls = {tls}, balancers = ["127.0.0.0/8"]'
    alder.configure(filers=f"{{{settings}}}")
    start([alder])

    fund, sup, sec = (consortium.adopt(name) for name in ("fund", "sup", "sec"))
    pin, via = ["--roster", alder.json("status")["roster"]], ["--via", f"https://{LISTENER}"]
    register = fund.ok(
        "filer", "init", "fund", *pin, "--prefix", "night-", "--layout", LAYOUT, *via
    )
    reader = sup.json("reader", "init", "sup", *pin)["key"]
    readers = [
        "--readers",
        consortium.write("readers.csv", f"reader,key,gets\nsup,{reader},nets\n"),
    ]
    fund.ok("filer", "allow", *readers)
    card = consortium.write("sec.json", sec.ok("publisher", "init", "sec", *pin))
    everyone(
        nodes, *order("daily", 0), "--publisher", card, *consortium.currency, *consortium.no_floor
    )
    job = [*consortium.clearing, *readers, "--register", consortium.write("register.csv", register)]
    consortium.open("night-1", nodes, job)
    monkeypatch.setenv("TIDEWATER_CA", str(alder.folder / "f.crt"))
    submit = ["filer", "submit", consortium.book("111.00"), "--session", "night-1"]

    answers: list[int] = []
    with serving(balancer(own)) as front, serving(proxy(front, answers)) as address:
        right = f"http://anna:{QUOTED}@{address}"

        def refusal(code: int, *options: object) -> str:
            done = fund.run(*submit, *options)
            assert done.returncode == code and "hunter" not in done.stderr, done
            return done.stderr

        # Neither has a timeout, and yet they end at once.
        wrong = refusal(FAILED, "--proxy", f"http://anna:hunter3@{address}")
        assert f"the proxy {address}" in wrong and "407" in wrong and len(answers) <= 3
        assert "403" in refusal(FAILED, "--proxy", right, "--via", "https://other.invalid:443")
        assert "--proxy" in refusal(INVALID, "--proxy", f"http://anna:{PASSWORD}@{address}")
        closed = consortium.free_address()
        assert f"the proxy {closed}" in refusal(UNAVAILABLE, "--proxy", closed, "--timeout", 1)

        monkeypatch.setenv("HTTPS_PROXY", right)
        fund.ok(*submit)
        publish = ["publish", "daily", "--revision", 1, "--catalogue", consortium.catalogue, *via]
        assert sec.answer(*publish).returncode == REFUSED
        assert sec.json("publisher", "status", "daily", *via)["publications"][0]["revision"] == 1
        # A bank's own commands never use it.
        asked = len(answers)
        consortium.file("night-1", nodes)
        consortium.finish("night-1", nodes)
        assert len(answers) == asked

        monkeypatch.setenv("HTTPS_PROXY", closed)
        python = tidewater.Reader(sup.folder, f"https://{LISTENER}", proxy=right)
        python.fetch("night-1", out=consortium.root / "read")
        assert "acme/fx,1311.00" in (consortium.root / "read" / "nets.csv").read_text()

        monkeypatch.setenv("NO_PROXY", "127.0.0.0/8")
        direct = sup.run(
            "reader", "fetch", "night-2", "--out", sup.folder, "--via", f"https://{closed}"
        )
        assert direct.returncode == UNAVAILABLE and "proxy" not in direct.stderr, direct
