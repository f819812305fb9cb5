#!/usr/bin/env python3
"""Makes a large night of secret keys or anonymous reports, and checks its result by plain Python.

    books.py make KIND BANKS ROWS DIR      KIND is large-clients, mules or reports
    tidewater program run DIR/program.tw DIR --out OUT --scenario wan
    books.py check KIND BANKS ROWS OUT

The lab compares a night with the same circuit in cleartext. This compares it with a dictionary.
"""

import csv
import random
import re
import sys
import time
from collections import Counter
from pathlib import Path

PROGRAMS = Path(__file__).parents[2] / "crates" / "program" / "programs"
FLOOR = 1_000_000
# The columns of each program's books, and its table.
SHAPES = {"large-clients": ("party,amount", "parties"), "mules": ("account,flagged", "mules")}


def checked(body: str) -> str:
    return f"{body}{98 - int(''.join(str(int(it, 36)) for it in body)) * 100 % 97:02}"


def book(kind: str, bank: int, rows: int) -> dict[str, int]:
    """A few keys are at all banks, and most at one. Every third bank fills its axis."""
    rng, own = random.Random(bank), {}
    while len(own) < (rows if bank % 3 == 0 else rows * 3 // 4):
        name = rng.getrandbits(rng.randint(1, 30))
        if kind == "mules":
            moved = checked(f"TEST{name:014}GB")
            own[moved[18:] + moved[:18]] = int(rng.random() < 0.9)
        else:
            own[checked(f"TEST00{name:012}")] = rng.randint(-3 * FLOOR, 3 * FLOOR)
    return own


def reports(bank: int, rows: int) -> list[str]:
    rng = random.Random(bank)
    return [rng.randbytes(16).hex() for _ in range(rows)]


def make(kind: str, banks: int, rows: int, folder: Path) -> None:
    folder.mkdir(parents=True)
    source = re.sub(r"secret \d+", f"secret {rows}", (PROGRAMS / f"{kind}.tw").read_text())
    if kind == "reports":
        from tidewater import mix

        high = -(-banks * rows // 64)
        for axis, length in {"report": rows, "word": 5, "low": 64, "high": high}.items():
            source = re.sub(rf"axis {axis} = \d+", f"axis {axis} = {length}", source)
        for bank in range(banks):
            (own := folder / f"bank-{bank:03}").mkdir()
            tables = mix.encode(reports(bank, rows), "trial", bank.to_bytes(32))
            for name, table in zip(("tags.csv", "words.csv", "salt.csv"), tables, strict=True):
                (own / name).write_text(table)
    else:
        for bank in range(banks):
            lines = (f"{key},{figure}\n" for key, figure in book(kind, bank, rows).items())
            (folder / f"bank-{bank:03}.csv").write_text(f"{SHAPES[kind][0]}\n{''.join(lines)}")
    if kind == "large-clients":
        (folder / "floor.csv").write_text(f"floor\n{FLOOR}\n")
    (folder / "program.tw").write_text(source)


def read(path: Path) -> list[list[str]]:
    with path.open(newline="") as file:
        return list(csv.reader(file))[1:]


def check(kind: str, banks: int, rows: int, out: Path) -> None:
    """Checks each bank's folder at any depth in `out`, which may hold several hosts' results."""
    folders = sorted(path.parent for path in out.rglob("bank-*/contributors.csv"))
    statuses = read(folders[0] / "contributors.csv")
    counted = [bank for bank in range(banks) if statuses[bank][1] == "counted"]
    if kind == "reports":
        from tidewater import mix

        sums = ([int(row[-1]) for row in read(folders[0] / it)] for it in ("tags.csv", "words.csv"))
        start, found = time.monotonic(), mix.decode(*sums)
        assert found == sorted(text for bank in counted for text in reports(bank, rows))
        print(f"{len(found)} reports are exact, and were read in {time.monotonic() - start:.1f} s")
        return
    floor = FLOOR if kind == "large-clients" else 0
    books = {bank: book(kind, bank, rows) for bank in counted}
    holders = Counter(key for own in books.values() for key in own if abs(own[key]) > floor)
    hits = 0
    for folder in folders:
        own = books.get(int(folder.name[5:]), {})
        wanted = {key: int(abs(own[key]) > floor and holders[key] >= 3) for key in own}
        table = read(folder / f"{SHAPES[kind][1]}.csv")
        assert [(key, int(hit)) for _, key, hit in table] == list(wanted.items()), folder
        hits += sum(wanted.values())
    print(f"{len(folders)} banks' tables are exact, with {hits} hits among {len(counted)} books")


if __name__ == "__main__":
    step, kind, banks, rows, path = sys.argv[1:]
    {"make": make, "check": check}[step](kind, int(banks), int(rows), Path(path))
