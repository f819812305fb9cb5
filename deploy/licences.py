"""The licences of the crates that the bank's binary is built from.

`licences.py check` fails unless each crate can be used under licences that are allowed here.
`licences.py notices` prints their texts, which go with the binary.
"""

import json
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

# Permissive licences. None asks for more than a notice.
ALLOWED = {
    "0BSD",
    "Apache-2.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "CC0-1.0",
    "ISC",
    "MIT",
    "MIT-0",
    "Unicode-3.0",
    "Zlib",
}
NOTICE_FILE = re.compile(r"(licen[cs]e|copying|notice)", re.IGNORECASE)


@dataclass(frozen=True)
class Crate:
    name: str
    licence: str
    folder: Path


def run(*command: str) -> str:
    root = Path(__file__).resolve().parent.parent
    return subprocess.run(command, cwd=root, check=True, stdout=subprocess.PIPE, text=True).stdout


def crates() -> list[Crate]:
    """Other people's crates, as this platform builds the binary."""
    options = ["--locked", "--no-default-features"]
    tree = run("cargo", "tree", *options, "--edges", "normal,build", "--prefix", "none")
    used = {" ".join(line.split()[:2]) for line in tree.splitlines()}
    host = run("rustc", "--print", "host-tuple").strip()
    metadata = run("cargo", "metadata", *options, "--format-version=1", "--filter-platform", host)
    found = []
    for package in json.loads(metadata)["packages"]:
        name = f"{package['name']} v{package['version']}"
        if package["source"] and name in used:
            folder = Path(package["manifest_path"]).parent
            found.append(Crate(name, package["license"] or "none", folder))
    return found


def is_allowed(expression: str) -> bool:
    """Whether an SPDX expression can be met. An exception only grants more.

    >>> [is_allowed(it) for it in ["MIT/GPL-3.0", "MIT AND GPL-3.0", "none"]]
    [True, False, False]
    >>> is_allowed("(MIT OR GPL-3.0) AND (GPL-2.0 OR LGPL-2.1)")
    False
    >>> is_allowed("GPL-3.0 AND ISC OR Apache-2.0 WITH LLVM-exception")
    True
    """
    text = re.sub(r" WITH [\w.-]+", "", expression).replace("/", " OR ")
    while innermost := re.search(r"\(([^()]*)\)", text):
        text = text.replace(innermost[0], "MIT" if is_allowed(innermost[1]) else "refused")
    choices = (choice.split(" AND ") for choice in text.split(" OR "))
    return any(all(name.strip() in ALLOWED for name in choice) for choice in choices)


def check() -> None:
    used = crates()
    refused = [f"{crate.name}: {crate.licence}" for crate in used if not is_allowed(crate.licence)]
    if refused:
        sys.exit("\n".join(["These crates' licences are not allowed:", *refused]))
    print(f"All {len(used)} crates have allowed licences.")


def notices() -> None:
    """Prints each crate, and then each text once, with the crates that carry it."""
    carriers: dict[str, list[str]] = {}
    print("Tidewater is built from these crates.\n")
    for crate in crates():
        print(f"{crate.name}: {crate.licence}")
        # A crate that bundles a C library has that library's licence in a folder of its own.
        for path in sorted(crate.folder.rglob("*")):
            if path.is_file() and NOTICE_FILE.match(path.name):
                text = path.read_text(encoding="utf-8", errors="replace").strip()
                carriers.setdefault(text, []).append(crate.name)
    for text, names in carriers.items():
        print(f"\n{'=' * 100}\n{', '.join(dict.fromkeys(names))}\n\n{text}")


if __name__ == "__main__":
    actions = {"check": check, "notices": notices}
    if len(sys.argv) != 2 or sys.argv[1] not in actions:
        sys.exit(__doc__)
    actions[sys.argv[1]]()
