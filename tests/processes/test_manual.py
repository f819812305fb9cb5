"""Each reader's way in, by the commands on its page.

The supervisor's is in test_readers.py, the secretariat's in test_publishers.py, and the operator's
rehearsal in tests/deployment.rs.
"""

import shutil
import subprocess
from datetime import UTC, datetime

import pytest
from clock import Clock
from consortium import BANKS, PATIENCE, Consortium, Node, each, soon, start
from manual import blocks, sh

UNSOUND = 6
BOOK = "cell,amount\nacme/fx,3000000.00\n"
"""Its gross is within that of the manual's layouts."""


def test_an_analyst_files_a_book_and_reads_the_report(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    root, own = consortium.root, {"TIDEWATER_FOLDER": str(alder.folder)}
    night, layout = blocks("reference/files")
    check, submit, *reading = night.splitlines()
    consortium.write("book.csv", BOOK)
    consortium.open("monday", nodes)
    sh(f"{check}\n{submit}", root, **own)
    consortium.file("monday", others)
    consortium.finish("monday", others)
    assert "acme" in sh("\n".join(reading), root, **own)
    assert "acme/fx,1" in (root / "monday" / "cells.csv").read_text()

    consortium.write("sample.csv", "cell,amount,side,as_of\nacme/fx,3000000,Short,2030-01-31\n")
    sh(layout, root)
    assert "negate = side=Short" in (root / "layout.txt").read_text()

    consortium.night("nightly-2030-01-31", nodes)
    *views, save = blocks("reference/report")[0].splitlines()
    assert all("acme" in sh(view, root, **own) for view in views)
    sh(save, root, **own)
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
    nodes, root, name = consortium.found(), consortium.root, "clearing-2030-01-31"
    page = "\0".join(blocks("guides/filers")).replace(
        "FINGERPRINT", nodes[0].json("status")["roster"]
    )
    for node in nodes[:2]:
        node.kill()
        node.configure(filers=f'{{listen = "{(listener := consortium.free_address())}"}}')
        start([node])
        page = page.replace(f"https://filers.{node.folder.name}.example:7402", f"http://{listener}")
    init, night, submit, report, _, approve = page.split("\0")

    consortium.write("usual-book.csv", BOOK)
    consortium.write("book.csv", BOOK)
    sh(init, root)
    shutil.copy(root / "fund.csv", root / "register.csv")
    each(Node.ready, nodes)
    for node in nodes:
        sh(f"{approve} --filer-report alerts --yes", root, TIDEWATER_FOLDER=str(node.folder))
    assert "It has these figures" in sh(submit, root)
    consortium.file(name, nodes)
    consortium.finish(name, nodes)
    sh(report, root)
    assert "3000000.00" in (root / "report.csv").read_text()
    sh(f"{night} --session {name}", root)
    assert (root / "tonight/report.csv").read_text() == (root / "report.csv").read_text()


def test_a_host_gets_from_the_package_to_its_first_night(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Folders stand in for hosts, and this for systemd. deployment.rs unpacks the package."""
    root, nodes = consortium.root, [consortium.adopt(name) for name in BANKS]
    (page,) = (it for it in blocks("start/tutorial", "console") if "dpkg" in it)
    _, steps = page.split("alias tw='sudo -u tidewater tidewater -C /var/lib/tidewater'\n")
    before, after = steps.split("sudo systemctl enable --now tidewater\n")
    init, card, *join = before.splitlines()
    wait, doctor, _, desk, *setup, night = after.splitlines()

    def on(node: Node, *lines: str) -> str:
        script = "\n".join(lines).replace("sudo ", "").replace("-o tidewater ", "")
        script = script.replace("tw ", "tidewater -C /var/lib/tidewater ")
        script = script.replace("alder", node.folder.name)
        script = script.replace("/var/lib/tidewater", str(node.folder))
        return script.replace("/srv/clearing", f"{node.folder}.srv")

    custodian = consortium.add("custodian").folder / "keys/recovery.pub"
    monkeypatch.setenv("RECOVERY_KEY", custodian.read_text().strip())
    for node in nodes:
        at = consortium.free_address()
        sh(on(node, init.replace("mpc.alder.example:7400", f"{at} --listen {at}"), card), root)
        node.configure(compute_threads="2")
    cards = " ".join(f"{name}.json" for name in BANKS)
    sh(f"tidewater roster new --name clearing --out roster-1.json {cards}", root)
    fingerprint = sh("tidewater roster fingerprint roster-1.json", root).strip()
    each(lambda node: sh(on(node, *join).replace("FINGERPRINT", fingerprint), root), nodes)
    clock, noon = Clock(monkeypatch, root), datetime(2030, 1, 31, 12, tzinfo=UTC).timestamp()
    clock.set(noon, nodes)
    for node in nodes:
        # A quorum's links come up before the last one does.
        sh(on(node, wait, f"until {doctor}; do sleep 1; done", desk), root)
        shutil.copy(consortium.catalogue, f"{node.folder}.srv")
        consortium.write(f"{node.folder.name}.srv/book.csv", BOOK)
        sh(on(node, *setup) + " --yes", root)

    outs = [root / f"{name}.srv" / "2030-01-31" for name in BANKS]
    jobs = [subprocess.Popen(["sh", "-c", f"exec {on(node, night)}"]) for node in nodes]
    try:
        assert soon(lambda: all((out / "receipt.json").exists() for out in outs), PATIENCE)
        clock.set(noon + 6 * 3600, nodes)
        assert [job.wait(PATIENCE) for job in jobs] == [0] * len(nodes)
    finally:
        for job in jobs:
            job.kill()
    assert all("12000000.00" in (out / "groups.csv").read_text() for out in outs)
