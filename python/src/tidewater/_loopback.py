"""Plain HTTP to a port of this host, which any local user can take while the node is down.

The kernel knows which user has accepted a connection, so nothing is sent until it has named one who
could read the token and the book anyway. A proxy may accept only once data come, so one that is
slow to accept gets the first letter of the request's method.
"""

import http.client
import math
import os
import select
import socket
import struct
import time
from contextlib import suppress
from ipaddress import IPv6Address
from pathlib import Path
from typing import Any

from ._errors import TidewaterError

# Names the node's user by number, where that is not the package's.
_NODE_UID = "TIDEWATER_NODE_UID"
# The package's node has its folder here. Only root can make it.
_PACKAGED = Path("/var/lib/tidewater")
_LOOK_AGAIN_MS = 20
_PROMPT_S = 0.25


class WaryConnection(http.client.HTTPConnection):
    """Connects only to this user, to root and to the node's user."""

    def send(self, data: Any) -> None:
        if self.sock is None:
            data = data[self._connect_warily(data[:1]) :]
        super().send(data)

    def _connect_warily(self, first: bytes) -> int:
        """Returns how much of `first` it has sent."""
        where = f"http://{self.host}:{self.port}"
        if not Path("/proc/net/tcp").exists():
            cause = "nothing was sent, as /proc/net/tcp does not say who answers; use https://"
            raise TidewaterError(f"cannot trust {where}: {cause}")
        self.connect()
        try:
            user, sent = _await_acceptor(self.sock, first, self.timeout or math.inf)
            if user not in _trusted():
                raise TidewaterError(
                    f"cannot trust {where}: user {user} answers on that port, so nothing was sent; "
                    f"if the node runs as that user, set {_NODE_UID}={user}"
                )
        except BaseException:
            self.close()
            raise
        return sent


def _trusted() -> set[int]:
    users = {0, os.geteuid()}
    with suppress(KeyError, ValueError):
        users.add(int(os.environ[_NODE_UID]))
    with suppress(OSError):
        users.add(_PACKAGED.stat().st_uid)
    return users


def _await_acceptor(link: socket.socket, first: bytes, timeout: float) -> tuple[int, int]:
    start, sent, watch = time.monotonic(), 0, select.poll()
    watch.register(link, select.POLLIN)
    while (user := _acceptor(link)) is None:
        if watch.poll(_LOOK_AGAIN_MS):
            raise ConnectionResetError("it hung up")
        if time.monotonic() >= start + timeout:
            raise TimeoutError("timed out")
        if not sent and time.monotonic() >= start + _PROMPT_S:
            sent = link.send(first)
    return user, sent


def _acceptor(link: socket.socket) -> int | None:
    """The user that holds the other end of a connection, once one has accepted it."""
    mapped = "::ffff:" if link.family == socket.AF_INET else ""
    ends = [(IPv6Address(mapped + it[0]), it[1]) for it in (link.getpeername(), link.getsockname())]
    # A listener on IPv6 can take calls from IPv4 too.
    for table, words in [(Path("/proc/net/tcp"), 1), (Path("/proc/net/tcp6"), 4)]:
        if not table.exists() or (words == 1 and ends[0][0].ipv4_mapped is None):
            continue
        wanted = [
            "".join(f"{word:08X}" for word in struct.unpack("=4I", ip.packed)[-words:])
            + f":{port:04X}"
            for ip, port in ends
        ]
        with table.open() as rows:
            for fields in map(str.split, rows):
                # A socket that no process holds has no inode, and may show as root's.
                if fields[1:3] == wanted and fields[9] != "0":
                    return int(fields[7])
    return None
