"""A wall clock that the test moves, so that a cut-off comes only when the test is ready for it."""

import time
from collections.abc import Sequence
from pathlib import Path

import pytest
from consortium import PATIENCE, Node, each, soon, start
from releases import shim
from steps import DAY, HOUR


class Clock:
    """That of every process which is started from now on."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, folder: Path) -> None:
        self.link = folder / "ahead"
        monkeypatch.setenv("LD_PRELOAD", str(shim(folder)))
        monkeypatch.setenv("CLOCK_AHEAD", str(self.link))
        monkeypatch.setenv("TZ", "UTC")

    def move(self, unix: float) -> None:
        self.link.with_suffix(".new").symlink_to(str(int(unix - time.time())))
        self.link.with_suffix(".new").replace(self.link)

    def set(self, unix: float, nodes: Sequence[Node]) -> None:
        """Starts these nodes again at that time."""
        each(Node.kill, nodes)
        self.move(unix)
        start(nodes)

    def jump(self, unix: float, nodes: Sequence[Node]) -> None:
        """Brings running nodes to that time, which takes the 30 s in which they doubt it."""
        self.move(unix - 30)

        def is_believed() -> bool:
            return all(node.json("status")["now_unix_ms"] >= 1000 * unix for node in nodes)

        assert soon(is_believed, PATIENCE, 1)


def before_noon(
    monkeypatch: pytest.MonkeyPatch, folder: Path, days: int = 1
) -> tuple[Clock, float]:
    """A clock at 11:00 UTC, that many days from today, and the noon of that day."""
    clock, noon = Clock(monkeypatch, folder), (time.time() // DAY + days + 0.5) * DAY
    clock.move(noon - HOUR)
    return clock, noon
