"""Tokens, keys, endings, and who can read what."""

import os
import re
from contextlib import suppress
from pathlib import Path

from consortium import (
    Consortium,
    soon,
)
from expected import expect, racy_issue
from test_recovery import rotate_and_erase


@racy_issue("past epochs keep their secrets")
def test_a_rotated_key_leaves_the_nodes_memory(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    seed = bytes.fromhex(next((alder.folder / "keys").glob("*.key")).read_text().strip()[-64:])
    assert alder.process
    process = Path(f"/proc/{alder.process.pid}")

    def is_in_memory() -> bool:
        regions = re.findall(r"(?m)^(\w+)-(\w+) rw-p", (process / "maps").read_text())
        with (process / "mem").open("rb", buffering=0) as memory:
            for low, high in ((int(low, 16), int(high, 16)) for low, high in regions):
                for at in range(low, high, 1 << 24):
                    with suppress(OSError):
                        if seed in os.pread(memory.fileno(), min((1 << 24) + 32, high - at), at):
                            return True
        return False

    assert is_in_memory()
    rotate_and_erase(consortium, alder, nodes)
    consortium.night("monday", nodes)
    expect(soon(lambda: not is_in_memory(), 15, 5), "the seed is still there")
