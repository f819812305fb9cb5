"""A cut-off or an ending acts on the decision that it means, and on no later one."""

import json
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from codes import INVALID, REFUSED, TIMEOUT
from consortium import CATALOGUE, PATIENCE, Consortium, Node, each, order, soon, start, switch
from releases import NEXT, Package, approve, stage
from steps import call, paused

from tidewater import Client, RefusedError


def runs_again_in_vain(nodes: list[Node], *job: object) -> None:
    for meant in ([], ["--revision", 1]):
        for node in nodes:
            done = node.answer(*job, *meant)
            assert done.returncode == REFUSED and "--revision 2" in done.stderr, done


def test_a_cutoff_that_runs_again_seals_no_later_terms(consortium: Consortium) -> None:
    *quorum, last = nodes = consortium.found()
    for node in quorum:
        own = consortium.write("own.csv", f"{CATALOGUE}{node.folder.name},own,1.00\n")
        node.ok("approve", "night", "--catalogue", own, "--yes")
        node.ok("cutoff", "night")
    consortium.open("night", nodes, [*consortium.clearing, "--revision", 2])
    runs_again_in_vain(quorum, "cutoff", "night")
    consortium.file("night", quorum)
    consortium.file("night", [last])
    each(lambda node: node.ok("cutoff", "night", "--revision", 2), nodes)
    last.ok("result", "night", "--wait")


def test_a_cutoff_is_no_word_on_terms_that_only_others_approved(consortium: Consortium) -> None:
    *quorum, last = consortium.found()
    own = consortium.write("own.csv", f"{CATALOGUE}own,own,1.00\n")
    last.ok("approve", "night", "--catalogue", own, "--yes", "--revision", 7)
    last.ok("cutoff", "night")
    consortium.open("night", quorum)
    last.ok("token", "new", "after-the-opening")
    assert last.answer("cutoff", "night").returncode == REFUSED


def test_a_cancel_that_runs_again_voids_no_later_receipt(consortium: Consortium) -> None:
    *quorum, last = nodes = consortium.found()
    for node in quorum:
        consortium.open("night", [node])
        node.ok("cancel", "night")
        node.ok("cancel", "night")
    consortium.open("night", nodes, [*consortium.clearing, "--revision", 2])
    consortium.file("night", nodes)
    runs_again_in_vain(quorum, "cancel", "night")
    each(lambda node: Client.from_folder(node.folder).cut_off("night", revision=2), nodes)
    last.ok("result", "night", "--wait")


def test_an_ending_that_names_its_revision_ends_no_later_one(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    nightly = [*order("nightly", time.time() + 7200), *consortium.clearing]
    endings = [["token", "revoke", "weak"], ["schedule", "clear", "nightly"]]
    alder.token("read")
    alder.ok(*nightly)
    for ending in endings:
        alder.ok(*ending, "--revision", 1)
    token = alder.token("read", revision=2)
    alder.ok(*nightly, "--revision", 2)
    for has_lost_disk in (False, True):
        if has_lost_disk:
            alder.lose_disk()
            alder.start()
        for ending in endings:
            assert alder.answer(*ending, "--revision", 1).returncode == REFUSED
        alder.ok("--token-file", token, "audit")
    alder.ok("token", "revoke", "weak")
    assert alder.answer("--token-file", token, "audit").returncode != 0


def test_a_mistyped_name_never_passes_for_an_ending(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    for ending in (["token", "revoke", "acounts"], ["cancel", "nihgt"]):
        alder.kill()
        alder.start()
        assert [alder.answer(*ending).returncode for _ in range(2)] == [REFUSED] * 2


def test_a_backups_waiting_token_undoes_no_later_revocation(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    alder.ok("token", "new", "token")
    each(Node.kill, others)
    waiting = alder.run("token", "new", "token", "--revision", 2, "--timeout", 3)
    assert waiting.returncode == TIMEOUT, waiting
    alder.kill()
    backup = shutil.move(alder.folder / "data", consortium.root / "backup")
    token = shutil.copy(alder.folder / "token", consortium.root / "token")
    start([alder, *others])
    alder.ok("token", "revoke", "token")

    alder.lose_disk()
    shutil.move(backup, alder.folder / "data")
    shutil.copy(token, alder.folder / "token")
    start([alder])
    alder.ok("token", "new", "after-the-backups-vote")
    assert alder.answer("--token-file", token, "audit").returncode != 0


def test_a_node_that_is_catching_up_guesses_no_order_to_clear(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    alder.ok(*order("first", time.time() + 7200), *consortium.clearing)
    alder.back_up()
    start([alder])
    alder.ok(*order("second", time.time() + 7200), *consortium.clearing)
    each(Node.kill, nodes)
    alder.lose_disk()
    alder.start()
    alder.ok("status")
    assert alder.run("schedule", "clear", "--timeout", 2).returncode == TIMEOUT
    start(others)
    alder.ready()
    assert alder.json("schedule", "show", "first")["revision"] == 1


@contextmanager
def losing_the_first_endings_answer(node: Node, meanwhile: Callable[[], object]) -> Iterator[str]:
    """A proxy's address."""
    due = [meanwhile]

    class Proxy(BaseHTTPRequestHandler):
        def forward(self) -> None:
            with closing(HTTPConnection(*node.endpoint())) as line:
                line.request(self.command, self.path, headers=dict(self.headers))
                answer = line.getresponse()
                status, headers, body = answer.status, dict(answer.getheaders()), answer.read()
            if self.command == "DELETE" and status == 204 and due:
                due.pop()()
                status, body = 503, b'{"code": "pending", "message": "not yet"}'
            self.send_response(status)
            headers |= {"content-type": "application/json", "content-length": str(len(body))}
            for header in headers.items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_DELETE = forward

    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        Thread(target=proxy.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{proxy.server_port}"
        proxy.shutdown()
    assert not due


@pytest.mark.parametrize("client", ["command", "python"])
def test_a_clients_own_retry_ends_no_later_order(consortium: Consortium, client: str) -> None:
    alder, *_ = consortium.found()
    nightly = [*order("nightly", time.time() + 7200), *consortium.clearing]
    alder.ok(*nightly)
    token = alder.token("approve")
    with losing_the_first_endings_answer(alder, lambda: alder.ok(*nightly, "--revision", 2)) as url:
        if client == "command":
            done = alder.run("--url", url, "--token-file", token, "schedule", "clear")
            assert done.returncode == REFUSED, done
        else:
            with pytest.raises(Exception, match="revision 2"):
                Client(url, token.read_text().strip()).clear_schedule()
    assert alder.json("schedule", "show")["revision"] == 2


def test_a_numbered_revocation_acts_at_once_between_rosters(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = consortium.found()
    others = [birch, cedar, dogwood]
    token = alder.token("read").read_text().strip()
    old = alder.json("status")["roster"]
    with paused(alder):
        dogwood.ok("rotate-key")
        switch(consortium.propose(birch, "--replace", dogwood.card), others, others)
        each(Node.kill, [cedar, dogwood])
    assert soon(lambda: alder.json("status")["roster"] != old, PATIENCE)
    done = alder.run("token", "revoke", "weak", "--revision", 1, "--timeout", 5)
    assert done.returncode == TIMEOUT, done
    assert soon(lambda: call(alder, token, "GET", "/v1/results")[0] == 401, PATIENCE)


def test_a_numbered_clear_that_runs_again_ends_no_other_order(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.ok(*order("trial", time.time() + 7200), *consortium.clearing)
    for _ in range(2):
        alder.ok("schedule", "clear", "--revision", 1)
    alder.ok(*order("nightly", time.time() + 7200), *consortium.clearing)
    assert alder.answer("schedule", "clear", "--revision", 1).returncode == INVALID
    assert alder.answer("schedule", "clear").returncode == INVALID
    assert len(alder.json("schedule", "list")) == 1
    alder.ok("schedule", "clear", "nightly")


def test_a_clear_that_runs_again_ends_no_later_order(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    nightly = [*order("nightly", time.time() + 7200), *consortium.clearing]
    alder.ok(*nightly)
    alder.ok("schedule", "clear")
    alder.ok(*nightly, "--revision", 2)
    refused = alder.answer("schedule", "clear")
    assert refused.returncode == 4 and "`--revision 2`" in refused.stderr, refused
    with pytest.raises(RefusedError, match="revision 2"):
        Client.from_folder(alder.folder).clear_schedule("nightly")
    assert len(alder.json("schedule", "list")) == 1
    alder.ok("schedule", "clear", "--revision", 2)


def test_a_backups_waiting_token_undoes_no_repeated_revocation(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    token, backup = consortium.root / "feed.token", consortium.root / "backup"
    alder.ok("token", "new", "feed")
    alder.ok("token", "revoke", "feed")
    each(Node.kill, others)
    again = ["token", "new", "feed", "--allow", "read", "--revision", 2, "--out", token]
    assert alder.run(*again, "--timeout", 5).returncode == TIMEOUT
    alder.kill()
    shutil.copytree(alder.folder, backup, ignore=shutil.ignore_patterns("*.sock"))
    alder.lose_disk()
    start(nodes)
    alder.ok("token", "revoke", "feed")
    alder.kill()
    shutil.rmtree(alder.folder)
    backup.rename(alder.folder)
    start([alder])
    alder.ok("token", "new", "later")
    assert "feed" not in alder.ok("token", "list")


@pytest.mark.parametrize("command", ["roster", "upgrade"])
def test_a_withdrawal_that_runs_again_ends_no_later_rosters_approval(
    consortium: Consortium, package: Package, command: str
) -> None:
    alder, birch, cedar, _ = nodes = consortium.found()
    withdraw = [command, "withdraw", "--revision", 1]
    job = [*withdraw, "--under", alder.json("status")["roster"]]
    alder.ok(*job)
    birch.ok("rotate-key")
    switch(consortium.propose(birch, "--replace", birch.card), nodes[1:], nodes[1:])
    assert soon(lambda: alder.json("status")["roster"] != job[-1], PATIENCE)
    alder.ok("status", "--wait")
    token = alder.token("approve").read_text().strip()

    def is_refused() -> bool:
        tries = [job, withdraw, [*withdraw, "--under", "0" * 64]]
        return [alder.answer(*words).returncode for words in tries] == [4, INVALID, INVALID]

    def stands() -> bool:
        _, listed = call(alder, token, "GET", "/v1/decisions")
        (approval,) = [it for it in json.loads(listed) if it["kind"] == "roster"]
        return not approval["ended"]

    assert is_refused()
    if command == "roster":
        cedar.ok("rotate-key")
        alder.ok("roster", "approve", *consortium.propose(alder, "--replace", cedar.card))
    else:
        package.install(NEXT)
        stage([alder])
        approve([alder], ago=-3600)
    assert is_refused() and stands()
    alder.ok(*withdraw, "--under", alder.json("status")["roster"])
    assert not stands()
