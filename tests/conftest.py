import ctypes
import fcntl
import itertools
import os
import socket
import struct
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from consortium import Consortium
from releases import Package

CLONE_NEWNET = 0x4000_0000
SIOCSIFFLAGS = 0x8914
IFF_UP = 1


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Starts the long tests first, and apart, since each worker begins with two tests in a row."""
    long = [item for item in items if item.get_closest_marker("long")]
    others = [item for item in items if not item.get_closest_marker("long")]
    items[:] = filter(None, itertools.chain(*itertools.zip_longest(long, others)))


@pytest.fixture
def consortium() -> Iterator[Consortium]:
    with tempfile.TemporaryDirectory(prefix="tidewater-") as root:
        consortium = Consortium(Path(root))
        yield consortium
        for node in consortium.nodes:
            node.kill()
            if node.log.exists():
                print(f"== {node.log.name}", *node.log.read_text().splitlines()[-20:], sep="\n")


@pytest.fixture
def own_network() -> Iterator[None]:
    """A loopback device for this test alone, since recorded rosters have fixed ports."""
    libc = ctypes.CDLL(None, use_errno=True)
    with Path("/proc/thread-self/ns/net").open("rb") as shared:
        if libc.unshare(CLONE_NEWNET):
            pytest.skip(f"a network namespace needs root: {os.strerror(ctypes.get_errno())}")
        try:
            with socket.socket() as control:
                fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
            yield
        finally:
            assert libc.setns(shared.fileno(), CLONE_NEWNET) == 0


@pytest.fixture
def package(consortium: Consortium, monkeypatch: pytest.MonkeyPatch) -> Package:
    """`tidewater` is then that of a package, beside which later releases can be installed."""
    package = Package(consortium.root)
    monkeypatch.setenv("PATH", str(package.link.parent), prepend=os.pathsep)
    return package
