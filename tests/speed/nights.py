#!/usr/bin/env python3
"""Runs three nights of a publisher's series with a reader, and calculates whether thirty fit.

BOOKS is a folder of `tidewater lab generate --banks 7 --register-shaped GROUPS`. Its identifiers
are made as long as a register's, and shuffled. Before each night the publisher changes a hundredth
of the limits, and adds cells at random places. The script moves the clock, so each night is a
day's. Every cell's alert is compared with plain integers. At the end it rehearses an upgrade.

The calculation takes what approval asks among 100 members, and adds thirty times the largest growth
of any archive. It exits 1 if that does not fit. It needs Linux, pytest and a C compiler.
"""

import argparse
import csv
import hashlib
import json
import random
import subprocess
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path

import pytest
from interfaces import Benchmark
from watch import MIB, run

from clock import Clock  # isort: skip
from consortium import Node, each, utc  # isort: skip

DAY = 86_400
HOUR = 3600
NIGHTS = 30
MEMBERS = 100
RECORD_BYTES = 11
"""What each bank's record takes of every member's archive, for each cell or group in breach."""
PUBLICATIONS_BYTES = 1 << 30
"""The most that a node keeps of the publications that no night needs."""


def cents(amount: str) -> int:
    return int(amount.replace(".", ""))


def rows_of(path: Path) -> list[list[str]]:
    with path.open() as file:
        return list(csv.reader(file))[1:]


def write(path: Path, header: str, rows: list[list[str]]) -> None:
    path.write_text(f"{header}\n" + "".join(",".join(row) + "\n" for row in rows))


def lengthen(books: Path, to: Path) -> None:
    """Copies the books and their catalogue, with identifiers of 22 characters in random order."""

    def long(name: str) -> str:
        return hashlib.sha256(name.encode()).hexdigest()[:22]

    to.mkdir()
    catalogue = [[long(c), long(g), limit] for c, g, limit in rows_of(books / "catalogue.csv")]
    write(to / "catalogue.csv", "cell,group,limit", sorted(catalogue))
    for book in books.glob("bank-*.csv"):
        write(to / book.name, "cell,amount", [[long(c), amount] for c, amount in rows_of(book)])


def in_breach(table: Path, column: str) -> set[str]:
    with table.open() as file:
        return {row[column] for row in csv.DictReader(file) if row["alert"] == "1"}


def taken(folder: Path) -> int:
    """Files come and go meanwhile, which `du` only warns of."""
    done = subprocess.run(["du", "-s", "-B1", folder], capture_output=True, text=True)
    return int(done.stdout.split()[0])


class Series(Benchmark):
    def __init__(self, root: Path, options: argparse.Namespace, clock: Clock) -> None:
        super().__init__(root, options)
        self.clock, self.random = clock, random.Random(1)
        self.rows = rows_of(self.catalogue)
        self.nets: Counter[str] = Counter()
        for book in self.books.glob("bank-*.csv"):
            for cell, amount in rows_of(book):
                self.nets[cell] += cents(amount)

    def archives(self) -> list[int]:
        time.sleep(self.options.settle)
        return [taken(node.folder / "data" / "archive") for node in self.nodes]

    def order(self) -> None:
        order = ["schedule", "set", "nightly", "--cutoff", "18:00 UTC", "--yes", *self.terms]
        order += ["--publisher", self.root / "p.json", "--allow", "limits,cells"]
        self.at_all("schedule set", lambda node: [*order, "--layout", self.layout(node)])

    def publish(self, revision: int) -> None:
        if revision > 1:
            for row in self.random.sample(self.rows, len(self.rows) // 100):
                row[2] = f"{cents(row[2]) // 100 + 1}.00"
            new = [f"new-{revision}-{at:016}" for at in range(len(self.rows) // 10_000)]
            for name in new:
                self.rows.insert(self.random.randrange(len(self.rows)), [name, name, "1.00"])
            write(self.catalogue, "cell,group,limit", self.rows)
        tables = ["--revision", revision, "--catalogue", self.catalogue, *self.via]
        publish = partial(run, self.publisher, "publish", "nightly", *tables)
        if revision == 1:
            self.watch.time("publish, which needs reviews", partial(publish, codes=(4,)))
            review = ["schedule", "review", "nightly", "--revision", 1, "--yes"]
            self.at_all("schedule review", lambda _: review)
        if not self.watch.time(f"publish {revision}, until in force", publish):
            raise SystemExit("the publication is not in force")

    def night(self, cutoff: float) -> int:
        """Runs and checks one, and returns its breaches."""
        name = utc("nightly-%F", cutoff)
        self.clock.set(cutoff - 6 * HOUR, self.nodes)

        def file(node: Node) -> None:
            while node.session(name).get("phase") != "open":
                time.sleep(1)
            run(node, "submit", name, self.book(node))

        if not self.watch.time(f"{name}: approve and submit", lambda: each(file, self.nodes)):
            raise SystemExit("a book has no receipt")
        self.clock.jump(cutoff, self.nodes)
        out = lambda node: ["--out", node.folder.with_suffix(".night")]  # noqa: E731
        self.at_all(
            f"{name}: night", lambda node: ["night", "nightly", self.book(node), *out(node)]
        )
        self.fetch()

        result = self.node.folder.with_suffix(".night")
        alerts = in_breach(next(result.rglob("cells.csv")), "cell")
        if alerts != {c for c, _, limit in self.rows if abs(self.nets[c]) > cents(limit)}:
            raise SystemExit(f"{name} has other alerts than plain integers give")
        return len(alerts) + len(in_breach(next(result.rglob("groups.csv")), "group"))

    def approval(self) -> int:
        """The disk that approval asks for the last night among 100 members."""
        terms = self.root / "terms"
        run(self.node, "terms", self.latest(), "--out", terms)
        tables = [it for it in terms.glob("*.csv") if it.name != "readers.csv"]
        options = [word for table in tables for word in ("--table", table)]
        explain = ["--json", "program", "explain", terms / "program.tw", *options]
        explain += ["--readers", terms / "readers.csv", "--banks", MEMBERS]
        facts = json.loads(subprocess.check_output(self.node.command(*explain)))
        # It also asks room for one more night's figures and terms. Their text is longer.
        further = 9 * facts["figures"] + sum(table.stat().st_size for table in tables)
        return int(facts["footprint"]["disk"] + further)

    def nights(self, midnight: float) -> bool:
        """Says whether thirty fit."""
        self.order()
        sizes, breaches = [self.archives()], 0
        for day in range(3):
            if day > 0:
                self.clock.set(midnight + day * DAY + HOUR, self.nodes)
            self.publish(day + 1)
            sizes.append(self.archives())
            breaches = max(breaches, self.night(midnight + day * DAY + 18 * HOUR))
            sizes.append(self.archives())
            self.watch.note(f"the largest archive after night {day + 1}", mib(max(sizes[-1])))

        def growth(*steps: int) -> int:
            pairs = (zip(sizes[step - 1], sizes[step], strict=True) for step in steps)
            return max(after - before for pair in pairs for before, after in pair)

        records = RECORD_BYTES * breaches * (MEMBERS - len(self.nodes))
        # The last night's publication and the one in force may be kept besides.
        publications = min((NIGHTS - 1) * growth(3, 5), PUBLICATIONS_BYTES + 2 * growth(1))
        parts = {
            f"approval among {MEMBERS}": self.approval(),
            "the archive after the first night": max(sizes[2]),
            f"{NIGHTS - 1} further nights of {mib(growth(4, 6))}": (NIGHTS - 1) * growth(4, 6),
            f"further banks' records of {breaches:,} breaches a night": NIGHTS * records,
            f"further publications of {mib(growth(3, 5))}": publications,
        }
        for name, size in [*parts.items(), ("all of those", sum(parts.values()))]:
            self.watch.note(name, mib(size))
        return sum(parts.values()) <= self.options.free_gib * (1 << 30)


def mib(size: int) -> str:
    return f"{size / MIB:,.0f} MiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("books", type=Path, metavar="BOOKS")
    add("--binary", default="tidewater", help="with tidewater-lab beside it, for the upgrade")
    add("--terms", default="--concentrated-above 1000000", help="more options of the job")
    add("--free-gib", type=float, default=23.5, help="the free disk of a member's machine")
    add("--settle", type=int, default=15, help="seconds before the disk is measured")
    add("--folder", type=Path, help="make the nodes' folders in this one")
    add("--out", type=Path, help="save the figures as JSON")
    parser.set_defaults(gets="group-nets", against=None)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as scratch,
        pytest.MonkeyPatch.context() as environment,
    ):
        root = Path(scratch).resolve()
        lengthen(options.books, root / "books")
        options.books = root / "books"
        clock, midnight = Clock(environment, root), (time.time() // DAY + 1) * DAY
        clock.move(midnight + HOUR)
        series = Series(root, options, clock)
        try:
            series.begin()
            fits = series.nights(midnight)
            series.upgrade()
        finally:
            for node in series.consortium.nodes:
                node.kill()
    print(f"{NIGHTS} nights {'fit' if fits else 'DO NOT fit'} {options.free_gib} GiB")
    raise SystemExit(not fits)


if __name__ == "__main__":
    main()
