"""Times steps, and what each does to the node that serves it."""

import http.client
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from consortium import Node

MIB = 1 << 20
COLUMNS = {
    "s": "Seconds",
    "node_cpu_s": "Node's CPU, s",
    "node_mib": "Node's MiB",
    "held_up_s": "Others wait, s",
    "command_mib": "Command's MiB",
    "answer_mib": "Answer's MiB",
}
Figures = dict[str, float]


class StepError(Exception):
    """The binary lacks a command or a route, or refuses it."""


def get(node: Node, path: str, token: str | None = None) -> bytes:
    connection = http.client.HTTPConnection(*node.endpoint(), timeout=3600)
    try:
        token = token or (node.folder / "token").read_text().strip()
        connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        answer = connection.getresponse()
        body = answer.read()
    finally:
        connection.close()
    if answer.status != 200:
        raise StepError(f"{answer.status} {body[:200]!r}")
    return body


def run(node: Node, *arguments: object, codes: tuple[int, ...] = (0,)) -> Figures:
    """Runs a command for as long as it takes."""
    with tempfile.TemporaryFile() as errors:
        quiet = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL}
        process = subprocess.Popen(node.command(*arguments), stderr=errors, **quiet)
        peak = 0.0
        while True:
            peak = max(peak, memory(process.pid, "VmHWM"))
            try:
                if process.wait(0.02) in codes:
                    return {"command_mib": peak}
            except subprocess.TimeoutExpired:
                continue
            errors.seek(0)
            raise StepError(f"exit {process.returncode}: {errors.read()[-400:].decode().strip()}")


def memory(process: int, kind: str) -> float:
    try:
        found = re.search(rf"{kind}:\s*(\d+)", Path(f"/proc/{process}/status").read_text())
    except OSError:
        return 0
    return int(found[1]) / 1024 if found else 0


def cpu(node: Node) -> float:
    if not node.process:
        return 0
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Watch:
    """Prints a table's row for each step, and can compare it with an earlier run's."""

    def __init__(self, node: Node, out: Path | None, against: Path | None) -> None:
        self.node, self.out = node, out
        self.rows: dict[str, Figures | str] = {}
        self.earlier = json.loads(against.read_text()) if against else {}
        titles = ["Step", *COLUMNS.values(), *(["Earlier seconds"] if against else [])]
        print("|", " | ".join(titles), "|\n" + "| --- " * len(titles) + "|", flush=True)

    def time(self, name: str, work: Callable[[], object]) -> bool:
        """Says whether the work succeeded."""
        seen, done = {"node_mib": 0.0, "held_up_s": 0.0}, threading.Event()
        watcher = threading.Thread(target=self._watch, args=(seen, done))
        watcher.start()
        began, used = time.monotonic(), cpu(self.node)
        try:
            answer = work()
            row = {"s": time.monotonic() - began, "node_cpu_s": max(cpu(self.node) - used, 0)}
        except Exception as error:
            self.note(name, f"{type(error).__name__}: {error}".replace("\n", " "))
            return False
        finally:
            done.set()
            watcher.join()
        if isinstance(answer, bytes):
            row["answer_mib"] = len(answer) / MIB
        if isinstance(answer, dict) and "command_mib" in answer:
            row |= answer
        self.note(name, row | seen)
        return True

    def note(self, name: str, row: Figures | str) -> None:
        self.rows[name] = row
        cells = [row] if isinstance(row, str) else [spell(row.get(it)) for it in COLUMNS]
        if isinstance(row, dict) and isinstance(earlier := self.earlier.get(name), dict):
            cells.append(spell(earlier.get("s")))
        print("|", " | ".join([name, *cells]), "|", flush=True)
        if self.out:
            self.out.write_text(json.dumps(self.rows, indent=1))

    def _watch(self, seen: Figures, done: threading.Event) -> None:
        """Asks for what needs the archive and the engine, as a monitor or another job would."""
        while True:
            for path in ["/v1/results", "/v1/decisions"]:
                began = time.monotonic()
                try:
                    get(self.node, path)
                except (OSError, http.client.HTTPException, StepError):
                    continue
                seen["held_up_s"] = max(seen["held_up_s"], time.monotonic() - began)
            if process := self.node.process:
                seen["node_mib"] = max(seen["node_mib"], memory(process.pid, "VmRSS"))
            if done.wait(0.1):
                return


def spell(value: float | None) -> str:
    return "" if value is None else f"{value:,.2f}" if value < 100 else f"{value:,.0f}"
