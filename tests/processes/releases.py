"""Installed releases. The bank's binary is this one, and the lab's passes for each later one."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pytest
from consortium import BANKS, PATIENCE, Consortium, Done, Node, each, soon, start, utc

LAST_RELEASE, LAST_OUTSIDER = "tidewater-0.6.0", "tidewater-outsider-0.6.0"
"""The first build of the last release."""
EARLIER = {5: "tidewater-0.4.2", 6: "tidewater-0.5.1", 7: "tidewater-0.6.1"}
"""The builds of earlier releases that this one's package has."""
PACKAGED, PACKAGED_OUTSIDER = EARLIER[max(EARLIER)], "tidewater-outsider-0.6.1"
CONVERTER = 6
SEVEN = [*BANKS, "elm", "fir", "ginkgo"]
LAST_END = 25 * 60
"""A test run ends this long after its approved time at the latest."""
LAPSE = 30 * 60


def built(name: str) -> Path:
    path = shutil.which(name)
    assert path, f"{name} is not on PATH; `.ci/last-release` builds the released binaries"
    return Path(path)


def manifest(binary: str) -> Any:
    """What a binary says of its release."""
    return json.loads(subprocess.check_output([built(binary), "upgrade", "probe"]))


def number(binary: str) -> int:
    return int(manifest(binary)["release"])


OWN = number("tidewater")
NEXT, LATER = OWN + 1, OWN + 2


def version(release: int) -> str:
    return f"0.{release - 1}.0"


class Package:
    """What a package would install, for all nodes at once."""

    def __init__(self, root: Path) -> None:
        self.root, self.lab = root, built("tidewater-lab")
        self.bank = built(os.environ.get("TIDEWATER_BANK_BINARY", "tidewater"))
        self.calls = root / "calls"
        self.calls.touch()
        self.link = root / "bin" / "tidewater"
        self.link.parent.mkdir()
        self.link.symlink_to(self.place(f"lib/{OWN}", self.bank))

    def place(self, folder: str, source: Path) -> Path:
        path = self.root / folder / "tidewater"
        path.parent.mkdir(0o755, parents=True, exist_ok=True)
        Path(shutil.copy(source, path.with_suffix(".new"))).replace(path)
        path.chmod(0o755)
        return path

    def install(self, release: int) -> Path:
        path = self.place(f"lib/{release}", self.lab)
        self.link.with_suffix(".new").symlink_to(path)
        self.link.with_suffix(".new").replace(self.link)
        return path

    def go_back_to(self, build: str) -> None:
        """Adds this earlier build, which is then `tidewater` and makes new folders."""
        release = next((it for it in EARLIER if EARLIER[it] == build), OWN - 1)
        self.add_earlier(release + 1)
        self.link.unlink()
        self.link.symlink_to(self.place(f"lib/{release}", built(build)))

    def add_earlier(self, oldest: int = CONVERTER) -> None:
        """Adds the earlier releases, from the oldest that the test's folders can need."""
        for release in range(oldest, OWN):
            self.place(f"lib/{release}", built(EARLIER[release]))

    def wrap(self, release: int, **commands: str) -> Path:
        """Installs a script that notes its calls, with these lines for `probe` or `test_run`."""
        real = self.place(f"real/{release}", self.lab)
        cases = "".join(f"{name.replace('_', '-')}) {line};;\n" for name, line in commands.items())
        script = self.root / "script"
        script.write_text(
            f'#!/bin/sh\nreal={real}\necho "$$ $*" >>{self.calls}\n'
            f'case "$2" in\n{cases}*) exec $real "$@";;\nesac\n'
        )
        return self.place(f"lib/{release}", script)

    def calls_for(self, node: Node, command: str) -> list[int]:
        """The process of each such call of a script."""
        lines = [line.split() for line in self.calls.read_text().splitlines()]
        return [int(words[0]) for words in lines if {command, str(node.folder)} <= set(words)]


def stage(nodes: Sequence[Node], release: int = NEXT) -> None:
    each(lambda node: node.ok("upgrade", "stage", release), nodes)


def approve(nodes: Sequence[Node], *options: object, release: int = NEXT, ago: float = 0) -> None:
    at = utc("%FT%TZ", time.time() - ago)
    each(lambda node: node.ok("upgrade", "approve", release, "--at", at, *options), nodes)


def wait(nodes: Sequence[Node], release: int = NEXT) -> None:
    each(lambda node: node.ok("upgrade", "wait", release), nodes)


def switch_to(release: int, ready: Sequence[Node], *options: object) -> None:
    """These nodes switch now by their own clock, once a quorum has passed."""
    stage(ready, release)
    status = ready[0].json("status")
    at, need = utc("%FT%TZ", status["now_unix_ms"] / 1000), status["quorum"]
    approval = ["upgrade", "approve", release, "--at", at, "--need", need, "--force"]
    each(lambda node: node.ok(*approval, *options), ready)
    wait(ready, release)


def switch_to_this_release(nodes: Sequence[Node], revision: int = 1) -> None:
    """They make each switch that is due, the first under this revision."""
    for step, release in enumerate(range(release_of(nodes[0]) + 1, OWN + 1)):
        switch_to(release, nodes, "--revision", revision + step)


def follow_to_this_release(node: Node) -> None:
    """A running node makes each switch that it has missed."""
    assert is_outdated(node)
    for release in range(release_of(node) + 1, OWN + 1):
        needs = f"needs release {release}"
        assert soon(lambda needs=needs: needs in node.ok("status"), PATIENCE)
        stage([node], release)
    wait([node], OWN)


def convert(consortium: Consortium, package: Package, case: str) -> list[Node]:
    """Takes recorded folders of one of the first four releases to this one."""
    package.add_earlier()
    consortium.binary = str(package.root / f"lib/{CONVERTER}/tidewater")
    start(nodes := consortium.unpack(case))
    each(lambda node: node.ok("status", "--wait"), nodes)
    switch_to_this_release(nodes)
    consortium.binary = "tidewater"
    for node in nodes:
        node.binary = "tidewater"
    return nodes


def refusals(nodes: Sequence[Node]) -> list[Done]:
    ended = each(lambda node: node.run("upgrade", "wait", NEXT), nodes)
    assert [done.returncode for done in ended] == [4] * len(nodes), ended
    return ended


def release_of(node: Node) -> int:
    return int((node.folder / "release").read_text())


def logs(node: Node, text: str) -> None:
    assert soon(lambda: text in node.log.read_text(), PATIENCE, 0.005), (node.folder, text)


def is_outdated(node: Node) -> bool:
    return soon(lambda: node.json("status")["readiness"] == "outdated", PATIENCE)


def copy_folder(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("*.sock"))


def shim(folder: Path) -> Path:
    """Builds `shim.c`, for LD_PRELOAD."""
    library, source = folder / "shim.so", Path(__file__).with_name("shim.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return library


def fail_reads(monkeypatch: pytest.MonkeyPatch, folder: Path) -> Path:
    """Gives a path. While it exists, nodes that start from now on cannot read their archives."""
    monkeypatch.setenv("LD_PRELOAD", str(shim(folder)))
    monkeypatch.setenv("UNREADABLE", str(folder / "fault"))
    return folder / "fault"


def verify_chain(consortium: Consortium, node: Node, nights: Sequence[str]) -> None:
    results, history = consortium.root / f"{node.folder.name}-results", consortium.root / "history"
    for name in nights:
        node.ok("result", name, "--wait", "--out", results / name)
    node.ok("roster", "history", "--out", history)
    first = consortium.root / "roster.json"
    node.ok("verify", "--chain", results, "--roster", first, "--history", history)
