"""Banks' networks, with each host in a network namespace of its own. It needs root.

A bank's node is at 10.0.SITE.1, and its gateway at 10.0.SITE.2. `wan.c` joins them, and is their
firewall. A bank's squid runs on its node's loopback. Nothing reaches the machine's own network.
"""

import os
import shutil
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from consortium import PATIENCE, Consortium, Node, soon

PORT, INSIDE, PROXY, FILERS = 443, 8443, 3128, 7402
NODE, DMZ = 1, 2
RULES = {"udp": 0, "direct": 1, "proxy": 1, "gateway": 2}
"""The firewall of a node's host on each way, as `wan.c` numbers them."""
LOGIN = "anna:correct-horse"
SQUID = """
http_port 127.0.0.1:{port}
auth_param basic program {check}
auth_param basic children 2
acl staff proxy_auth REQUIRED
acl wan dst 10.0.0.0/16
http_access allow CONNECT wan staff
http_access deny all
client_lifetime {lifetime_s} seconds
connect_timeout 10 seconds
# Its own files may have been unpacked where only root can read them, and it needs none.
mime_table /dev/null
icon_directory /
error_directory /
unlinkd_program /bin/true
logfile_daemon /bin/true
pid_filename none
access_log none
cache_log /dev/null
cache deny all
cache_mem 0
pinger_enable off
netdb_filename none
dns_nameservers 127.0.0.1
visible_hostname proxy
max_filedescriptors 1024
shutdown_lifetime 0 seconds
"""
CHECK_LOGIN = f"""#!/bin/sh
while read -r user password; do [ "$user:$password" = {LOGIN} ] && echo OK || echo ERR; done
"""


@dataclass
class Conditions:
    """One way delays in milliseconds, and losses in percent."""

    least_ms: float = 50
    most_ms: float = 400
    loss: float = 1
    near_ms: float = 5
    """Between a node and its gateway."""
    near_loss: float = 0
    cc: str = "bbr"
    """Every TCP connection's congestion control, whatever its program asks for."""
    lifetime_s: int = 86_400
    """Squid ends every connection after this long."""


class SiteNode(Node):
    """A node that runs on its site's host. Its commands use the folder's sockets, from anywhere."""

    enter: list[str]

    def start(self) -> None:
        with self.log.open("a") as log:
            command = [*self.enter, *self.command("node")]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def paths(self) -> dict[str, str | None]:
        status = self.json("status")
        # A release without tunnels names no path.
        return {
            one["name"]: one.get("path", "udp" if one["up"] else None)
            for one in status["peers"]
            if one["name"] != status["bank"]
        }

    def first_links_s(self) -> float:
        """The time from the log's first line until the node had had a link to every peer."""
        lines = self.log.read_text().splitlines()
        firsts = {line.split("link up")[1]: line for line in reversed(lines) if "link up" in line}
        times = [datetime.fromisoformat(line.split()[0]) for line in [lines[0], *firsts.values()]]
        return (max(times) - times[0]).total_seconds()


class Sites(Consortium):
    """A consortium whose banks take these ways, in the order that they are added."""

    def __init__(self, root: Path, ways: Sequence[str], conditions: Conditions) -> None:
        super().__init__(root)
        self.ways, self.conditions = ways, conditions
        self.children: list[subprocess.Popen[bytes]] = []
        self.squids: list[subprocess.Popen[bytes]] = []
        self.gateways: dict[int, subprocess.Popen[bytes]] = {}
        self.namespaces: dict[tuple[int, int], int] = {}
        self.banks: list[SiteNode] = []

    def __enter__(self) -> "Sites":
        try:
            self.connect()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.nodes:
            node.kill()
        # Squid removes its shared memory only if it is asked to stop.
        for squid in self.squids:
            squid.terminate()
        for child in self.children:
            if child not in self.squids:
                child.kill()
        for child in self.children:
            child.wait()

    def spawn(self, *command: object, **options: Any) -> "subprocess.Popen[bytes]":
        self.children.append(subprocess.Popen(list(map(str, command)), **options))
        return self.children[-1]

    def enter(self, site: int, host: int) -> list[str]:
        return ["nsenter", "--target", str(self.namespaces[site, host]), "--net"]

    def connect(self) -> None:
        own, wan, report = self.conditions, self.root / "wan", self.root / "late"
        source = Path(__file__).with_name("wan.c")
        subprocess.run(["cc", "-O2", "-pthread", "-o", wan, source], check=True)
        hosts = []
        for site, way in enumerate(self.ways):
            delay = own.least_ms + (own.most_ms - own.least_ms) * site / (len(self.ways) - 1)
            for host, rule in [(NODE, RULES[way]), *[(DMZ, RULES["udp"])] * (way == "gateway")]:
                # It ends with this process, whose pipe it reads.
                pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
                holder = self.spawn("unshare", "--net", "sh", "-c", "echo; exec cat", **pipes)
                assert holder.stdout and holder.stdout.readline(), "a namespace needs root"
                self.namespaces[site, host] = holder.pid
                hosts.append(f"{holder.pid},{site},{host},{delay},{own.loss},{rule}")
        with report.open("w") as out:
            carrier = self.spawn(wan, own.near_ms, own.near_loss, *hosts, stdout=out)
        while not report.read_text():
            assert carrier.poll() is None
            time.sleep(0.05)
        for site, host in self.namespaces:
            steps = (
                f"link set lo up\naddr add 10.0.{site}.{host}/32 dev wan\n"
                "link set wan txqueuelen 20000 up\n"
                f"route add 10.0.0.0/16 dev wan congctl lock {own.cc}\n"
            )
            command = [*self.enter(site, host), "ip", "-batch", "-"]
            subprocess.run(command, input=steps, text=True, check=True)

    def late_percent(self) -> float:
        """The share of packets that the busy machine has delivered over 25 ms late."""
        return float((self.root / "late").read_text().split()[-1])

    def start_squid(self, site: int, host: int = NODE) -> None:
        found = shutil.which("squid")
        assert found, "squid is not on PATH; `.ci/run` unpacks it"
        # Squid gives up root, and must still reach its helper.
        self.root.chmod(0o711)
        check = self.write(f"check-login-{site}-{host}", CHECK_LOGIN)
        check.chmod(0o755)
        text = SQUID.format(port=PROXY, check=check, lifetime_s=self.conditions.lifetime_s)
        usr = Path(found).resolve().parent.parent
        libraries = ":".join(map(str, usr.glob("lib/*-linux-gnu")))
        options = [
            "-N",
            "-d1",
            "-n",
            f"test{os.getpid()}x{site}x{host}",
            "-f",
            self.write(f"squid-{site}-{host}", text),
        ]
        log = self.root / f"squid-{site}-{host}.log"
        with log.open("w") as out:
            environment = {**os.environ, "LD_LIBRARY_PATH": libraries}
            squid = self.spawn(
                *self.enter(site, host), found, *options, stderr=out, env=environment
            )
        self.squids.append(squid)
        soon(lambda: "Accepting HTTP" in log.read_text() or squid.poll() is not None, PATIENCE)
        assert squid.poll() is None, log.read_text()

    def start_gateway(self, site: int, *cards: Path, has_filers: bool = True) -> None:
        """Starts a site's gateway, in the place of any that runs."""
        if earlier := self.gateways.get(site):
            earlier.terminate()
            assert earlier.wait() == 0
        ports = ["--listen", f"0.0.0.0:{PORT}", "--inside", f"10.0.{site}.{DMZ}:{INSIDE}"]
        command = [*self.enter(site, DMZ), self.binary, "gateway", *ports]
        command += ["--filers", f"0.0.0.0:{FILERS}"] * has_filers
        command += [f"--card={card}" for card in cards]
        with (self.root / f"gateway-{site}.log").open("a") as log:
            self.gateways[site] = self.spawn(*command, stdout=log, stderr=log, cwd="/")

    def add(self, name: str) -> SiteNode:
        site = len(self.banks)
        way, node = self.ways[site], SiteNode(self.root / name, self.binary)
        node.enter = self.enter(site, NODE)
        self.nodes.append(node)
        self.banks.append(node)
        host = DMZ if way == "gateway" else NODE
        options = ["--address", f"10.0.{site}.{host}:{PORT}"]
        options += ["--gateway", f"10.0.{site}.{DMZ}:{INSIDE}"] * (way == "gateway")
        has_tunnels = "--gateway" in node.ok("init", "--help")
        options += ["--recovery-secret", f"{self.root / name}.age"] * has_tunnels
        node.ok("init", "--name", name, *options)
        node.configure(compute_threads="2", mtu="1500")
        if not has_tunnels:
            assert way == "udp", "this release has only UDP"
            return node
        # No node is told that it has no UDP, so each must find its path itself.
        network = f'door = "0.0.0.0:{PORT}"'
        if way in ("proxy", "gateway"):
            self.start_squid(site)
            (node.folder / "login").write_text(f"{LOGIN}\n")
            network = f'proxy = "http://127.0.0.1:{PROXY}", proxy_credentials_command = "cat login"'
        node.configure(network=f"{{{network}}}")
        if way == "gateway":
            self.start_gateway(site, node.card)
        return node
