"""Records the folders in `converted/`: `convert.py CONVERTER LAST FIRST_PORT [CASE...]`.

CONVERTER and LAST are the released binaries of releases 6 and 7. They upgrade some recorded
consortia of the first four releases, whose ledger then chooses release 8. The Rust tests start
from there, and so need no released binary. A script stands in for release 8, so they sign the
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
MANIFEST = {"release": 8, "rulebook": "08" * 32, "version": "0.7.0", "clients_from": 7}
STAND_IN = f"""#!/bin/sh
case "$2" in
probe) cat >/dev/null; echo '{json.dumps(MANIFEST)}';;
test-run) echo '{{"event":"linked"}}'; echo '{{"event":"passed"}}';;
esac
"""


def install(binaries: list[str], lib: Path) -> str:
    for release in "678":
        (lib / release).mkdir(0o755)
    (lib / "8/tidewater").write_text(STAND_IN)
    (lib / "8/tidewater").chmod(0o755)
    shutil.copy(binaries[1], lib / "7/tidewater")
    return str(shutil.copy(binaries[0], lib / "6/tidewater"))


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


def choose(c: Consortium, release: int, revision: int) -> None:
    c.each(BANKS, "upgrade", "stage", str(release))
    now = time.strftime("%FT%TZ", time.gmtime())
    options = ["--at", now, "--need", "4", "--force", "--revision", str(revision)]
    c.each(BANKS, "upgrade", "approve", str(release), *options)


def convert(c: Consortium, case: str, first_port: int) -> None:
    with tarfile.open(HERE / f"{case}.tar.xz") as tar:
        tar.extraction_filter = getattr(tarfile, "fully_trusted_filter", None)
        tar.extractall()
    shutil.rmtree("alder-backup", ignore_errors=True)
    prepare(c, first_port)
    c.start(BANKS)
    # For the imports of orders and tokens, and for the records.
    time.sleep(5)
    choose(c, 7, 1)
    c.each(BANKS, "upgrade", "wait", "7")
    c.each(BANKS, "status", "--wait")
    choose(c, 8, 2)
    for bank, node in c.nodes.items():
        assert node.wait(120) == 0 and Path(bank, "release").read_text() == "8\n"


def record(binaries: list[str], case: str, first_port: int) -> None:
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as lib:
        os.chdir(folder)
        consortium = Consortium(install(binaries, Path(lib)))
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
    released = [str(Path(shutil.which(it) or it).resolve()) for it in sys.argv[1:3]]
    for name in sys.argv[4:] or CASES:
        record(released, name, int(sys.argv[3]))
