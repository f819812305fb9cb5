#!/usr/bin/env python3
"""Writes a made-up credit register of one of several shapes, as a folder for `tidewater lab night`.

A cold night's stock depends on how many groups pass each screen, and `tidewater lab generate` has
only one shape. The same arguments give the same files. It prints how many groups pass each screen
of the clearing job with `--concentrated-above 1000000`.
"""

import argparse
import json
import random
from collections import Counter
from dataclasses import dataclass, fields
from itertools import accumulate
from pathlib import Path

FLOOR = 100_000_000
MOST_LIMIT = 1_800_000_000
# Amounts are drawn from tables of this many, which is several times as fast as drawing each anew.
TABLE_BITS = 14


@dataclass(frozen=True)
class Shape:
    unheld: float  # The share of the groups that nobody holds.
    tail: float  # Of the others, about k to the power of minus this have k holders or more.
    skew: (
        float  # The bank of rank r holds about r to the power of minus this of the first's groups.
    )
    typical: float  # A row of a group with one holder, in cents.
    among_groups: float  # The deviation of the logarithm of a group's size.
    among_rows: float  # The same of the rows in a group. A low one leaves it unconcentrated.
    breached: float  # The share of the cells that are over their limit.


SHAPES = {
    "retail": Shape(0.6, 1.8, 1.3, 1e6, 1.1, 1.0, 0.002),
    "corporate": Shape(0.3, 1.3, 1.0, 1e7, 1.4, 1.0, 0.005),
    "syndicated": Shape(0.5, 1.0, 0.6, 3e6, 1.2, 0.5, 0.004),
    "stressed": Shape(0.4, 1.3, 1.0, 4e6, 1.3, 1.8, 0.03),
}


def drawn(rng: random.Random) -> Shape:
    """A shape with each of its numbers anywhere between those of the named ones."""
    ranges = ([getattr(shape, it.name) for shape in SHAPES.values()] for it in fields(Shape))
    return Shape(*(rng.uniform(min(values), max(values)) for values in ranges))


def decimal(cents: int) -> str:
    return f"{cents / 100:.2f}"


def hold(
    rng: random.Random, shape: Shape, banks: int, spans: list[range]
) -> tuple[list[list[str]], list[int], Counter[str]]:
    """Each bank's rows, each cell's net, and how many groups pass the screens on holders."""
    odds = list(accumulate(rank**-shape.skew for rank in range(1, banks + 1)))
    ranked = rng.sample(range(banks), banks)
    factors = [
        rng.lognormvariate(0, shape.among_rows) * (-1 if rng.random() < 0.05 else 1)
        for _ in range(1 << TABLE_BITS)
    ]
    books: list[list[str]] = [["cell,amount\n"] for _ in range(banks)]
    nets, passed = [0] * spans[-1].stop, Counter[str]()
    for cells in spans:
        if rng.random() < shape.unheld:
            continue
        count = min(int(rng.paretovariate(shape.tail)), banks)
        holders = dict.fromkeys(rng.choices(ranked, cum_weights=odds, k=count))
        if len(holders) < count:
            holders = dict.fromkeys([*holders, *rng.sample(ranked, count)])
        size = shape.typical * count**0.5 * rng.lognormvariate(0, shape.among_groups)
        positions = []
        for bank in list(holders)[:count]:
            first, position = cells.start + int(rng.random() * len(cells)), 0
            for cell in range(first, min(first + 1 + rng.getrandbits(1), cells.stop)):
                cents = int(size * factors[rng.getrandbits(TABLE_BITS)]) or 1
                books[bank].append(f"c{cell:07},{decimal(cents)}\n")
                nets[cell] += cents
                position += cents
            positions.append(abs(position))
        is_wide = count >= (banks - 1) // 3 + 3
        passed["notable"] += is_wide or max(positions) > FLOOR
        if is_wide:
            squares, gross = sum(it * it for it in positions), sum(positions)
            passed["shows_net"] += 2 * squares <= gross * gross
            passed["shows_squares"] += 4 * squares <= gross * gross
    return books, nets, passed


def write(out: Path, name: str, banks: int, cells: int, groups: int, seed: int) -> Counter[str]:
    rng = random.Random(f"{name} {seed}")
    shape = SHAPES.get(name) or drawn(rng)
    cuts = [0, *sorted(rng.sample(range(1, cells), groups - 1)), cells]
    spans = list(map(range, cuts, cuts[1:]))
    books, nets, passed = hold(rng, shape, banks, spans)

    sample = sorted(abs(net) for net in nets[:: 1 + cells // 200_000])
    typical = 1 + sample[int(len(sample) * (1 - shape.breached))]
    limits = [min(int(typical * rng.uniform(0.7, 1.4)), MOST_LIMIT) for _ in range(1 << TABLE_BITS)]
    texts = list(map(decimal, limits))
    catalogue = ["cell,group,limit\n"]
    for group, span in enumerate(spans):
        may_breach = False
        for cell in span:
            pick = rng.getrandbits(TABLE_BITS)
            catalogue.append(f"c{cell:07},g{group:07},{texts[pick]}\n")
            may_breach |= abs(nets[cell]) > limits[pick]
        passed["may_breach"] += may_breach

    out.mkdir(parents=True, exist_ok=True)
    (out / "catalogue.csv").write_text("".join(catalogue))
    for bank, rows in enumerate(books):
        (out / f"bank-{bank:03}.csv").write_text("".join(rows))
    return passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--shape", choices=[*SHAPES, "drawn"], default="drawn")
    parser.add_argument("--banks", type=int, default=100)
    parser.add_argument("--cells", type=int, default=4_000_000)
    parser.add_argument("--groups", type=int, help="default: a quarter of the cells")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    groups = args.groups or max(args.cells // 4, 1)
    if groups > args.cells:
        parser.error("there must be no more groups than cells")
    passed = write(args.out, args.shape, args.banks, args.cells, groups, args.seed)
    print(json.dumps({"groups": groups, **dict(sorted(passed.items()))}))


if __name__ == "__main__":
    main()
