"""A node's sockets and port, and the status page."""

import http.client
import json
import os
import shutil
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from urllib.parse import SplitResult, urlsplit

import pytest
from consortium import PATIENCE, Consortium, Node, soon, start

from tidewater import Client, RefusedError, TidewaterError, UnavailableError

AS_ANOTHER_USER = """
import os, socket, sys
folder = os.open(sys.argv[1], os.O_RDONLY)
os.fchdir(folder)
os.setuid(65534)
with socket.socket(socket.AF_UNIX) as line:
    line.connect("admin.sock")
    line.sendall(b"GET /v1/status HTTP/1.0\\r\\n\\r\\n")
    print(line.recv(12).decode())
"""


def lone(consortium: Consortium, *options: object) -> Node:
    """A running node with these options of `init`, whose peers are away."""
    node, at = consortium.adopt("alder"), consortium.free_address()
    node.ok("init", "--name", "alder", "--address", at, "--listen", at, *options)
    cards = [node.card, *(consortium.add(name).card for name in ["birch", "cedar", "dogwood"])]
    roster = consortium.root / "roster.json"
    node.ok("roster", "new", "--name", "test", "--out", roster, *cards)
    node.ok("join", roster, "--fingerprint", node.ok("roster", "fingerprint", roster).strip())
    node.start()
    node.ok("status")
    return node


def ask(line: http.client.HTTPConnection, path: str, method: str = "GET") -> tuple[int, str]:
    with closing(line):
        line.request(method, path)
        answer = line.getresponse()
        return answer.status, answer.read().decode()


def status_on(path: Path) -> bytes:
    with socket.socket(socket.AF_UNIX) as line:
        line.connect(str(path))
        line.sendall(b"GET /v1/status HTTP/1.0\r\n\r\n")
        return line.recv(12)[-3:]


def test_a_node_has_no_port_unless_it_is_given_one(consortium: Consortium) -> None:
    alder = lone(consortium)
    assert "api" not in (alder.folder / "node.toml").read_text()
    assert not (alder.folder / "endpoint").exists()
    assert Client.from_folder(alder.folder).status()["bank"] == "alder"
    assert alder.json("--token-file", alder.folder / "token", "status")["bank"] == "alder"


def test_plain_http_is_only_for_loopback(consortium: Consortium) -> None:
    node = consortium.adopt("alder")
    init = ["init", "--name", "alder", "--address", "127.0.0.1:7400", "--plain"]
    for done in [node.run(*init), node.run(*init, "--api", "0.0.0.0:7401")]:
        assert done.returncode == 2, done
    assert not node.folder.exists()


def test_whoever_takes_a_stopped_nodes_port_gets_no_token(consortium: Consortium) -> None:
    at = consortium.free_address()
    alder = lone(consortium, "--api", at)
    pinned, token = alder.folder / "api.crt", (alder.folder / "token").read_text().strip()
    status, advice = ask(http.client.HTTPConnection(at), "/healthz")
    assert status == 400 and "https://" in advice and "api.crt" in advice
    by_port = ["--url", f"https://{at}", "--ca", pinned, "status"]
    certificate = pinned.read_bytes()
    for _ in range(2):
        assert alder.json(*by_port)["bank"] == "alder"
        assert Client(f"https://{at}", token, ca=pinned).status()["bank"] == "alder"
        # This is all that `curl` and Prometheus do.
        usual = ssl.create_default_context(cafile=pinned)
        assert ask(http.client.HTTPSConnection(at, context=usual), "/healthz")[0] == 200
        alder.kill()
        alder.start()
        alder.ok("status")
    assert pinned.read_bytes() == certificate

    # Another node takes the port, with a certificate of its own for the same address.
    alder.kill()
    (consortium.root / "other").mkdir()
    elsewhere = Consortium(consortium.root / "other")
    elsewhere.ports, elsewhere.nodes = consortium.ports, consortium.nodes
    other = lone(elsewhere, "--api", at)
    assert "cannot trust" in alder.run(*by_port).stderr
    with pytest.raises(TidewaterError, match="cannot trust"):
        Client(f"https://{at}", token, ca=pinned).status()
    assert other.json("audit") == []


def test_only_the_owners_socket_needs_no_token(consortium: Consortium) -> None:
    alder = lone(consortium, "--api", "127.0.0.1:0", "--plain")
    assert status_on(alder.folder / "admin.sock") == b"200"
    assert status_on(alder.folder / "api.sock") == b"401"
    assert ask(http.client.HTTPConnection(*alder.endpoint()), "/v1/status")[0] == 401
    refusal = alder.run("--token-file", alder.folder / "token", "token", "list")
    assert refusal.returncode == 4 and "only the owner" in refusal.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_loose_modes_make_no_other_user_the_owner(consortium: Consortium) -> None:
    alder = lone(consortium)
    alder.folder.chmod(0o755)
    (alder.folder / "admin.sock").chmod(0o666)
    command = [sys.executable, "-c", AS_ANOTHER_USER, str(alder.folder)]
    assert subprocess.check_output(command, text=True, timeout=PATIENCE).split()[1] == "401"


@contextmanager
def page(node: Node) -> Iterator[SplitResult]:
    with subprocess.Popen(node.command("--json", "page"), stdout=subprocess.PIPE) as command:
        assert command.stdout
        try:
            yield urlsplit(json.loads(command.stdout.readline())["url"])
        finally:
            command.terminate()


def test_a_browser_gets_only_a_secret_that_ends_with_its_command(consortium: Consortium) -> None:
    alder = lone(consortium, "--api", "127.0.0.1:0", "--plain")
    status, advice = ask(http.client.HTTPConnection(*alder.endpoint()), "/")
    assert status == 404 and "tidewater page" in advice

    def browse(at: SplitResult, path: str, method: str = "GET") -> tuple[int, str]:
        return ask(http.client.HTTPConnection(at.netloc), path, method)

    with page(alder) as first:
        status, html = browse(first, first.path)
        assert status == 200 and "token" not in html
        assert json.loads(browse(first, first.path + "v1/status")[1])["bank"] == "alder"
        for path in ["/", "/v1/status", first.path[:-2] + "/v1/status"]:
            assert browse(first, path)[0] == 401
        assert browse(first, first.path + "v1/tokens")[0] == 404
        assert browse(first, first.path + "v1/sessions/night/cancel", "POST")[0] == 405
        alder.kill()
        assert browse(first, first.path + "v1/status")[0] == 503
        alder.start()
        assert soon(lambda: browse(first, first.path + "v1/status")[0] == 200, PATIENCE)
    with page(alder) as second:
        assert browse(second, first.path + "v1/status")[0] == 401


def certify(consortium: Consortium, node: Node) -> None:
    """Gives a node a certificate from an authority below a root, as plain `openssl` makes them."""

    def openssl(name: str, *options: str) -> None:
        key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
        files = ["-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.crt"]
        subprocess.run(
            ["openssl", "req", "-x509", *key, *files, *options], cwd=node.folder, check=True
        )

    openssl("root")
    openssl("issuer", "-CA", "root.crt", "-CAkey", "root.key")
    own = ["basicConstraints=CA:FALSE", "-addext", f"subjectAltName=IP:{consortium.host}"]
    openssl("node", "-CA", "issuer.crt", "-CAkey", "issuer.key", "-addext", *own)
    chain = [(node.folder / name).read_text() for name in ["node.crt", "issuer.crt"]]
    (node.folder / "chain.crt").write_text("".join(chain))
    node.kill()
    node.configure(tls='{certificate = "chain.crt", key = "node.key"}')
    node.start()
    node.ok("status")


@pytest.mark.parametrize("ca", ["root.crt", "issuer.crt", "node.crt"])
def test_both_clients_trust_any_certificate_of_the_chain(
    consortium: Consortium, ca: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    usual = ssl.create_default_context

    def as_in_python_3_13(cafile: Path) -> ssl.SSLContext:
        context = usual(cafile=cafile)
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        return context

    monkeypatch.setattr(ssl, "create_default_context", as_in_python_3_13)
    at = consortium.free_address()
    alder = lone(consortium, "--api", at)
    certify(consortium, alder)
    alder.ok("--url", f"https://{at}", "--ca", alder.folder / ca, "status")
    token = (alder.folder / "token").read_text()
    assert Client(f"https://{at}", token, ca=alder.folder / ca).status()["bank"] == "alder"


def test_a_wrong_token_is_named_over_tls_however_large_the_book(consortium: Consortium) -> None:
    at = consortium.free_address()
    alder = lone(consortium, "--api", at)
    certify(consortium, alder)
    stranger = Client(f"https://{at}", "wrong", ca=alder.folder / "root.crt")
    for rows in [1, 100_000, 500_000, 3_000_000] * 3:
        book = consortium.write("book.csv", "cell,amount\n" + "acme/fx,1.00\n" * rows)
        with pytest.raises(RefusedError, match="Bearer"):
            stranger.check("night", book)


def test_https_to_a_plain_port_is_not_tried_again(consortium: Consortium) -> None:
    alder = consortium.found()[0]
    url = "https://{}:{}".format(*alder.endpoint())
    assert alder.run("--url", url, "result", "night", "--wait", "--timeout", 20).returncode == 1
    with pytest.raises(TidewaterError, match="cannot trust") as failure:
        Client(url, "token").result("night", timeout=20)
    assert not isinstance(failure.value, UnavailableError)


def test_a_keyed_retry_goes_on_after_the_host_was_suspended(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(consortium.root / "state"))
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    job, book, key = Client.from_folder(alder.folder), consortium.book("1.00"), "5e" * 16
    alder.kill()
    with pytest.raises(UnavailableError):
        job.submit("night", book, key=key)
    start([alder])
    awake = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: awake() - 10)
    assert job.submit("night", book, key=key, timeout=PATIENCE).receipt


@pytest.mark.usefixtures("own_network")
def test_a_port_behind_address_translation_is_reached(consortium: Consortium) -> None:
    alder = consortium.found()[0]
    host, port = alder.endpoint()
    rules = (
        "add table ip nat; add chain ip nat out { type nat hook output priority -100; }; "
        f"add rule ip nat out ip daddr 127.0.0.1 tcp dport 7401 dnat to {host}:{port}"
    )
    subprocess.run(["nft", rules], check=True)
    url, token = "http://127.0.0.1:7401", (alder.folder / "token").read_text()
    assert ask(http.client.HTTPConnection("127.0.0.1", 7401), "/healthz")[0] == 200
    assert alder.run("--url", url, "status").returncode == 0
    assert Client(url, token).status()["bank"] == "alder"


def test_a_node_that_is_down_is_named_by_the_socket_that_was_dialled(
    consortium: Consortium,
) -> None:
    alder = consortium.add("alder")
    for token, name in [([], "admin.sock"), (["--token-file", alder.folder / "token"], "api.sock")]:
        done = alder.run(*token, "submit", "night", consortium.book("1.00"), "--timeout", 0)
        assert done.returncode == 3 and f"{alder.folder / name}: " in done.stderr, done
        assert consortium.host not in done.stderr


def test_only_wrong_contents_keep_a_service_down(consortium: Consortium) -> None:
    alder = consortium.found()[0]
    alder.kill()
    kept = alder.folder.rename(consortium.root / "kept")
    alder.folder.mkdir()
    disk = ["-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", alder.folder]
    subprocess.run(["mount", *map(str, disk)], check=True)
    try:
        shutil.copytree(
            kept, alder.folder, ignore=shutil.ignore_patterns("*.sock"), dirs_exist_ok=True
        )
        with suppress(OSError):
            (alder.folder / "filler").write_bytes(bytes(64 << 20))
        done = alder.run("node")
        assert done.returncode == 1 and "space" in done.stderr, done
        (alder.folder / "filler").unlink()
        start([alder])
        alder.kill()
        alder.configure(mbit_s="0")
        assert alder.run("node").returncode == 2
    finally:
        alder.kill()
        subprocess.run(["umount", alder.folder], check=True)
