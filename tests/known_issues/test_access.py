"""A node's API."""

import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from consortium import CATALOGUE, PATIENCE, Consortium, order, soon, start
from expected import expect, known_issue


@known_issue("a client of the TCP port trusts whoever listens there")
def test_whoever_takes_a_stopped_nodes_port_gets_no_token(consortium: Consortium) -> None:
    alder = consortium.found()[0]
    (host, port), token = alder.endpoint(), (alder.folder / "token").read_text().strip()
    alder.kill()

    heard = b""
    submit = ["--url", f"http://{host}:{port}", "submit", "monday", consortium.book("1.00")]
    with socket.create_server((host, port)) as impostor, ThreadPoolExecutor() as pool:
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


@known_issue("a repeat of the newest book succeeds after the cut-off, whoever sends it")
def test_a_token_that_may_only_file_cannot_test_guesses_at_a_book(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, book=consortium.book("137.00"))
    submit = ["--token-file", alder.token("file"), "submit", "monday"]
    wrong, right = (alder.answer(*submit, consortium.book(guess)) for guess in ["136.00", "137.00"])
    expect(wrong.returncode == right.returncode, "only the right guess is taken")


@known_issue("an order's remark spells out the differences")
def test_the_status_shows_no_terms_to_a_token_without_rights(consortium: Consortium) -> None:
    alder, birch, *_ = consortium.found()
    nightly = order("nightly", time.time() + 1800, 40)
    birch.ok(*nightly, *consortium.clearing, "--follow", "alder")
    alder.ok(*nightly, "--catalogue", consortium.write("new.csv", f"{CATALOGUE}shaky/fx,shaky,7\n"))
    assert soon(lambda: "shaky/fx" in birch.ok("status"), 120)
    status = birch.ok("--token-file", birch.token(), "status")
    expect("shaky/fx" not in status, status)


@known_issue("`schedule set` previews first, and large previews have one lane", race=True)
def test_a_readers_slow_preview_keeps_no_order_waiting(consortium: Consortium) -> None:
    alder = consortium.found()[0]
    rows = "".join(f"counterparty-{n}/product,counterparty-{n},1000.00\n" for n in range(30_000))
    catalogue = consortium.write("large.csv", f"cell,group,limit\n{rows}")
    command = alder.command(*order("nightly", time.time() + 7200), "--catalogue", catalogue)
    head = (
        f"POST /v1/preview HTTP/1.1\r\nHost: {consortium.host}\r\n"
        f"Authorization: Bearer {alder.token('read').read_text().strip()}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {200 << 20}\r\n\r\n"
    )
    with socket.create_connection(alder.endpoint()) as upload, suppress(ConnectionError):
        upload.sendall(head.encode() + b" " * 100_000)
        time.sleep(2)
        with subprocess.Popen(command) as job:
            try:
                for _ in range(45):
                    upload.sendall(b" " * 30_000)
                    time.sleep(1)
                status = job.poll()
            finally:
                job.kill()
        expect(status is not None, "`schedule set` has no answer after 45 s")
        assert status == 0
