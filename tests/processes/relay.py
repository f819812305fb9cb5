"""Links between nodes that a test can cut or delay, one by one."""

import heapq
import itertools
import select
import socket
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress

from consortium import BANKS, Consortium, Node


class Relay:
    """Takes each node's packets at the address on its card, and sends them to where it listens."""

    def __init__(self) -> None:
        self.links = set(itertools.product(BANKS, repeat=2))
        # Seconds, by sender and receiver.
        self.delays: dict[tuple[str, str], float] = {}
        self.fronts: dict[str, socket.socket] = {}
        self.backs: dict[str, tuple[str, int]] = {}
        self.ended = threading.Event()

    def only(self, *groups: Iterable[Node]) -> None:
        """Leaves only the links within each of these groups."""
        pairs = (pair for group in groups for pair in itertools.product(group, repeat=2))
        self.links = {(one.folder.name, other.folder.name) for one, other in pairs}

    def run(self) -> None:
        senders = {address: name for name, address in self.backs.items()}
        receivers = {front: name for name, front in self.fronts.items()}
        under_way: list[tuple[float, str, str, bytes]] = []
        while not self.ended.is_set():
            for front in select.select(list(receivers), [], [], 0.01 if under_way else 0.2)[0]:
                with suppress(OSError):
                    packet, source = front.recvfrom(65535)
                    sender, receiver = senders.get(source, ""), receivers[front]
                    if (sender, receiver) in self.links:
                        due = time.monotonic() + self.delays.get((sender, receiver), 0)
                        heapq.heappush(under_way, (due, sender, receiver, packet))
            while under_way and under_way[0][0] <= time.monotonic():
                _, sender, receiver, packet = heapq.heappop(under_way)
                with suppress(OSError):
                    self.fronts[sender].sendto(packet, self.backs[receiver])


@contextmanager
def relayed(consortium: Consortium) -> Iterator[Relay]:
    """Puts a relay in front of the banks that the consortium is yet to be founded with."""
    relay = Relay()
    with ExitStack() as stack:
        for name in BANKS:
            addresses = consortium.free_address(), consortium.free_address()
            consortium.relayed[name] = addresses
            front, back = ((consortium.host, int(it.split(":")[1])) for it in addresses)
            relay.backs[name] = back
            relay.fronts[name] = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            relay.fronts[name].bind(front)
        thread = threading.Thread(target=relay.run)
        thread.start()
        stack.callback(thread.join)
        stack.callback(relay.ended.set)
        yield relay
