#!/usr/bin/env python3
"""Times the commands, routes, Python calls and page of any `tidewater`, on four real nodes.

It runs a night by hand and one of a publisher's series, reads the second in every way, restores
a lost disk, and rehearses an upgrade. BOOKS is a folder of `tidewater lab generate --banks 4`.
It prints a table, in which a step that the binary lacks or refuses has the message. "Others wait"
is the longest that a small request to the same node took meanwhile. It needs Linux.
"""

import argparse
import csv
import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from urllib.parse import quote

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "processes"))

from consortium import Consortium, Node, each, soon, start, utc
from page import time_page
from watch import MIB, StepError, Watch, get, run

import tidewater

PARTS = ["hand", "series", "commands", "routes", "python", "reader", "page", "restore", "upgrade"]
FIRST = "nightly-2000-01-01"
CROWD = 64


class Benchmark:
    def __init__(self, root: Path, options: argparse.Namespace) -> None:
        self.root, self.books, self.options = root, options.books.resolve(), options
        self.catalogue = self.books / "catalogue.csv"
        with self.catalogue.open() as file:
            self.group = next(csv.DictReader(file))["group"]
        self.banks = sorted(book.stem for book in self.books.glob("bank-*.csv"))
        self.consortium = Consortium(root)
        manifest = subprocess.check_output([options.binary, "upgrade", "probe"])
        self.release = json.loads(manifest)["release"]
        self.consortium.binary = str(self.install(options.binary, self.release))
        self.reader, self.publisher = (Node(root / it, self.consortium.binary) for it in "rp")
        self.terms = [*options.terms.split(), "--currency", "USD"]
        if self.release >= 7 and "--concentrated-above" not in self.terms:
            self.terms += ["--concentrated-above", "none"]
        self.floor = {"concentrated_above": "none"} if self.release >= 7 else {}
        self.terms += ["--readers", root / "readers.csv"]

    def install(self, binary: str, release: int) -> Path:
        path = self.root / "lib" / str(release) / "tidewater"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.unlink(missing_ok=True)
        return Path(shutil.copy(shutil.which(binary) or binary, path))

    def begin(self) -> None:
        """Founds the consortium, or starts the one that an earlier run has left in the folder."""
        if (self.root / "listener").exists():
            start([self.consortium.adopt(bank) for bank in self.banks])
        else:
            self.found()
        self.nodes = self.consortium.nodes
        self.node = self.nodes[0]
        self.via = ["--via", (self.root / "listener").read_text()]
        self.watch = Watch(self.node, self.options.out, self.options.against)

    def found(self) -> None:
        nodes, listener = self.consortium.found(self.banks), self.consortium.free_address()
        nodes[0].configure(filers=f'{{listen = "{listener}"}}')
        for node in nodes:
            node.kill()
            node.configure(compute_threads="4")
        start(nodes)
        roster = ["--roster", nodes[0].json("status")["roster"]]
        header, row = self.reader.ok("reader", "init", "supervisor", *roster).splitlines()
        self.consortium.write("readers.csv", f"{header},gets\n{row},{self.options.gets}\n")
        self.consortium.write("p.json", self.publisher.ok("publisher", "init", "office", *roster))
        self.consortium.write("listener", f"http://{listener}")

    def book(self, node: Node) -> Path:
        return self.books / f"bank-{self.nodes.index(node):03}.csv"

    def gross(self, node: Node) -> str:
        """A range for the gross of its book."""
        with self.book(node).open() as file:
            gross = sum(abs(float(row["amount"])) for row in csv.DictReader(file))
        return f"{gross / 5:.0f}..{gross * 5:.0f}"

    def layout(self, node: Node) -> Path:
        text = f"currency = USD\ngross = {self.gross(node)}\n"
        return self.consortium.write(f"{node.folder.name}.layout", text)

    def command(self, name: str, *arguments: object, by: Node | None = None) -> bool:
        """Times a command. Its name is its first arguments."""
        words = [self.latest() if word == "NIGHT" else word for word in name.split()]
        return self.watch.time(name, partial(run, by or self.node, *words, *arguments))

    def at_all(self, name: str, arguments: Callable[[Node], list[object]]) -> None:
        """Times a command at all banks at once. The later steps need it."""
        work = lambda: each(lambda node: run(node, *arguments(node)), self.nodes)[0]  # noqa: E731
        if not self.watch.time(f"{name}, at all", work):
            raise SystemExit(f"{name} failed")

    def latest(self) -> str:
        return str(json.loads(get(self.node, "/v1/results"))[-1]["name"])

    def note_archive(self, name: str) -> None:
        time.sleep(self.options.settle)
        folders = [it for it in (self.node.folder / "data").iterdir() if it.is_dir()]
        for kind, is_archive in [("archive", True), ("rest of the disk", False)]:
            own = [it for it in folders if (it.name == "archive") == is_archive]
            blocks = sum(file.stat().st_blocks for it in own for file in it.rglob("*"))
            self.watch.note(f"the {kind} {name}", f"{blocks * 512 / MIB:,.0f} MiB")

    def hand(self) -> None:
        job, book = ["--catalogue", self.catalogue, *self.terms], self.book(self.node)
        self.command("approve", FIRST, *job, "--yes")
        self.command("terms", FIRST, "--out", self.root / "terms", by=self.nodes[1])
        self.at_all("approve", lambda _: ["approve", FIRST, *job, "--yes"])
        self.command("check --session", FIRST, book)
        client = tidewater.Client.from_folder(self.node.folder)
        self.watch.time("Python: check", lambda: client.check(FIRST, book))
        self.at_all("submit", lambda node: ["submit", FIRST, self.book(node)])
        self.command("receipt", FIRST)
        self.command("status")
        each(lambda node: node.answer("cutoff", FIRST), self.nodes)
        self.at_all("result --wait", lambda _: ["result", FIRST, "--wait"])
        self.command("report", FIRST)
        self.note_archive("after one night")

    def series(self) -> None:
        layouts = {node: self.layout(node) for node in self.nodes}
        cutoff = time.time() + self.options.lead
        order = ["schedule", "set", "nightly", "--cutoff", utc("%T UTC", cutoff), "--yes"]
        order += ["--publisher", self.root / "p.json", "--allow", "limits,cells", *self.terms]
        self.at_all("schedule set", lambda node: [*order, "--layout", layouts[node]])

        def publish(revision: int, catalogue: Path, code: int) -> object:
            tables = ["--revision", revision, "--catalogue", catalogue, *self.via]
            return run(self.publisher, "publish", "nightly", *tables, codes=(code,))

        self.watch.time("publish, which needs reviews", partial(publish, 1, self.catalogue, 4))
        review = ["schedule", "review", "nightly", "--revision", 1, "--yes"]
        self.at_all("schedule review", lambda _: review)
        self.watch.time("publish, until in force", partial(publish, 1, self.catalogue, 0))
        self.command("publisher status nightly", *self.via, by=self.publisher)
        out = lambda node: ["--out", node.folder.with_suffix(".night")]  # noqa: E731
        self.at_all("night", lambda node: ["night", "nightly", self.book(node), *out(node)])
        self.watch.note("night, after its cut-off", {"s": time.time() - cutoff})
        self.note_archive("after two nights")
        longer = self.consortium.write("longer.csv", self.catalogue.read_text() + "new,new,1.00\n")
        self.watch.time("publish a new cell", partial(publish, 2, longer, 0))
        self.command("schedule review nightly --revision 2 --yes")
        self.note_archive("after another publication")

    def commands(self) -> None:
        out = self.root / "out"
        for name in ["status", "doctor", "results", "audit", "kept", "schedule show", "token list"]:
            self.command(name)
        for name in ["result NIGHT", "result NIGHT --table groups", "--json result NIGHT"]:
            self.command(name)
        self.command("result NIGHT --out", out)
        self.command("verify", out)
        self.command("receipt NIGHT --proof", out / "proof.json")
        self.command("verify --book", self.book(self.node), out / "proof.json")
        for choice in ["", " --show groups", " --show groups --sort use", " --nights 2"]:
            self.command(f"report NIGHT{choice}")
        self.command("report NIGHT --search", self.group)
        self.command("report NIGHT --show all --search", self.group[0])
        self.command("report NIGHT --group", self.group)
        self.command("report NIGHT --show all --out", out / "report.csv")
        self.command("report NIGHT --out", out / "report.xlsx")
        sample = [self.book(self.node), "--catalogue", self.catalogue, "--currency", "USD"]
        self.command("layout new", *sample, "--gross", self.gross(self.node), "--out", out / "own")

    def routes(self) -> None:
        """Each `GET` in the node's own description. The commands use the other methods."""
        known = {"name": self.latest(), "table": "cells", "prefix": "nightly", "revision": 1}
        for route, methods in json.loads(get(self.node, "/v1/openapi.json"))["paths"].items():
            owners = ("/v1/tokens", "/v1/records", "/v1/sessions/{name}/saved")
            if "get" in methods and not route.startswith(owners):
                try:
                    path = route.format(version=1, **known)
                except KeyError:
                    continue
                self.watch.time(f"GET {route}", partial(get, self.node, path))
        for part in ["report.xlsx", "tables/cells", f"report?search={quote(self.group)}"]:
            path = f"/v1/results/{known['name']}/{part}"
            self.watch.time(f"{CROWD} of {part.split('=')[0]}", partial(self.crowd, path))

    def crowd(self, path: str) -> None:
        with ThreadPoolExecutor(CROWD) as pool:
            list(pool.map(lambda _: len(get(self.node, path)), range(CROWD)))

    def python(self) -> None:
        client, night = tidewater.Client.from_folder(self.node.folder), self.latest()
        out = self.root / "python"
        calls = {
            "status": client.status,
            "summary": client.summary,
            "result": client.result,
            "result, in pandas": lambda: [client.result()[it].to_pandas() for it in ["groups"]],
            "report, in pandas": lambda: client.report().table.to_pandas(),
            "report of every group": lambda: client.report(show="groups"),
            "save_result": partial(client.save_result, night, out),
            "save_report": partial(client.save_report, night, out / "report.xlsx"),
            "receipt": partial(client.receipt, night),
            "preview": partial(client.preview, "other", self.catalogue, **self.floor),
            "publication": partial(client.publication, "nightly", 1),
        }
        for name, call in calls.items():
            self.watch.time(f"Python: {name}", call)

    def fetch(self) -> None:
        out = self.root / "read"
        self.command("reader fetch NIGHT --wait --out", out, *self.via, by=self.reader)
        self.watch.time("verify, by a reader", partial(run, self.reader, "verify", out))

    def page(self) -> None:
        with tempfile.TemporaryDirectory(dir=self.root, ignore_cleanup_errors=True) as profile:
            time_page(self.watch, self.node, Path(profile), self.group)

    def restore(self) -> None:
        night = self.latest()
        before = self.node.json("report", night)["rows"]
        self.node.lose_disk()
        self.node.start()
        self.command("status --wait")
        self.watch.time(
            "result --wait, restored", partial(run, self.node, "result", night, "--wait")
        )
        self.command("recover --key", self.node.folder / "keys" / "recovery.secret")

        def compare() -> None:
            if self.node.json("report", night)["rows"] != before:
                raise StepError("the restored report has other rows")

        self.watch.time("report, restored", compare)

    def upgrade(self) -> None:
        if not (lab := shutil.which(f"{self.options.binary}-lab")):
            return self.watch.note("upgrade", "it needs tidewater-lab beside the binary")
        following = self.release + 1
        self.install(lab, following)
        self.at_all("upgrade stage", lambda _: ["upgrade", "stage", following])
        now = ["--at", utc("%FT%TZ", self.node.json("status")["now_unix_ms"] / 1000), "--force"]
        self.at_all("upgrade approve", lambda _: ["upgrade", "approve", following, *now])
        self.at_all("upgrade wait", lambda _: ["upgrade", "wait", following])
        soon(lambda: self.node.run("results").returncode == 0, 60)
        self.watch.time("report, upgraded", partial(run, self.node, "report", self.latest()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("books", type=Path, metavar="BOOKS")
    add("--binary", default="tidewater")
    add("--terms", default="", help="more options of the job, such as --cold")
    add("--gets", default="nets", help="what the reader gets")
    add("--lead", type=int, default=30, help="seconds from the order to the series' cut-off")
    add("--settle", type=int, default=5, help="seconds before the disk is measured")
    add("--parts", default=",".join(PARTS), help="of %(default)s")
    add("--folder", type=Path, help="keep the nodes here, or go on with those that are")
    add("--out", type=Path, help="save the figures as JSON")
    add("--against", type=Path, help="such a file, to compare with")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        root = (options.folder or Path(scratch)).resolve()
        root.mkdir(parents=True, exist_ok=True)
        benchmark = Benchmark(root, options)
        try:
            benchmark.begin()
            for part in options.parts.split(","):
                getattr(benchmark, "fetch" if part == "reader" else part)()
        finally:
            for node in benchmark.consortium.nodes:
                node.kill()


if __name__ == "__main__":
    main()
