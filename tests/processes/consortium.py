"""Real nodes on loopback, run by the `tidewater` binary on PATH."""

import json
import os
import re
import shutil
import socket
import subprocess
import tarfile
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from codes import UNAVAILABLE

T = TypeVar("T")
Done = subprocess.CompletedProcess[str]

BANKS = ["alder", "birch", "cedar", "dogwood"]
CATALOGUE = "cell,group,limit\nacme/fx,acme,1000.00\nzen/fx,zen,250.00\n"
RECORDED = Path(__file__).parent.parent / "golden" / "folders"
LAYOUT = Path(__file__).parent / "layout.txt"
"""For books from 10.00 to 999.00, in dollars."""
PATIENCE = 180
"""Seconds for a step that is not in question."""


def each(function: Callable[["Node"], T], nodes: Sequence["Node"]) -> list[T]:
    with ThreadPoolExecutor(len(nodes)) as pool:
        return list(pool.map(function, nodes))


def soon(condition: Callable[[], object], seconds: float, step: float = 0.2) -> bool:
    """Whether `condition` comes to hold within that time."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(step)
    return True


def utc(form: str, seconds: float) -> str:
    return time.strftime(form, time.gmtime(seconds))


def order(
    prefix: str, cutoff: float, lead_minutes: int = 1, layout: Path | None = LAYOUT
) -> list[object]:
    """The command that sets a standing order, but for its job."""
    when = ["--cutoff", utc("%T UTC", cutoff), "--lead-minutes", lead_minutes]
    return ["schedule", "set", prefix, *when, *(["--layout", layout] if layout else []), "--yes"]


class Node:
    """A bank's folder, and the process that serves it."""

    def __init__(self, folder: Path, binary: str) -> None:
        self.binary = binary
        self.folder = folder
        self.card = folder / "card.json"
        self.log = folder.with_suffix(".log")
        self.process: subprocess.Popen[bytes] | None = None

    def command(self, *arguments: object) -> list[str]:
        return [self.binary, "--folder", str(self.folder), *map(str, arguments)]

    def run(self, *arguments: object) -> Done:
        return subprocess.run(
            self.command(*arguments),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=PATIENCE,
        )

    def answer(self, *arguments: object) -> Done:
        """Runs a command, and again while the node is unavailable."""
        deadline = time.monotonic() + PATIENCE
        while (done := self.run(*arguments)).returncode == UNAVAILABLE:
            assert time.monotonic() < deadline, done
            time.sleep(0.3)
        return done

    def ok(self, *arguments: object) -> str:
        done = self.answer(*arguments)
        assert done.returncode == 0, done
        return done.stdout

    def json(self, *arguments: object) -> Any:
        return json.loads(self.ok("--json", *arguments).splitlines()[-1])

    def token(self, *rights: str, revision: int | None = None) -> Path:
        """The file of a new token with only these rights."""
        path = self.folder.with_suffix(".token")
        options = [*(f"--allow={right}" for right in rights), "--out", path]
        self.ok("token", "new", "weak", *options, *(["--revision", revision] if revision else []))
        return path

    def endpoint(self) -> tuple[str, int]:
        host, port = (self.folder / "endpoint").read_text().strip().split(":")
        return host, int(port)

    def let_go(self) -> "Node":
        """Lets an upgrade interrupt whatever is open under the node's roster."""
        roster = self.ok("roster", "fingerprint").strip()
        nights = json.loads(self.run("--json", "upgrade", "--check").stdout)["open_sessions"]
        self.configure(may_interrupt=json.dumps([roster, *nights]))
        return self

    def configure(self, **settings: str) -> None:
        """Sets top-level keys of `node.toml` to these TOML values."""
        path = self.folder / "node.toml"
        text = path.read_text()
        for key, value in settings.items():
            text = f"{key} = {value}\n" + re.sub(rf"(?m)^{key} = .*\n", "", text)
        path.write_text(text)

    def start(self) -> None:
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.command("node"), stdout=log, stderr=log)

    def ready(self) -> None:
        """Waits until it takes commands. It may not have caught up."""
        self.ok("status", "--wait", "--until", "active", "--timeout", 30)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def session(self, name: str) -> dict[str, Any]:
        """What the status says of it, if anything."""
        return next((own for own in self.json("status")["sessions"] if own["name"] == name), {})

    def back_up(self) -> None:
        """Stops the node, and copies `data/`."""
        self.kill()
        shutil.copytree(self.folder / "data", self.folder.with_suffix(".backup"))

    def lose_disk(self) -> None:
        """Stops the node. `data/` is then its backup, or else gone."""
        self.kill()
        shutil.rmtree(self.folder / "data")
        if (backup := self.folder.with_suffix(".backup")).exists():
            shutil.copytree(backup, self.folder / "data")


class Consortium:
    """The nodes under one folder."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.binary = "tidewater"
        self.nodes: list[Node] = []
        # An address for each process, so that none takes the port of another's stopped node.
        self.host = socket.inet_ntoa((0x7F40_0000 + os.getpid()).to_bytes(4, "big"))
        self.ports = iter(range(8200, 9000))
        # For a bank behind a relay, the address on its card and the one that it listens on.
        self.relayed: dict[str, tuple[str, str]] = {}
        self.catalogue = self.write("catalogue.csv", CATALOGUE)

    @property
    def currency(self) -> list[object]:
        return ["--currency", "USD"]

    @property
    def no_floor(self) -> list[object]:
        return ["--concentrated-above", "none"]

    @property
    def clearing(self) -> list[object]:
        return ["--catalogue", self.catalogue, *self.currency]

    def write(self, name: str, text: str) -> Path:
        path = self.root / name
        path.write_text(text)
        return path

    def book(self, amount: str) -> Path:
        return self.write(f"book-{amount}.csv", f"cell,amount\nacme/fx,{amount}\n")

    def free_address(self) -> str:
        """One that is free for both UDP and TCP."""
        for port in self.ports:
            with socket.socket(type=socket.SOCK_DGRAM) as udp, socket.socket() as tcp:
                try:
                    udp.bind((self.host, port))
                    tcp.bind((self.host, port))
                except OSError:
                    continue
                return f"{self.host}:{port}"
        raise OSError("no port is free")

    def adopt(self, folder: str) -> Node:
        self.nodes.append(Node(self.root / folder, self.binary))
        return self.nodes[-1]

    def add(self, name: str) -> Node:
        node, at = self.adopt(name), self.free_address()
        card, listen = self.relayed.get(name, (at, at))
        node.ok(
            "init", "--name", name, "--address", card, "--listen", listen, "--api", at, "--plain"
        )
        node.configure(compute_threads="2")
        return node

    def found(self, banks: Sequence[str] = BANKS) -> list[Node]:
        nodes = [self.add(name) for name in banks]
        path = self.root / "roster.json"
        nodes[0].ok("roster", "new", "--name", "test", "--out", path, *(n.card for n in nodes))
        for node in nodes:
            node.ok("join", *named(node, path))
        start(nodes)
        return nodes

    def admit_filers(
        self, count: int, carrier: Node
    ) -> tuple[list[Node], list[object], list[object]]:
        """Gives the filers, the option that registers them, and the command that files a book."""
        listener = self.free_address()
        carrier.kill()
        carrier.configure(filers=f'{{listen = "{listener}"}}')
        start([carrier])
        pins = ["--roster", carrier.json("status")["roster"], "--prefix", "night-"]
        pins += ["--layout", LAYOUT]
        funds = [self.adopt(f"fund-{number}") for number in range(count)]
        seats = [fund.ok("filer", "init", fund.folder.name, *pins).splitlines() for fund in funds]
        register = "\n".join([*seats[0][:-1], *(seat[-1] for seat in seats), ""])
        file = ["filer", "submit", self.book("111.00"), "--via", f"http://{listener}"]
        return funds, ["--register", self.write("register.csv", register)], file

    def unpack(self, case: str) -> list[Node]:
        """Folders that a released binary wrote. Their nodes need the `own_network` fixture."""
        with tarfile.open(RECORDED / f"{case}.tar.xz") as tar:
            tar.extraction_filter = getattr(tarfile, "fully_trusted_filter", None)
            tar.extractall(self.root)
        nodes = [self.adopt(name) for name in BANKS]
        # From the seventh release on, no binary knows a flag day.
        marker = nodes[0].folder / "release"
        is_recent = marker.exists() and int(marker.read_text()) >= 7
        return nodes if is_recent else [node.let_go() for node in nodes]

    def propose(self, proposer: Node, *change: object) -> list[object]:
        """The next roster, as arguments of `roster approve` and `join`."""
        path = self.root / f"roster-after-{proposer.json('status')['roster']}.json"
        proposer.ok("roster", "change", *change, "--out", path)
        return named(proposer, path)

    def rotate(self, node: Node, members: Sequence[Node]) -> object:
        """A change of roster, in which only that node's key changes. Gives the roster's file."""
        node.ok("rotate-key")
        roster = self.propose(node, "--replace", node.card)
        switch(roster, members, members)
        return roster[0]

    def replace(self, leaver: Node, name: str, running: Sequence[Node]) -> list[Node]:
        """A change of roster, in which a newcomer takes that place. Gives the running members."""
        newcomer = self.add(name)
        members = [*(node for node in running if node is not leaver), newcomer]
        change = ["--remove", leaver.folder.name, "--add", newcomer.card]
        roster = self.propose(members[0], *change)
        newcomer.ok("join", *roster)
        newcomer.start()
        switch(roster, running, members)
        return members

    def open(self, name: str, nodes: Sequence[Node], job: Iterable[object] = ()) -> None:
        terms = list(job) or self.clearing
        each(lambda node: node.ok("approve", name, *terms, "--yes"), nodes)

    def file(self, name: str, nodes: Sequence[Node], book: Path | None = None) -> None:
        path = book or self.book("300.00")
        each(lambda node: node.ok("submit", name, path), nodes)

    def finish(self, name: str, nodes: Sequence[Node]) -> None:
        each(lambda node: node.answer("cutoff", name), nodes)
        each(lambda node: node.ok("result", name, "--wait"), nodes)

    def night(
        self, name: str, nodes: Sequence[Node], job: Iterable[object] = (), book: Path | None = None
    ) -> None:
        self.open(name, nodes, job)
        self.file(name, nodes, book)
        self.finish(name, nodes)


def named(node: Node, roster: Path) -> list[object]:
    return [roster, "--fingerprint", node.ok("roster", "fingerprint", roster).strip()]


def start(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.start()
    each(Node.ready, nodes)


def switch(roster: Sequence[object], voters: Sequence[Node], members: Sequence[Node]) -> None:
    """The voters approve a roster, and these members of it come to serve it."""
    each(lambda node: node.ok("roster", "approve", *roster), voters)
    each(lambda node: node.ok("roster", "wait", roster[0]), members)
    each(Node.ready, members)
