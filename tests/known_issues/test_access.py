"""A node's API."""

import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from consortium import PATIENCE, Consortium, soon, start
from expected import expect, known_issue


@known_issue("a client of the TCP port trusts whoever listens there")
def test_whoever_takes_a_stopped_nodes_port_gets_no_token(consortium: Consortium) -> None:
    alder = consortium.found()[0]
    address, token = ((alder.folder / name).read_text().strip() for name in ["endpoint", "token"])
    host, port = address.split(":")
    alder.kill()

    heard = b""
    submit = ["--url", f"http://{address}", "submit", "monday", consortium.book("1.00")]
    with socket.create_server((host, int(port))) as impostor, ThreadPoolExecutor() as pool:
        impostor.settimeout(PATIENCE)
        pool.submit(alder.run, *submit, "--timeout", 10)
        with impostor.accept()[0] as link, suppress(ConnectionError):
            while b"\r\n\r\n" not in heard and (piece := link.recv(65536)):
                heard += piece
    assert heard
    expect(token.encode() not in heard, "the impostor has the folder's token")


@known_issue("the TLS key is read again only when the certificate changes")
@pytest.mark.skipif(not shutil.which("openssl"), reason="it needs openssl")
def test_a_tls_key_that_no_longer_fits_is_reported(consortium: Consortium) -> None:
    alder = consortium.found()[0]
    for name in ["api", "renewed"]:
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365 "
            f"-keyout {name}.key -out {name}.crt -subj /CN=node "
            f"-addext subjectAltName=IP:{consortium.host}"
        )
        subprocess.run(command.split(), cwd=alder.folder, capture_output=True, check=True)
    alder.kill()
    alder.configure(tls='{certificate = "api.crt", key = "api.key"}')
    start([alder])

    shutil.copy(alder.folder / "renewed.key", alder.folder / "api.key")
    reported = soon(lambda: alder.json("status")["api_certificate"]["refused"], 15)
    expect(reported, "the status finds nothing wrong with the pair")
