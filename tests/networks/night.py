#!/usr/bin/env python3
"""Times clearing nights of the `tidewater` on PATH over real kernel TCP. It needs root and squid.

`--tcp` says how many banks have no UDP of their own, and `--way` what they have instead.

    direct   a door, and TCP to every other
    proxy    outbound TCP through squid; two such banks meet at a third
    gateway  outbound TCP through squid, to their own gateway only

It prints one line of JSON for each night. Without `--tcp` it also runs 0.5.0, for a comparison.
"""

import argparse
import csv
import json
import os
import sys
import tempfile
import time
from collections import Counter
from dataclasses import asdict, fields
from decimal import Decimal
from pathlib import Path
from subprocess import DEVNULL
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "processes"))

import consortium
from consortium import Node, each, soon
from sites import Conditions, Sites


def spread(banks: int, count: int, way: str) -> list[str]:
    """Each bank's way. So many take this one, evenly spread over the delays."""
    chosen = {int((place + 0.5) * banks / count) for place in range(count)}
    return [way if bank in chosen else "udp" for bank in range(banks)]


def found(sites: Sites, cells: int) -> Path:
    """Founds the consortium, waits for all its links, and gives a folder of books."""
    names = [f"bank-{bank:03}" for bank in range(len(sites.ways))]
    books = sites.root / "books"
    sites.found(names)[0].ok("lab", "generate", books, "--banks", len(names), "--cells", cells)
    for bank in sites.banks:
        assert soon(lambda bank=bank: all(bank.paths().values()), consortium.PATIENCE), bank.paths()
    return books


def rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def is_exact(books: Path, results: list[Path]) -> bool:
    """Whether all banks have one table of groups, whose nets are the books' sums."""
    groups = {row["cell"]: row["group"] for row in rows(books / "catalogue.csv")}
    sums: Counter[str] = Counter()
    for row in (row for book in books.glob("bank-*.csv") for row in rows(book)):
        sums[groups[row["cell"]]] += int(100 * Decimal(row["amount"]))
    tables = [rows(result / "groups.csv") for result in results]
    nets = [(row["group"], 100 * Decimal(row["net"])) for row in tables[0] if row["net"]]
    is_right = bool(nets) and all(sums[group] == net for group, net in nets)
    return is_right and all(table == tables[0] for table in tables)


def night(sites: Sites, books: Path, name: str) -> dict[str, Any]:
    """Runs a night with a manual cut-off, once its stock is full. Times are the slowest bank's."""
    banks, approved = sites.banks, time.monotonic()
    sites.open(name, banks, ["--catalogue", books / "catalogue.csv"])
    each(lambda bank: bank.ok("submit", name, books / f"{bank.folder.name}.csv"), banks)
    filed = time.monotonic()
    each(lambda bank: bank.ok("watch", name, "--until", "stocked"), banks)
    cutoff = time.monotonic()

    def finish(bank: Node) -> float:
        sites.spawn(*bank.command("cutoff", name), stdout=DEVNULL, stderr=DEVNULL)
        bank.ok("watch", name, "--until", "delivered")
        return time.monotonic()

    ends = each(finish, banks)
    results = [sites.root / f"{name}-{bank.folder.name}" for bank in banks]
    for bank, result in zip(banks, results, strict=True):
        bank.ok("result", name, "--wait", "--out", result)
    on_udp = [end for end, way in zip(ends, sites.ways, strict=True) if way == "udp"]
    paths = Counter(str(path).split()[0] for bank in banks for path in bank.paths().values())
    return {
        "first_links_s": round(max(bank.first_links_s() for bank in banks), 1),
        "receipts_s": round(filed - approved, 1),
        "after_cutoff_s": round(max(ends) - cutoff, 1),
        "udp_members_s": round(max(on_udp, default=cutoff) - cutoff, 1),
        "total_s": round(max(ends) - approved, 1),
        "exact": is_exact(books, results),
        "paths": paths,
        "uplink_mbit_s": [round(bank.json("status")["uplink_mbit_s"]) for bank in banks],
        "late_percent": sites.late_percent(),
        "load": round(os.getloadavg()[0]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    own = {"banks": 7, "cells": 20_000, "tcp": 0, "way": "direct", "nights": 2, "limit": 240}
    for option, default in {**own, **asdict(Conditions())}.items():
        kind = float if option.endswith(("_ms", "loss")) else type(default)
        parser.add_argument(f"--{option.replace('_', '-')}", type=kind, default=default)
    given = parser.parse_args()
    # The seconds for any one step.
    consortium.PATIENCE = given.limit
    conditions = Conditions(**{one.name: getattr(given, one.name) for one in fields(Conditions)})
    ways = spread(given.banks, given.tcp, given.way)
    with tempfile.TemporaryDirectory() as root, Sites(Path(root), ways, conditions) as sites:
        books = found(sites, given.cells)
        for number in range(given.nights):
            figures = night(sites, books, f"night-{number}")
            print(json.dumps({"run": " ".join(sys.argv[1:]), **figures}), flush=True)


if __name__ == "__main__":
    main()
