"""Steps that several of these stories take."""

import http.client
import json
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from typing import Any

from consortium import PATIENCE, Consortium, Node, each, order, soon, switch, utc

HOUR, DAY = 3600, 86_400


def everyone(nodes: Sequence[Node], *arguments: object) -> None:
    each(lambda node: node.ok(*arguments), nodes)


def program(consortium: Consortium, source: str) -> list[object]:
    return ["--program", consortium.write("job.tw", source)]


def open_by_order(consortium: Consortium, nodes: Sequence[Node], *more: object) -> str:
    """Gives the name of a standing order's open night, whose cut-off is an hour away."""
    cutoff = time.time() + HOUR
    everyone(nodes, *order("night", cutoff, 120), *consortium.clearing, *more)
    everyone(nodes, "watch", night := utc("night-%F", cutoff), "--until", "open")
    return night


def change(
    consortium: Consortium, voters: Sequence[Node], leavers: Sequence[Node], names: Sequence[str]
) -> list[Node]:
    """A change of several members. Gives the voters that stay, and then the newcomers."""
    roster, newcomers = propose(consortium, voters[0], leavers, names)
    members = [*(node for node in voters if node not in leavers), *newcomers]
    switch(roster, voters, members)
    return members


def propose(
    consortium: Consortium, proposer: Node, leavers: Sequence[Node], names: Sequence[str]
) -> tuple[list[object], list[Node]]:
    """The next roster, and its newcomers, which have joined it and run."""
    newcomers = [consortium.add(name) for name in names]
    removals = [f"--remove={node.folder.name}" for node in leavers]
    roster = consortium.propose(proposer, *removals, *(f"--add={it.card}" for it in newcomers))
    for node in newcomers:
        node.ok("join", *roster)
        node.start()
    return roster, newcomers


def await_leaving(node: Node) -> None:
    assert soon(lambda: (node.json("status")["handover"] or {}).get("stage") == "left", PATIENCE)


def await_caught_up(node: Node, seconds: float = PATIENCE) -> bool:
    return soon(lambda: node.json("status")["readiness"] == "caught-up", seconds)


def restore(node: Node) -> None:
    """The node loses its disk, and catches up."""
    node.lose_disk()
    node.start()
    assert await_caught_up(node)


def rows(node: Node, night: str, table: str) -> Any:
    return node.json("result", night, "--wait")[table]["rows"]


def warnings(node: Node, night: str) -> list[str]:
    return [warning["kind"] for warning in node.json("report", night, "--wait")["warnings"]]


def secret_of(node: Node) -> str:
    return (node.folder / "token").read_text().strip()


def call(
    node: Node, token: str, method: str, path: str, body: object = None, **headers: str
) -> tuple[int, str]:
    """A request to the node's port. A body that is no text is sent as JSON."""
    sent = {name.replace("_", "-"): value for name, value in headers.items()}
    text = body if body is None or isinstance(body, str) else json.dumps(body)
    with closing(http.client.HTTPConnection(*node.endpoint(), timeout=PATIENCE)) as line:
        line.request(method, path, text, sent | {"Authorization": f"Bearer {token}"})
        answer = line.getresponse()
        return answer.status, answer.read().decode()


@contextmanager
def running(node: Node, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    """A command in the background, which is killed if it outlasts the block."""
    with subprocess.Popen(node.command(*arguments), stdin=subprocess.DEVNULL) as job:
        try:
            yield job
        finally:
            job.kill()


@contextmanager
def paused(*nodes: Node) -> Iterator[None]:
    processes = [node.process for node in nodes if node.process]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)
