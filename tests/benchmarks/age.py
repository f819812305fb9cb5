"""What a consortium's age costs: one more night, a start, a lost disk, a newcomer and a discard.

    PYTHONPATH=tests/processes python tests/benchmarks/age.py --nights 250 1000 3750

Four real nodes run tiny nights, and each result is checked. It prints a line of JSON at each of
these ages. The binary should be a release build. It needs Linux, and 0.5 MB of disk for each night.
"""

import argparse
import itertools
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from consortium import BANKS, PATIENCE, Consortium, Node, each, soon
from relay import Relay, relayed

import tidewater

LANES = 6
"""The nights that run at once while the consortium ages."""
SAMPLE = 40
"""The nights that are measured at each age, one after another."""
LONGEST = 3600
"""Seconds for a step that is in question."""


def cpu_s(node: Node) -> float:
    assert node.process
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def disk_mib(node: Node) -> int:
    done = subprocess.run(["du", "-sm", node.folder / "data"], capture_output=True, check=False)
    return int(done.stdout.split()[0])


def seconds(step: Callable[[], object]) -> float:
    began = time.monotonic()
    step()
    return round(time.monotonic() - began, 1)


def run(node: Node, *words: object) -> None:
    subprocess.run(node.command(*words), check=True, stdout=subprocess.DEVNULL, timeout=LONGEST)


def catch_up(node: Node) -> None:
    run(node, "status", "--wait", "--timeout", LONGEST)


def night(consortium: Consortium, nodes: Sequence[Node], number: int) -> None:
    name, amount = f"night-{number}", 1 + number % 500
    clients = {node: tidewater.Client.from_folder(node.folder) for node in nodes}
    book = consortium.write(f"{name}.csv", f"cell,amount\nacme/fx,{amount}.00\n")

    def file(node: Node) -> None:
        clients[node].approve(name, consortium.catalogue, currency="USD", timeout=PATIENCE)
        clients[node].submit(name, book, timeout=PATIENCE)

    def alerts(node: Node) -> list[bool]:
        clients[node].cut_off(name, timeout=PATIENCE)
        cells = clients[node].result(name, timeout=PATIENCE)["cells"]
        return [bool(row["alert"]) for row in cells.rows]

    each(file, nodes)
    assert each(alerts, nodes) == [[amount * len(nodes) > 1000, False]] * len(nodes), name
    book.unlink()


def lose_disk(node: Node, relay: Relay, round_trip_s: float) -> dict[str, float]:
    relay.delays = dict.fromkeys(itertools.product(BANKS, repeat=2), round_trip_s / 2)
    node.lose_disk()
    node.start()
    key = node.folder / "keys" / "recovery.secret"
    row = {
        "caught_up_s": seconds(lambda: catch_up(node)),
        "recover_s": seconds(lambda: run(node, "recover", "--key", key)),
    }
    relay.delays = {}
    return row


def join(consortium: Consortium, nodes: Sequence[Node]) -> dict[str, float]:
    """From the first step of a change of members, until the newcomer has caught up."""
    took = seconds(lambda: catch_up(consortium.replace(nodes[-1], "elm", nodes)[-1]))
    return {"newcomer_s": took}


def discard(nodes: Sequence[Node], last: str) -> dict[str, float]:
    before = disk_mib(nodes[0])
    for node in nodes:
        node.kill()
        node.configure(keep_results='"1s"')
        node.start()
    each(lambda it: soon(lambda: "certificate is" in it.run("result", last).stderr, LONGEST), nodes)
    time.sleep(30)
    return {"disk_mib": before, "after_discards_mib": disk_mib(nodes[0])}


def measure(consortium: Consortium, relay: Relay, options: argparse.Namespace) -> None:
    nodes, age = consortium.found(), 0
    first, last = nodes[0], nodes[-1]
    for goal in options.nights:
        with ThreadPoolExecutor(LANES) as pool:
            list(pool.map(lambda it: night(consortium, nodes, it), range(age, goal)))
        age, before = max(age, goal) + SAMPLE, cpu_s(first)
        for number in range(age - SAMPLE, age):
            night(consortium, nodes, number)
        row = {"nights": age, "night_cpu_ms": round((cpu_s(first) - before) / SAMPLE * 1000, 1)}
        last.kill()
        last.start()
        row |= {"start_s": seconds(lambda: catch_up(last)), "start_cpu_s": cpu_s(last)}
        row |= lose_disk(last, relay, options.round_trip_ms / 1000)
        print(json.dumps(row | {"disk_mib": disk_mib(first)}), flush=True)
    end = discard(nodes, f"night-{age - 1}") if options.discard else join(consortium, nodes)
    print(json.dumps(end))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--nights", type=int, nargs="+", default=[250, 1000])
    parser.add_argument("--binary", default="tidewater")
    parser.add_argument("--round-trip-ms", type=int, default=400, help="after the lost disk")
    parser.add_argument("--discard", action="store_true", help="end with that, not a newcomer")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tidewater-") as root:
        consortium = Consortium(Path(root))
        consortium.binary = options.binary
        try:
            with relayed(consortium) as relay:
                measure(consortium, relay, options)
        finally:
            for node in consortium.nodes:
                node.kill()


if __name__ == "__main__":
    main()
