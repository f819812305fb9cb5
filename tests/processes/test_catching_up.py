"""A node that is being restored answers as a sound one does, or has the request tried again."""

import http.client
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from codes import TIMEOUT, UNAVAILABLE
from consortium import PATIENCE, Consortium, Node, order, soon, start, utc
from steps import HOUR, await_caught_up, everyone
from test_recovery import key_of, recover

SESSIONS = ["done", "open", "alone", "theirs"]


def get(node: Node, path: str) -> tuple[int, bytes]:
    """A request of the owner's, since no token is confirmed before the node has caught up."""
    with closing(http.client.HTTPConnection("node")) as line:
        line.sock = socket.socket(socket.AF_UNIX)
        line.sock.settimeout(PATIENCE)
        line.sock.connect(str(node.folder / "admin.sock"))
        line.request("POST" if path.endswith("/terms") else "GET", path)
        answer = line.getresponse()
        return answer.status, answer.read()


def every_path(node: Node, **values: str) -> list[str]:
    """Each route that reads, for each of the sessions."""
    routes = json.loads(get(node, "/v1/openapi.json")[1])["paths"]
    reading = [route for route, methods in routes.items() if "get" in methods]
    reading.append("/v1/sessions/theirs/terms")
    # A version is one disk's number for a book, so its absence tells the job to send again.
    reading.remove("/v1/sessions/{name}/submissions/{version}")
    return sorted({route.format(name=name, **values) for route in reading for name in SESSIONS})


def start_alone(node: Node) -> None:
    node.start()
    assert soon(lambda: node.run("status").returncode == 0, PATIENCE)


def test_no_route_and_no_repeat_is_refused_for_good_during_a_restore(
    consortium: Consortium,
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    key_of(alder)
    consortium.rotate(birch, nodes)
    cutoff, book = time.time() + 20 * HOUR, consortium.book("300.00")
    ordering = [*order("nightly", cutoff), *consortium.clearing]
    everyone(nodes, *ordering)
    consortium.night("done", nodes)
    timed = [*consortium.clearing, "--cutoff", utc("%FT%TZ", cutoff)]
    consortium.open("open", nodes, timed)
    alder.ok("submit", "open", book)
    consortium.open("alone", [alder])
    consortium.open("theirs", [birch])
    birch.ok("rotate-key")
    roster = consortium.propose(birch, "--replace", birch.card)
    birch.ok("roster", "approve", *roster)
    decisions = [
        ordering,
        ["schedule", "holidays", "nightly", "--add", "2099-01-01"],
        ["approve", "open", *timed, "--yes"],
        ["approve", "theirs", "--proposed-by", "birch", "--yes"],
        ["extend", "open", "--to", utc("%FT%TZ", cutoff + HOUR)],
        ["cutoff", "alone"],
        ["cutoff", "done"],
        ["roster", "approve", *roster],
        ["submit", "done", book],
        ["submit", "open", book],
    ]
    commands = [[*it, "--timeout", 2] for it in decisions]
    for command in decisions:
        alder.ok(*command)
    values = {"prefix": "nightly", "version": "1", "revision": "1", "table": "groups"}
    paths = every_path(alder, **values, fingerprint=str(roster[2]), digest="0" * 64, id="0" * 64)
    served = [path for path in paths if get(alder, path)[0] == 200]
    assert len(served) > 40

    def final_refusals() -> list[object]:
        with ThreadPoolExecutor(4) as pool:
            ends = list(pool.map(lambda command: alder.run(*command), commands))
        answers = {path: get(alder, path) for path in served}
        refused = {path: body for path, (status, body) in answers.items() if 400 <= status < 500}
        return [
            *(done for done in ends if done.returncode not in (0, UNAVAILABLE, TIMEOUT)),
            *(it for it in refused.items() if json.loads(it[1])["code"] != "not-yet"),
        ]

    for node in nodes:
        node.kill()
    alder.lose_disk()
    start_alone(alder)
    assert final_refusals() == [], "it is cut off"
    start(nodes[1:])
    assert final_refusals() == [], "it is catching up"
    assert await_caught_up(alder)
    assert final_refusals() == [], "it has caught up"
    recover(alder)
    assert final_refusals() == [], "it has recovered"


def test_a_new_policy_denies_no_book_that_an_old_disk_lacks(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes, [*consortium.clearing, "--disclose", "cells"])
    alder.back_up()
    start([alder])
    alder.ok(*(submit := ["submit", "monday", consortium.book("300.00")]))
    for node in nodes:
        node.kill()
    alder.lose_disk()
    alder.configure(policy='{disclose = ["groups"]}')
    start_alone(alder)
    assert alder.run(*submit, "--timeout", 1).returncode in (UNAVAILABLE, TIMEOUT)
    start(nodes[1:])
    assert "still counts" in alder.answer(*submit).stderr
