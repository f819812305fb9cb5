"""Small versions of the nights that `night.py` times, over real TCP and Debian's squid."""

import csv
import io
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from consortium import BANKS, LAYOUT, PATIENCE, Consortium, each, named, soon, start, switch
from expected import expect, racy_issue
from night import found, night, spread
from releases import NEXT, SEVEN, Package, approve, release_of, stage, wait
from sites import DMZ, FILERS, INSIDE, LOGIN, PORT, PROXY, Conditions, SiteNode, Sites

NEAR = Conditions(least_ms=10, most_ms=40)


@pytest.fixture
def root() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="tidewater-") as folder:
        yield Path(folder)
        for log in sorted(Path(folder).glob("*.log")):
            print(f"== {log.name}", *log.read_text().splitlines()[-15:], sep="\n")


@pytest.mark.parametrize(
    ("count", "way", "cc", "paths"),
    [
        (0, "direct", "bbr", {"udp": 12}),
        (4, "gateway", "cubic", {"gateway": 12}),
        (4, "direct", "bbr", {"tcp": 12}),
        (4, "direct", "cubic", {"tcp": 12}),
        (2, "proxy", "cubic", {"udp": 2, "tcp": 8, "relay": 2}),
    ],
)
def test_each_bank_finds_its_path_and_the_night_is_exact(
    root: Path, count: int, way: str, cc: str, paths: dict[str, int]
) -> None:
    with Sites(root, spread(4, count, way), Conditions(**{**vars(NEAR), "cc": cc})) as sites:
        figures = night(sites, found(sites, cells=500), "night")
    assert figures["exact"] and figures["paths"] == paths, figures


def test_a_squid_that_ends_old_connections_breaks_no_link(
    root: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TIDEWATER_LOG", "tidewater_net=debug,info")
    lifetime_s = 10
    conditions = Conditions(**{**vars(NEAR), "lifetime_s": lifetime_s})
    with Sites(root, ["proxy", "proxy", "gateway", "udp"], conditions) as sites:
        books = found(sites, cells=500)
        before = [bank.log.read_text() for bank in sites.banks]
        began, nights, since = time.monotonic(), 0, [""]
        # On a busy machine squid ends its connections late.
        while time.monotonic() < began + 2.5 * lifetime_s or since[0].count("called a door") < 4:
            assert time.monotonic() < began + PATIENCE, "squid ended too few connections"
            nights += 1
            assert night(sites, books, f"night-{nights}")["exact"]
            logs = zip(sites.banks, before, strict=True)
            since = [bank.log.read_text()[len(old) :] for bank, old in logs]
    assert not any("link down" in log for log in since)


def test_doctor_names_each_path_and_what_blocks_it(root: Path) -> None:
    with Sites(root, ["proxy", "gateway", "udp", "udp"], NEAR) as sites:
        found(sites, cells=10)
        proxied, gated, plain, _ = sites.banks
        assert f"is reached over TCP, since UDP to 10.0.0.1:{PORT}" in plain.ok("doctor")
        assert "over UDP to bank-001, bank-003" in plain.ok("doctor")
        assert "through the gateway to bank-002, bank-003" in gated.ok("doctor")

        for bank in proxied, gated:
            bank.kill()
            (bank.folder / "login").write_text("anna:mistaken\n")
            bank.start()
        refusal = f"the proxy 127.0.0.1:{PROXY} answered 407"
        for bank in proxied, gated:
            assert soon(lambda bank=bank: refusal in bank.run("doctor").stdout, PATIENCE)
            assert "mistaken" not in bank.log.read_text() + bank.run("doctor").stdout
            (bank.folder / "login").write_text(LOGIN)
        assert soon(lambda: all(all(bank.paths().values()) for bank in sites.banks), PATIENCE)

        gated.kill()
        flows = csv.DictReader(io.StringIO(gated.ok("doctor", "--firewall")))
        needed = {(f["from"], f["to"], f["protocol"]) for f in flows if f["needed"] == "true"}
    assert needed == {
        ("node", f"127.0.0.1:{PROXY}", "tcp"),
        ("proxy", "10.0.1.2:8443", "tcp"),
        ("members", f"10.0.1.2:{PORT}", "udp"),
        *(("gateway", f"10.0.{site}.1:{PORT}", "udp") for site in (0, 2, 3)),
    }


@pytest.mark.parametrize("cc", ["bbr", "cubic"])
def test_doctor_warns_of_cubic_and_of_more_than_t_tunnelled_links(root: Path, cc: str) -> None:
    conditions = Conditions(**{**vars(NEAR), "cc": cc})
    with Sites(root, ["direct", "udp", "udp", "udp"], conditions) as sites:
        found(sites, cells=10)
        tunnelled, plain, *_ = sites.banks
        assert soon(lambda: list(plain.paths().values()).count("udp") == 2, PATIENCE)
        assert "3 members are reached over TCP" in tunnelled.ok("doctor")
        assert "members are reached over TCP" not in plain.ok("doctor")
        # Only the end that has dialled knows its congestion control.
        advice = "".join(bank.ok("doctor") for bank in sites.banks)
        assert ("uses cubic" in advice) == (cc == "cubic")


def test_doctor_asks_for_a_door_when_a_member_only_dials_out(root: Path) -> None:
    consortium = Consortium(root)
    dogwood = consortium.adopt("dogwood")
    dogwood.ok("init", "--name", "dogwood", "--address", "none", "--recovery-secret", root / "age")
    alder, *_ = nodes = [*map(consortium.add, BANKS[:3]), dogwood]
    roster = root / "roster.json"
    alder.ok("roster", "new", "--name", "test", "--out", roster, *(node.card for node in nodes))
    alder.ok("join", *named(alder, roster))

    def needed_tcp() -> list[str]:
        flows = csv.DictReader(io.StringIO(alder.ok("doctor", "--firewall")))
        return [f["from"] for f in flows if (f["needed"], f["protocol"]) == ("true", "tcp")]

    alder.start()
    try:
        assert soon(lambda: "open a door" in alder.run("doctor").stdout, PATIENCE)
    finally:
        alder.kill()
    assert needed_tcp() == ["node", "node"]
    alder.configure(
        network='{door = "0.0.0.0:443"}',
        filers='{listen = "127.0.0.1:7402", balancers = ["127.0.0.2/32"]}',
    )
    assert needed_tcp() == ["members", "filers", "127.0.0.2/32"]


def test_banks_rotate_their_keys_behind_a_gateway_and_a_proxy(root: Path) -> None:
    with Sites(root, ["gateway", "proxy", "proxy", "gateway"], NEAR) as sites:
        gated, proxied, *_ = nodes = sites.found()
        old = Path(shutil.copy(gated.card, root / "old.json"))
        each(lambda bank: bank.ok("rotate-key"), [gated, proxied])
        sites.start_gateway(0, old, gated.card)
        switch(
            sites.propose(gated, "--replace", gated.card, "--replace", proxied.card), nodes, nodes
        )
        sites.start_gateway(0, gated.card)
        sites.night("night", nodes)
        assert soon(lambda: all(all(bank.paths().values()) for bank in sites.banks), PATIENCE)


def open_listener(sites: Sites) -> str:
    """Gives the first bank a listener behind its gateway, and returns its address."""
    carrier, listener = sites.banks[0], f"10.0.0.{DMZ}:{FILERS}"
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", "f.key"]
    name = ["-subj", "/CN=listener", "-addext", "subjectAltName=IP:10.0.0.2"]
    command = ["openssl", "req", "-x509", *key, *name, "-out", "f.crt"]
    subprocess.run(command, cwd=carrier.folder, check=True)
    tls = '{certificate = "f.crt", key = "f.key"}'
    carrier.kill()
    carrier.configure(filers=f'{{address = "{listener}", tls = {tls}}}')
    start([carrier])
    return listener


def test_doctor_names_a_gateway_that_brings_no_filers(root: Path) -> None:
    with Sites(root, ["gateway", "udp", "udp", "udp"], NEAR) as sites:
        carrier, *_ = sites.found()
        cause = f"the gateway at 10.0.0.{DMZ}:{INSIDE} was started without --filers"
        sites.start_gateway(0, carrier.card, has_filers=False)
        open_listener(sites)
        assert soon(lambda: cause in carrier.run("doctor").stdout, 30)
        assert carrier.run("doctor").returncode != 0

        sites.start_gateway(0, carrier.card)
        assert soon(lambda: carrier.run("doctor").returncode == 0, PATIENCE)
        assert cause not in carrier.ok("doctor")


def night_with_a_filer(sites: Sites) -> None:
    """A filer at another site comes through squid and the first bank's gateway."""
    carrier, listener = sites.banks[0], open_listener(sites)
    fund, pins = sites.adopt("fund"), ["--roster", carrier.json("status")["roster"]]
    register = fund.ok("filer", "init", "fund", *pins, "--prefix", "night-", "--layout", LAYOUT)
    job = [*sites.clearing, "--register", sites.write("register.csv", register)]
    sites.open("night-1", sites.banks, job)
    file = ["filer", "submit", sites.book("111.00"), "--session", "night-1"]
    file += ["--via", f"https://{listener}", "--ca", carrier.folder / "f.crt"]
    file += ["--proxy", f"http://{LOGIN}@127.0.0.1:{PROXY}"]
    subprocess.run([*sites.banks[1].enter, *fund.command(*file)], check=True, timeout=PATIENCE)
    sites.file("night-1", sites.banks)
    sites.finish("night-1", sites.banks)
    carrier.ok("result", "night-1", "--out", sites.root / "night-1")
    assert "fund,counted" in (sites.root / "night-1/filers.csv").read_text()


def test_seven_banks_with_no_udp_and_no_open_port_do_all_that_a_consortium_does(
    root: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    package = Package(root)
    monkeypatch.setenv("PATH", str(package.link.parent), prepend=":")
    ways = ["gateway", "proxy", "gateway", "proxy", "gateway", "gateway", "proxy", "proxy"]
    with Sites(root, ways, NEAR) as sites:
        alder, birch, cedar, *_ = nodes = sites.found(SEVEN)
        night_with_a_filer(sites)
        for bank in sites.banks:
            listening = sites.spawn(
                *bank.enter, "ss", "-Hltn", stdout=subprocess.PIPE
            ).communicate()[0]
            assert [line.split()[3] for line in listening.decode().splitlines()] == [
                f"127.0.0.1:{PROXY}"
            ]

        for bank in birch, cedar:
            bank.lose_disk()
        start([birch, cedar])
        each(lambda bank: bank.ok("result", "night-1", "--wait"), [birch, cedar])

        members = sites.replace(nodes[-1], "hazel", nodes)
        sites.night("second", members)

        # These two miss the switch, and must hear of it by a notice.
        package.install(NEXT)
        stage(members)
        approve(members, "--test-only")
        wait(members)
        assert "has passed" in alder.ok("upgrade", "status")
        for bank in birch, cedar:
            bank.kill()
        others = [bank for bank in members if bank.process]
        approve(others, "--revision", 2, "--need", 5)
        wait(others)
        start([birch, cedar])
        assert soon(lambda: release_of(birch) == release_of(cedar) == NEXT, PATIENCE)
        sites.night("third", members)
        assert all("udp" not in bank.paths().values() for bank in sites.banks if bank in members)


@racy_issue("known issue 280")
def test_a_twin_behind_the_same_gateway_is_named(root: Path) -> None:
    with Sites(root, ["gateway", "udp", "udp", "udp"], NEAR) as sites:
        own, *_ = sites.found()
        twin = SiteNode(root / "twin", sites.binary)
        twin.enter = own.enter
        sites.nodes.append(twin)
        shutil.copytree(own.folder, twin.folder, ignore=shutil.ignore_patterns("data", "*.sock"))
        twin.start()
        is_named = soon(lambda: any(it.json("status")["twin_seen_by"] for it in (own, twin)), 12)
        expect(is_named, "neither node names its twin")
