"""Records the folders in `converted/`: `convert.py TIDEWATER FIRST_PORT [CASE...]`.

TIDEWATER is the released binary of release 6, which is the converter. It upgrades some recorded
consortia of the first four releases, and their ledger then chooses release 7. The Rust tests start
from there, and so need no released binary. A script stands in for release 7, so they sign the
change again with this build's rulebook.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from record import BANKS, HERE, Consortium, anonymous

CASES = [
    *(f"{release}settled" for release in ["", "second-", "third-", "fourth-"]),
    *["third-midnight", "third-netting", "third-filers", "fourth-filers"],
]
MANIFEST = {"release": 7, "rulebook": "07" * 32, "version": "0.6.0", "clients_from": 6}
STAND_IN = f"""#!/bin/sh
case "$2" in
probe) cat >/dev/null; echo '{json.dumps(MANIFEST)}';;
test-run) echo '{{"event":"linked"}}'; echo '{{"event":"passed"}}';;
esac
"""


def install(binary: str, lib: Path) -> str:
    for release in "67":
        (lib / release).mkdir(0o755)
    (lib / "7/tidewater").write_text(STAND_IN)
    (lib / "7/tidewater").chmod(0o755)
    return str(shutil.copy(binary, lib / "6/tidewater"))


def prepare(c: Consortium, first_port: int) -> None:
    """Moves the nodes to these ports, and lets the upgrade interrupt all that is under way."""
    places = {bank: f"127.0.0.1:{port}" for port, bank in enumerate(BANKS, first_port)}
    addresses = "".join(f'{bank} = "{place}"\n' for bank, place in places.items())
    for bank, place in places.items():
        check = [c.binary, "-C", bank, "--json", "upgrade", "--check"]
        found = json.loads(subprocess.run(check, stdout=subprocess.PIPE).stdout)
        roster = c.run(bank, "roster", "fingerprint", f"{bank}/roster.json").strip()
        names = sorted({roster, *found["open_sessions"], *found["held_by_receipts"]})
        path = Path(bank, "node.toml")
        text = re.sub(r'(?m)^listen = ".*"', f'listen = "{place}"', path.read_text())
        path.write_text(f"may_interrupt = {json.dumps(names)}\n{text}[addresses]\n{addresses}")


def convert(c: Consortium, case: str, first_port: int) -> None:
    with tarfile.open(HERE / f"{case}.tar.xz") as tar:
        tar.extraction_filter = getattr(tarfile, "fully_trusted_filter", None)
        tar.extractall()
    shutil.rmtree("alder-backup", ignore_errors=True)
    prepare(c, first_port)
    c.start(BANKS)
    # For the imports of orders and tokens, and for the records.
    time.sleep(5)
    c.each(BANKS, "upgrade", "stage", "7")
    now = time.strftime("%FT%TZ", time.gmtime())
    c.each(BANKS, "upgrade", "approve", "7", "--at", now, "--need", "4", "--force")
    for bank, node in c.nodes.items():
        assert node.wait(120) == 0 and Path(bank, "release").read_text() == "7\n"


def record(binary: str, case: str, first_port: int) -> None:
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as lib:
        os.chdir(folder)
        consortium = Consortium(install(binary, Path(lib)))
        try:
            convert(consortium, case, first_port)
        finally:
            for node in consortium.nodes.values():
                node.kill()
        with tarfile.open(HERE / "converted" / f"{case}.tar.xz", "w:xz") as tar:
            for path in sorted(Path().iterdir()):
                tar.add(path, filter=anonymous)
        os.chdir(HERE)


if __name__ == "__main__":
    converter = str(Path(shutil.which(sys.argv[1]) or sys.argv[1]).resolve())
    for name in sys.argv[3:] or CASES:
        record(converter, name, int(sys.argv[2]))
