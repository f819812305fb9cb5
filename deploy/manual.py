"""Copies the manual into a package: `manual.py FOLDER`, from the root of a checkout.

A package has no source code or journal. So a link to a file that it lacks becomes plain text, which
gives that file's path in the repository.
"""

import os
import re
import sys
from pathlib import Path

CODE = r"(?s)```.*?```|`[^`\n]*`"
LINK = re.compile(CODE + r"|\[((?:[^][\n]|\[[^]\n]*\])+)\]\(([^\s)#:]+)(?:#[^\s)]*)?\)")
"""A link's text and relative path. It matches code too, so that no code is taken for a link."""


def without_dead_links(page: Path, package: Path) -> str:
    def mend(match: re.Match[str]) -> str:
        text, path = match.groups()
        if path is None or (package / (target := os.path.normpath(page.parent / path))).exists():
            return match[0]
        return text if text == f"`{target}`" else f"{text} (`{target}` in the repository)"

    return LINK.sub(mend, page.read_text())


def copy(package: Path) -> None:
    files = [Path(name) for name in ("README.md", "CHANGELOG.md", "SECURITY.md")]
    files += [path for path in Path("docs").rglob("*") if path.is_file()]
    for file in files:
        (package / file).parent.mkdir(parents=True, exist_ok=True)
        (package / file).write_bytes(file.read_bytes())
    for page in files:
        if page.suffix == ".md":
            (package / page).write_text(without_dead_links(page, package))


if __name__ == "__main__":
    os.umask(0o022)
    copy(Path(sys.argv[1]))
