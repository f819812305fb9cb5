"""Another user of the host listens on the port of a node that is down."""

import os
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from tidewater import Client, TidewaterError

NOBODY = 65534
# It prints its port, and then the head of its one caller's request. It may defer accepting.
STRANGER = f"""
import encodings.idna, os, socket, sys
os.setuid({NOBODY})
family = socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET
with socket.create_server((sys.argv[1], 0), family=family) as port:
    port.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, int(sys.argv[2]))
    print(port.getsockname()[1], flush=True)
    for line in port.accept()[0].makefile("rb"):
        sys.stdout.buffer.write(line)
        if line.isspace():
            break
"""
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def hosts() -> list[str]:
    with suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return ["127.0.0.1", "::1"]
    return ["127.0.0.1"]


@contextmanager
def stranger(host: str, defer_s: int, heard: bytearray) -> Iterator[str]:
    command = [sys.executable, "-c", STRANGER, host, str(defer_s)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as other:
        assert other.stdout
        try:
            address = f"[{host}]" if ":" in host else host
            yield f"http://{address}:{int(other.stdout.readline())}"
            heard += other.communicate(timeout=60)[0]
        finally:
            other.kill()


@pytest.mark.parametrize("host", hosts())
@pytest.mark.parametrize("client", ["command", "python"])
@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("defer_s", [0, 120])
def test_another_user_is_sent_nothing_unless_named_as_the_nodes(
    host: str,
    client: str,
    is_named: bool,
    defer_s: int,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    if is_named:
        monkeypatch.setenv("TIDEWATER_NODE_UID", str(NOBODY))
    token, heard = tmp_path / "token", bytearray()
    token.write_text("the-secret")
    start = time.monotonic()
    with stranger(host, defer_s, heard) as url:
        if client == "command":
            command = ["tidewater", "--url", url, "--token-file", str(token), "status"]
            said = subprocess.run(command, capture_output=True, text=True, timeout=60).stderr
        else:
            with pytest.raises(TidewaterError) as failure:
                Client(url, token.read_text()).status()
            said = str(failure.value)
    assert time.monotonic() - start < 50
    if is_named:
        assert heard.startswith(b"GET /") and b"the-secret" in heard
    else:
        assert bytes(heard) in (b"", b"G")
    assert (f"user {NOBODY} answers on that port" in said) != is_named, said
