"""A node's API."""

import http.client
import shutil
import socket
import subprocess
import time
from contextlib import closing, suppress

import pytest
from consortium import CATALOGUE, PATIENCE, Consortium, Node, each, order, soon, start
from expected import expect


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


def back_up_folder(node: Node) -> None:
    back_up_folder_alone(node)
    node.ready()


def back_up_folder_alone(node: Node) -> None:
    node.kill()
    backup = node.folder.with_suffix(".whole")
    shutil.copytree(node.folder, backup, ignore=shutil.ignore_patterns("*.sock"))
    node.start()


def restore_folder(node: Node) -> None:
    node.kill()
    shutil.rmtree(node.folder)
    node.folder.with_suffix(".whole").rename(node.folder)


@pytest.mark.usefixtures("old_release")
def test_a_restore_revives_no_only_token_that_was_revoked_before_the_upgrade(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    token = alder.token("read")
    back_up_folder(alder)
    alder.ok("token", "revoke", "weak")
    consortium.upgrade()
    consortium.night("night", nodes)  # So that the log has the stamp.
    restore_folder(alder)
    start([alder])
    assert "Bearer" in alder.answer("--token-file", token, "results").stderr


@pytest.mark.parametrize("changes_roster", [False, True])
def test_a_restored_folder_revives_no_revoked_token(
    consortium: Consortium, changes_roster: bool
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    token = alder.token("read")
    back_up_folder(alder)
    alder.ok("--token-file", token, "results")
    alder.ok("token", "revoke", "weak")
    assert "Bearer" in alder.answer("--token-file", token, "results").stderr
    restore_folder(alder)
    roster = consortium.rotate(birch, nodes[1:]) if changes_roster else None

    # Without the others the node cannot know yet. A token that is made now is no backup's.
    each(Node.kill, nodes[1:])
    alder.start()
    alder.ok("--token-file", token, "status")
    bearer = {"Authorization": f"Bearer {token.read_text().strip()}"}
    with closing(http.client.HTTPConnection(*alder.endpoint(), timeout=PATIENCE)) as api:
        api.request("GET", "/v1/results", headers=bearer)
        expect(api.getresponse().status == 503, "the token reads results meanwhile")
    fresh = consortium.root / "fresh.token"
    alder.ok("token", "new", "fresh", "--allow", "read", "--out", fresh)

    start(nodes[1:])
    if roster:
        alder.ok("roster", "wait", roster)
    for _ in range(2):
        alder.ready()
        refusal = alder.answer("--token-file", token, "results").stderr
        expect("Bearer" in refusal, "the token reads results")
        alder.ok("--token-file", fresh, "results")
        alder.kill()
        alder.start()


def test_a_restored_folder_keeps_its_tokens_if_none_was_ended(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    token = alder.token("read")
    back_up_folder(alder)
    consortium.night("monday", nodes)
    restore_folder(alder)
    start([alder])
    alder.ok("--token-file", token, "results")


def test_a_new_list_of_tokens_outlasts_a_restart_without_a_quorum(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    alder.token("read")
    consortium.night("monday", nodes)
    each(Node.kill, nodes)
    (alder.folder / "tokens.json").unlink()
    alder.start()
    token = alder.token("read")
    back_up_folder_alone(alder)
    start(others)
    alder.ready()
    assert alder.answer("--token-file", token, "results").returncode == 0

    # A backup from that time is still one.
    alder.ok("token", "revoke", "weak")
    restore_folder(alder)
    start([alder])
    assert "Bearer" in alder.answer("--token-file", token, "results").stderr


def test_a_restored_leaver_ends_its_backups_tokens(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    token = alder.token("read")
    consortium.night("monday", nodes)
    old = (alder.folder / "tokens.json").read_bytes()
    alder.ok("token", "revoke", "weak")
    consortium.replace(alder, "elm", nodes)
    alder.kill()
    (alder.folder / "tokens.json").write_bytes(old)
    alder.start()
    assert soon(lambda: "Bearer" in alder.run("--token-file", token, "status").stderr, 30)


def test_a_replaced_token_is_in_its_file_at_once_and_a_later_revocation_stands(
    consortium: Consortium,
) -> None:
    alder, *others = consortium.found()
    token = alder.token("read")
    each(Node.kill, others)
    replace = alder.command("token", "new", "weak", "--allow", "read", "--out", token)
    with subprocess.Popen(replace) as job:
        # A wait for the log would last 10 s.
        time.sleep(5)
        assert alder.run("--token-file", token, "status").returncode == 0
        alder.ok("token", "revoke", "weak")
        assert job.wait(PATIENCE) == 0
    assert "Bearer" in alder.run("--token-file", token, "status").stderr
