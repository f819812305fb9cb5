"""A node's API."""

import http.client
import secrets
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest
from codes import TIMEOUT
from consortium import CATALOGUE, PATIENCE, Consortium, Node, each, order, soon, start, switch
from expected import expect

from tidewater import Client, RefusedError


def test_a_token_that_may_only_file_cannot_test_guesses_at_a_book(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, book=consortium.book("137.00"))
    submit = ["--token-file", alder.token("file"), "submit", "monday"]
    wrong, right = (alder.answer(*submit, consortium.book(guess)) for guess in ["136.00", "137.00"])
    expect(wrong.returncode == right.returncode, "only the right guess is taken")


def test_the_status_shows_no_terms_to_a_token_without_rights(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    nightly = [*order("nightly", time.time() + 1800, 40), "--follow", "alder", *consortium.no_floor]
    for node in nodes:
        node.ok(*nightly, *consortium.clearing)
    new = ["--catalogue", consortium.write("new.csv", f"{CATALOGUE}shaky/fx,shaky,7\n")]
    alder.ok(*nightly, *new, *consortium.currency, "--revision", 2)
    alder.ok("approve", "other", *new, "--yes")
    assert soon(lambda: all(it in birch.ok("status") for it in ["new cells", "other"]), 120)
    assert "shaky/fx" in birch.ok("terms", "other", *consortium.clearing)
    status = birch.ok("--token-file", birch.token(), "--json", "status")
    assert "needs reviews" in status
    expect("new cells" not in status and "shaky" not in status, status)


def test_a_readers_slow_preview_keeps_no_order_waiting(consortium: Consortium) -> None:
    alder = consortium.found()[0]
    rows = "".join(f"counterparty-{n}/product,counterparty-{n},1000.00\n" for n in range(30_000))
    catalogue = consortium.write("large.csv", f"cell,group,limit\n{rows}")
    terms = ["--catalogue", catalogue, *consortium.currency, *consortium.no_floor]
    command = alder.command(*order("nightly", time.time() + 7200), *terms)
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

    # Without the others the node cannot know yet. Nor can it make a token.
    each(Node.kill, nodes[1:])
    alder.start()
    alder.ok("--token-file", token, "status")
    bearer = {"Authorization": f"Bearer {token.read_text().strip()}"}
    with closing(http.client.HTTPConnection(*alder.endpoint(), timeout=PATIENCE)) as api:
        api.request("GET", "/v1/audit", headers=bearer)
        expect(api.getresponse().status == 503, "the token reads meanwhile")
    fresh = consortium.root / "fresh.token"
    new = ["token", "new", "fresh", "--allow", "read", "--out", fresh]
    assert alder.run(*new, "--timeout", 1).returncode == TIMEOUT
    alder.ok("audit")

    start(nodes[1:])
    if roster:
        alder.ok("roster", "wait", roster)
    alder.ok(*new)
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


@pytest.mark.parametrize("ending", [["revoke", "token"], ["new", "token", "--revision", "1"]])
def test_a_restored_folder_revives_no_token_of_its_own(
    consortium: Consortium, ending: list[str]
) -> None:
    alder = consortium.found()[0]
    old = shutil.copy(alder.folder / "token", consortium.root / "old.token")
    alder.ok("--token-file", old, "results")
    back_up_folder(alder)
    alder.ok("token", *ending)
    assert "Bearer" in alder.answer("--token-file", old, "results").stderr
    restore_folder(alder)
    start([alder])
    assert "Bearer" in alder.answer("--token-file", old, "results").stderr
    alder.ok("results")
    alder.ok("token", "new", "token", "--revision", 2)
    alder.ok("--token-file", alder.folder / "token", "results")


def test_writing_to_the_file_only_stops_its_token(consortium: Consortium) -> None:
    alder = consortium.found()[0]
    path = alder.folder / "token"
    old = shutil.copy(path, consortium.root / "old.token")
    alder.ok("--token-file", old, "results")
    path.write_text(secrets.token_hex(32))
    for _ in range(2):
        assert "Bearer" in alder.answer("--token-file", old, "results").stderr
        assert "token new token" in alder.answer("--token-file", path, "results").stderr
        alder.lose_disk()
        start([alder])
    path.write_text("")
    alder.kill()
    start([alder])
    assert alder.json("token", "list") == []


def test_a_banks_second_folder_has_a_token_once_it_is_made(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    alder.ok("--token-file", alder.folder / "token", "results")
    moved, at = consortium.adopt("moved"), consortium.free_address()
    moved.ok("init", "--name", "alder", "--address", at, "--listen", at)
    roster = consortium.propose(alder, "--replace", moved.card)
    moved.ok("join", *roster)
    moved.start()
    switch(roster, others, [moved, *others])
    as_job = ["--token-file", moved.folder / "token", "results"]
    assert "token new token" in moved.answer(*as_job).stderr
    moved.ok("token", "new", "token")
    moved.ok(*as_job)


def test_a_lost_list_of_tokens_is_made_again_and_its_backup_is_one(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    alder.token("read")
    each(Node.kill, nodes)
    (alder.folder / "tokens.json").unlink()
    start(nodes)
    token = alder.token("read", revision=2)
    each(Node.kill, others)
    back_up_folder_alone(alder)
    start(others)
    alder.ready()
    assert alder.answer("--token-file", token, "results").returncode == 0

    alder.ok("token", "revoke", "weak")
    restore_folder(alder)
    start([alder])
    assert "Bearer" in alder.answer("--token-file", token, "results").stderr


def test_a_leavers_tokens_end_with_its_process_and_its_owner_reads_on(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    token = alder.token("read")
    consortium.night("monday", nodes)
    old = (alder.folder / "tokens.json").read_bytes()
    alder.ok("token", "revoke", "weak")
    consortium.replace(alder, "elm", nodes)
    assert soon(lambda: "has left" in alder.run("doctor").stdout, PATIENCE)
    (alder.folder / "tokens.json").write_bytes(old)
    alder.ok("--token-file", alder.folder / "token", "result", "monday")
    assert "Bearer" in alder.answer("--token-file", token, "status").stderr

    alder.kill()
    alder.start()
    assert "has left" in alder.answer("--token-file", token, "result", "monday").stderr
    assert "no ledger lists" in alder.answer("--token-file", token, "status").stderr
    alder.ok("result", "monday")
    alder.ok("token", "revoke", "weak")
    assert "Bearer" in alder.answer("--token-file", token, "status").stderr


def test_a_revocation_acts_at_once_and_succeeds_only_once_no_restore_undoes_it(
    consortium: Consortium,
) -> None:
    alder, *others = consortium.found()
    token = alder.token("read")
    back_up_folder(alder)
    each(Node.kill, others)
    with subprocess.Popen(alder.command("token", "revoke", "weak")) as job:
        try:
            assert soon(lambda: "Bearer" in alder.run("--token-file", token, "status").stderr, 60)
            assert not soon(lambda: job.poll() is not None, 15), "it ends without a quorum"
            assert alder.run("token", "revoke", "weak", "--timeout", 1).returncode == TIMEOUT
            start(others)
            assert job.wait(PATIENCE) == 0
        finally:
            job.kill()
    restore_folder(alder)
    start([alder])
    assert "Bearer" in alder.answer("--token-file", token, "results").stderr


def test_no_token_that_is_revoked_during_a_change_of_roster_returns(consortium: Consortium) -> None:
    alder, birch, *others = nodes = consortium.found()
    owner, names = Client.from_folder(alder.folder), [f"job-{number}" for number in range(1000)]
    with ThreadPoolExecutor(32) as pool:
        kept, *tokens = pool.map(lambda name: owner.new_token(name, "read"), ["kept", *names])
    back_up_folder(alder)
    birch.ok("rotate-key")
    roster = consortium.propose(birch, "--replace", birch.card)
    each(lambda node: node.ok("roster", "approve", *roster), [alder, birch])
    before, due, ended = owner.status()["roster"], iter(zip(names, tokens, strict=True)), []

    def revoke_until_the_switch() -> None:
        for name, token in due:
            owner.revoke_token(name)
            ended.append(token)
            if owner.status()["roster"] != before:
                return

    # Several are on their way at each commit of the change.
    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(revoke_until_the_switch) for _ in range(4)]
        switch(roster, others[:1], nodes)
        [job.result() for job in jobs]
    assert len(ended) < len(tokens), "the revocations were over before the change"
    restore_folder(alder)
    start([alder])
    url = "http://{}:{}".format(*alder.endpoint())
    for token in ended:
        with pytest.raises(RefusedError, match="Bearer"):
            Client(url, token).results()
    assert Client(url, kept).results() == []


def test_a_replaced_token_is_in_its_file_at_once_and_a_later_revocation_stands(
    consortium: Consortium,
) -> None:
    alder, *others = consortium.found()
    token = alder.token("read")
    old = shutil.copy(token, consortium.root / "old.token")
    each(Node.kill, others)
    replace = ["token", "new", "weak", "--revision", 2, "--allow", "read", "--out", token]
    with subprocess.Popen(alder.command(*replace)) as job:
        try:
            assert soon(lambda: token.read_text() != Path(old).read_text(), PATIENCE)
            assert alder.run("--token-file", token, "status").returncode == 0
            assert "Bearer" in alder.run("--token-file", old, "status").stderr
            assert alder.run("token", "revoke", "weak", "--timeout", 1).returncode == TIMEOUT
            start(others)
            assert job.wait(PATIENCE) == 4
        finally:
            job.kill()
    assert "Bearer" in alder.run("--token-file", token, "status").stderr


def test_a_bank_that_joins_again_revives_no_revoked_token(consortium: Consortium) -> None:
    *_, dogwood = nodes = consortium.found()
    own = dogwood.folder / "token"
    old = shutil.copy(own, consortium.root / "old-token")
    dogwood.ok("audit", "--token-file", old)
    dogwood.ok("token", "revoke", "token")
    members = consortium.replace(dogwood, "elm", nodes)
    dogwood.lose_disk()
    (dogwood.folder / "roster.json").unlink()
    shutil.copy(old, own)
    roster = consortium.propose(members[0], "--add", dogwood.card)
    dogwood.ok("join", *roster)
    dogwood.start()
    switch(roster, members, [*members, dogwood])
    # A decision of its own is ordered after any import.
    dogwood.ok("token", "new", "other")
    assert dogwood.run("audit", "--token-file", old).returncode == 4
    dogwood.ok("token", "new", "token")
    dogwood.ok("audit", "--token-file", own)


def test_a_decision_with_a_timeout_waits_for_a_node_that_is_down(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.kill()
    out = consortium.root / "job-token"
    with ThreadPoolExecutor() as pool:
        job = pool.submit(alder.run, "token", "new", "job", "--out", out, "--timeout", 120)
        time.sleep(2)
        alder.start()
        assert job.result().returncode == 0, job.result().stderr
    assert list(consortium.root.glob("*job-token*")) == [out]


@pytest.mark.parametrize("patience", [[], ["--timeout", 1]])
def test_a_new_token_for_a_stopped_node_leaves_no_secret_behind(
    consortium: Consortium, patience: list[object]
) -> None:
    alder, out = consortium.add("alder"), consortium.root / "tokens"
    out.mkdir()
    done = alder.run("token", "new", "job", "--out", out / "job", *patience)
    assert done.returncode and "no answer from the node" in done.stderr, done
    assert list(out.iterdir()) == []


def bearer(token: Path) -> dict[str, str]:
    return {"Authorization": f"Bearer {token.read_text().strip()}"}


def test_a_tokens_endless_upload_keeps_nobody_from_filing_and_ends_with_it(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    large = consortium.write("large.csv", "cell,amount\n" + "acme/fx,0.01\n" * 200_000)
    headers = bearer(alder.token("file")) | {"Content-Length": 200 << 20, "Expect": "100-continue"}
    head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    with (
        socket.create_connection(alder.endpoint(), PATIENCE) as upload,
        ThreadPoolExecutor() as pool,
    ):
        upload.sendall(f"POST /v1/sessions/night/check HTTP/1.1\r\nHost: a\r\n{head}\r\n".encode())
        assert b" 100 " in upload.recv(100), "the node asks for a body once that has its turn"

        def trickle() -> None:
            with suppress(OSError):
                for _ in range(10 * PATIENCE):
                    upload.sendall(bytes(32 << 10))
                    time.sleep(0.5)

        sending = pool.submit(trickle)
        try:
            alder.ok("--token-file", alder.folder / "token", "submit", "night", large)
            alder.ok("submit", "night", large, "--revision", 2)
            assert not sending.done()
            alder.ok("token", "revoke", "weak")
            assert soon(sending.done, PATIENCE)
        finally:
            with suppress(OSError):
                upload.shutdown(socket.SHUT_RDWR)


def test_one_tokens_connections_keep_no_other_from_the_port(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    tokens = [alder.folder / "token", *[alder.token()] * 200, alder.folder / "token"]
    lines = [http.client.HTTPConnection(*alder.endpoint(), timeout=25) for _ in tokens]
    for line, token in zip(lines, tokens, strict=True):
        line.request("GET", "/v1/sessions/none", headers=bearer(token))
        assert line.getresponse().status == 404
    for line in lines:
        line.close()


def test_a_read_token_previews_an_order(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    for revision, (right, status) in enumerate([("file", 403), ("read", 400)], start=1):
        token = alder.token(right, revision=revision)
        with closing(http.client.HTTPConnection(*alder.endpoint())) as line:
            line.request("POST", "/v1/schedule/preview", "{}", bearer(token))
            assert line.getresponse().status == status
