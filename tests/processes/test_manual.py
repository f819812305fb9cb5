"""The guides, by the commands on their pages.

The supervisor's is in test_readers.py, the secretariat's in test_publishers.py, that on queries in
test_kept.py, and the tutorial and that on rosters in tests/deployment.rs.
"""

import json
import re
import shlex
import shutil
import subprocess
from datetime import UTC, datetime

import pytest
from clock import Clock
from codes import REFUSED, UNAVAILABLE, UNSOUND
from consortium import BANKS, PATIENCE, Consortium, Node, each, named, soon, start, utc
from manual import blocks, sh

BOOK = "cell,amount\nacme/fx,3000000.00\n"
"""Its gross is within that of the manual's layouts."""


def at(node: Node, script: str, code: int = 0) -> str:
    """Runs commands in the shell of a bank, beside its folder."""
    return sh(script, node.folder.parent, code, TIDEWATER_FOLDER=str(node.folder))


def add_settings(node: Node, settings: str) -> None:
    """Adds tables to the end of `node.toml`, and restarts the node."""
    node.kill()
    with (node.folder / "node.toml").open("a") as file:
        file.write(f"\n{settings}\n")
    start([node])


def test_an_analyst_files_a_book_and_reads_the_report(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    root = consortium.root
    submit, correct, read, layout = blocks("guides/filing")
    book, sample = blocks("guides/filing", "text")
    consortium.write("book.csv", f"{book}\n")
    consortium.write("corrected.csv", BOOK.replace("3000", "4000"))
    consortium.open("monday", nodes)
    at(alder, submit)
    assert "revision 2" in at(alder, correct).lower()
    consortium.file("monday", others)
    consortium.finish("monday", others)
    assert "4000000.00" in at(alder, read)
    assert "acme/fx,1" in (root / "monday" / "cells.csv").read_text()

    consortium.write("sample.csv", f"{sample}\n")
    sh(layout, root)
    assert "negate = side=Short" in (root / "layout.txt").read_text()

    consortium.night("nightly-2030-01-31", nodes)
    *views, save = blocks("reference/report")[0].splitlines()
    assert all("acme" in at(alder, view) for view in views)
    at(alder, save)
    assert (root / "report.xlsx").exists()


def test_an_auditor_checks_a_night_with_no_node(consortium: Consortium) -> None:
    nodes, root = consortium.found(), consortium.root
    save, check = blocks("guides/auditors")
    consortium.night("monday", nodes, book=consortium.write("book.csv", BOOK))
    sh(save, root, TIDEWATER_FOLDER=str(nodes[0].folder))
    each(Node.kill, nodes)
    sh(check, root)

    consortium.write("book.csv", BOOK.replace(".00", ".01"))
    consortium.write("results/monday/cells.csv", "cell,alert\nacme/fx,0\nzen/fx,0\n")
    for command in check.splitlines():
        sh(command, root, UNSOUND)


def test_a_filer_files_a_book_and_gets_its_report(consortium: Consortium) -> None:
    nodes, root, name = consortium.found(), consortium.root, "nightly-2030-01-31"
    init, night = blocks("guides/filers")
    submit, report = blocks("reference/filers")
    register, approve = blocks("guides/listeners")
    init = init.replace("FINGERPRINT", nodes[0].json("status")["roster"])
    for node in nodes[:2]:
        add_settings(node, f'[filers]\nlisten = "{(listener := consortium.free_address())}"')
        init = init.replace(f"https://filers.{node.folder.name}.example:7402", f"http://{listener}")

    consortium.write("usual-book.csv", BOOK)
    consortium.write("book.csv", BOOK)
    (root / "filers").mkdir()
    for filer in ("fund", "trust"):
        sh(init.replace("fund", filer), root)
        shutil.copy(root / f"{filer}.csv", root / "filers")
    sh(register, root)
    each(Node.ready, nodes)
    for node in nodes:
        at(node, f"{approve} --yes")
    assert "It has these figures" in sh(submit, root)
    consortium.file(name, nodes)
    consortium.finish(name, nodes)
    assert "fund,counted\ntrust,absent" in nodes[0].ok("result", name, "--table", "filers")
    sh(report, root)
    assert "3000000.00" in (root / "report.csv").read_text()
    sh(f"{night} --session {name}", root)
    assert (root / "tonight/report.csv").read_text() == (root / "report.csv").read_text()


def test_a_host_gets_from_the_package_to_its_first_night_and_is_restored(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Folders stand in for hosts, and this for systemd. deployment.rs unpacks the package."""
    root, nodes = consortium.root, [consortium.adopt(name) for name in BANKS]
    init, roster, join, check = blocks("guides/set-up")
    wait, doctor = check.splitlines()
    order, night, _ = blocks("guides/timetables")
    back_up, unpack, recover = blocks("guides/restore")
    desks = {node: root / f"{node.folder.name}.srv" for node in nodes}

    def on(node: Node, script: str) -> str:
        return sh(script, desks[node], TIDEWATER_FOLDER=str(node.folder))

    (root / "cards").mkdir()
    for node, desk in desks.items():
        desk.mkdir(0o700)
        address = consortium.free_address()
        own = init.replace("mpc.alder.example:7400", f"{address} --listen {address}")
        on(node, own.replace("alder", node.folder.name))
        shutil.copy(node.card, root / "cards" / f"{node.folder.name}.json")
        node.configure(compute_threads="2")
    (fingerprint,) = set(re.findall("[0-9a-f]{64}", sh(roster, root)))
    for node, desk in desks.items():
        shutil.copy(root / "roster-1.json", desk)
        on(node, join.replace("FINGERPRINT", fingerprint))
    clock, noon = Clock(monkeypatch, root), datetime(2030, 1, 31, 12, tzinfo=UTC).timestamp()
    clock.set(noon, nodes)
    for node, desk in desks.items():
        # A quorum's links come up before the last one does.
        on(node, f"{wait}\nuntil {doctor}; do sleep 1; done")
        shutil.copy(consortium.catalogue, desk)
        (desk / "book.csv").write_text(BOOK)
        on(node, order)

    outs = [desk / "nights/2030-01-31" for desk in desks.values()]
    jobs = [
        subprocess.Popen(["sh", "-c", f"exec env TIDEWATER_FOLDER={node.folder} {night}"], cwd=desk)
        for node, desk in desks.items()
    ]
    try:
        assert soon(lambda: all((out / "receipt.json").exists() for out in outs), PATIENCE)
        clock.set(noon + 6 * 3600, nodes)
        assert [job.wait(PATIENCE) for job in jobs] == [0] * len(nodes)
    finally:
        for job in jobs:
            job.kill()
    assert all("12000000.00" in (out / "groups.csv").read_text() for out in outs)

    alder = nodes[0]
    on(alder, back_up)
    alder.kill()
    shutil.rmtree(alder.folder)
    alder.folder.mkdir(0o700)
    on(alder, unpack)
    assert not (alder.folder / "data").exists()
    alder.start()
    on(alder, recover)
    assert "nightly" in alder.ok("schedule", "list")
    assert "3000000.00" in alder.ok("report", "--group", "acme")


def test_a_quorum_extends_a_stalled_night_and_calls_it_off(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    diagnose, extend, cancel = blocks("guides/stalls")
    status, doctor = diagnose.splitlines()
    now = datetime.now(UTC).timestamp()
    first, later = (utc("%FT%TZ", now + hours * 3600) for hours in (1, 2))
    consortium.open("monday", nodes, [*consortium.clearing, "--cutoff", first])
    assert "monday" in at(alder, f"{status}\nuntil {doctor}; do sleep 1; done")
    each(lambda node: at(node, extend.replace("2030-01-31T23:00Z", later)), others)
    assert soon(lambda: later in alder.ok("status"), PATIENCE)
    each(lambda node: at(node, cancel), others)
    assert alder.answer("result", "monday", "--wait").returncode == REFUSED


def test_two_persons_approve_under_a_policy_and_prometheus_gets_a_token(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()
    secret, register, ask, confirm, check = blocks("guides/control")
    at(alder, blocks("guides/monitoring")[0])
    assert alder.json("--token-file", consortium.root / "prometheus.token", "status")["roster"]
    for person in ("anna", "ben"):
        (digest,) = set(re.findall("[0-9a-f]{64}", at(alder, secret.replace("anna", person))))
        at(alder, register.replace("anna", person).replace("DIGEST", digest))
    add_settings(alder, blocks("guides/control", "toml")[0])
    alder.ok("status", "--wait")

    printed = at(alder, ask, UNAVAILABLE)
    digest = re.findall("(?m)^[0-9a-f]{64}$", printed)[-1]
    assert not alder.session("monday")
    at(alder, confirm.replace("DIGEST", f"{digest} --yes"))
    assert soon(lambda: alder.session("monday").get("approved"), PATIENCE)
    assert "ben" in at(alder, check)


def test_banks_match_secret_keys(consortium: Consortium) -> None:
    nodes = consortium.found()
    submit, read = blocks("guides/secret-keys")
    flagged, expected = blocks("guides/secret-keys", "text")
    cut_off, result = read.splitlines()

    def on(node: Node, script: str) -> str:
        return sh(script, node.folder)

    for node in nodes:
        rows = flagged.splitlines()[: 3 if node is nodes[0] else 2]
        (node.folder / "flagged.csv").write_text("\n".join([*rows, ""]))
    each(lambda node: on(node, submit), nodes)
    each(lambda node: on(node, cut_off), nodes[:3])
    assert sorted(on(nodes[0], result).split()) == sorted(expected.split())


def test_an_analyst_tries_a_program_and_sizes_a_register(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    trial, approve = blocks("guides/programs")
    consortium.write("alerts.tw", blocks("guides/programs", "text")[0])
    assert re.search(r"acme/fx +1\s+zenith/fx +0", sh(trial, consortium.root))
    at(alder, f"{approve} --yes")
    assert soon(lambda: alder.session("alerts-1").get("approved"), PATIENCE)

    summary = at(alder, blocks("guides/large-catalogues")[0])
    assert "memory" in summary and "disk" in summary and not alder.session("trial")


def test_a_bank_connects_through_a_gateway(consortium: Consortium) -> None:
    init, gateway, check = blocks("guides/networks")
    firewall, doctor = check.splitlines()
    root, public, inside = consortium.root, consortium.free_address(), consortium.free_address()
    alder, *others = nodes = [consortium.adopt("alder"), *map(consortium.add, BANKS[1:])]
    at(
        alder,
        init.replace("mpc.alder.example:443", public).replace("dmz.alder.internal:8443", inside),
    )
    alder.ok(
        "roster",
        "new",
        "--name",
        "test",
        "--out",
        root / "roster.json",
        *(node.card for node in nodes),
    )
    for node in nodes:
        node.ok("join", *named(node, root / "roster.json"))
    assert inside in at(alder, firewall)

    command = gateway.replace("0.0.0.0:443", public).replace("10.1.0.5:8443", inside)
    process = subprocess.Popen(shlex.split(command), cwd=alder.folder)
    try:
        start(nodes)
        assert "gateway" in at(alder, f"until {doctor}; do sleep 1; done")
    finally:
        process.kill()
        process.wait()

    for node, settings in zip(others, blocks("guides/networks", "toml"), strict=False):
        with (node.folder / "node.toml").open("a") as file:
            file.write(f"\n{settings}\n")
        assert "tcp" in at(node, firewall).lower()


def test_banks_upgrade_together(consortium: Consortium) -> None:
    """The lab's binary acts as the next release when it is installed under that number."""
    release = json.loads(subprocess.check_output(["tidewater", "upgrade", "probe"]))["release"]
    for number, name in [(release, "tidewater"), (release + 1, "tidewater-lab")]:
        sh(f'install -D -m 755 "$(command -v {name})" lib/{number}/tidewater', consortium.root)
    consortium.binary = str(consortium.root / f"lib/{release}/tidewater")
    nodes = consortium.found()
    page = "\0".join(blocks("guides/upgrade")).replace(f" {release}", f" {release + 1}")
    page = page.replace("2030-03-02T10:00Z", f"{datetime.now(UTC):%FT%TZ}")
    for block in page.replace("tidewater ", f"{consortium.binary} ").split("\0"):
        printed = each(lambda node, block=block: at(node, block), nodes)
    assert all(f"Release {release + 1} is in service." in text for text in printed)
