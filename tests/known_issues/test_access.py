"""A node's API."""

import shutil
import socket
import subprocess
import time
from contextlib import suppress

from consortium import CATALOGUE, Consortium, order, soon, start
from expected import expect, known_issue


def test_a_token_that_may_only_file_cannot_test_guesses_at_a_book(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, book=consortium.book("137.00"))
    submit = ["--token-file", alder.token("file"), "submit", "monday"]
    wrong, right = (alder.answer(*submit, consortium.book(guess)) for guess in ["136.00", "137.00"])
    expect(wrong.returncode == right.returncode, "only the right guess is taken")


def test_the_status_shows_no_terms_to_a_token_without_rights(consortium: Consortium) -> None:
    alder, birch, *_ = consortium.found()
    nightly = order("nightly", time.time() + 1800, 40)
    birch.ok(*nightly, *consortium.clearing, "--follow", "alder")
    alder.ok(*nightly, "--catalogue", consortium.write("new.csv", f"{CATALOGUE}shaky/fx,shaky,7\n"))
    assert soon(lambda: "shaky/fx" in birch.ok("status"), 120)
    status = birch.ok("--token-file", birch.token(), "status")
    expect("shaky/fx" not in status, status)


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


@known_issue("only the folder records that a token was revoked")
def test_a_restored_folder_revives_no_revoked_token(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    token = alder.token("read")
    alder.kill()
    backup = consortium.root / "backup"
    shutil.copytree(alder.folder, backup, ignore=shutil.ignore_patterns("api.sock"))
    start([alder])
    alder.ok("token", "revoke", "weak")
    assert "Bearer" in alder.answer("--token-file", token, "results").stderr
    alder.kill()
    shutil.rmtree(alder.folder)
    backup.rename(alder.folder)
    start([alder])
    expect(alder.answer("--token-file", token, "results").returncode, "the token reads results")
