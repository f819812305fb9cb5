"""Fails if a link in the repository's Markdown leads to no file or heading: `links.py [FOLDER]`.

With a folder, such as an unpacked package, it checks the pages in that instead.
Links to other sites are not tried, so that the check needs no network.
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

FENCED = re.compile(r"^ *(`{3,}).*?^ *\1$", re.MULTILINE | re.DOTALL)
CODE = re.compile(r"(`+).+?\1")
TARGET = re.compile(r"\]\(([^\s)]*)[^)\n]*\)|^\[[^\]]+\]: +(\S+)")
HEADING = re.compile(r"^#+ +(.*?) *$", re.MULTILINE)


def prose(text: str) -> str:
    """The text with its blocks of code blank, so that lines keep their numbers."""
    return FENCED.sub(lambda block: "\n" * block[0].count("\n"), text)


def links(text: str) -> Iterator[tuple[int, str]]:
    r"""Each link's line and target.

    >>> list(links("```\n[a](no)\n```\n`x[0](no)` [`b`](b.md#c 'title')\n[d]: e.md"))
    [(4, 'b.md#c'), (5, 'e.md')]
    """
    for number, line in enumerate(prose(text).splitlines(), start=1):
        for inline, defined in TARGET.findall(CODE.sub("", line)):
            yield number, inline or defined


@cache
def anchors(text: str) -> frozenset[str]:
    r"""The names that GitHub gives to the headings.

    >>> sorted(anchors("# A [node's](n.md) `keep_results`\n## Twice\n## Twice\n```\n# no\n```"))
    ['a-nodes-keep_results', 'twice', 'twice-1']
    """
    names: set[str] = set()
    for heading in HEADING.findall(prose(text)):
        first = name = re.sub(r"[^\w -]", "", TARGET.sub("", heading)).lower().replace(" ", "-")
        repeats = 0
        while name in names:
            repeats += 1
            name = f"{first}-{repeats}"
        names.add(name)
    return frozenset(names)


def faults(page: Path) -> Iterator[str]:
    for number, link in links(page.read_text()):
        url = urlsplit(link)
        if url.scheme:
            continue
        target = page.parent / unquote(url.path) if url.path else page
        if not target.exists():
            yield f"{page}:{number}: no such file: {link}"
        elif url.fragment and (
            target.suffix != ".md" or unquote(url.fragment) not in anchors(target.read_text())
        ):
            yield f"{page}:{number}: no such heading: {link}"


if __name__ == "__main__":
    if len(sys.argv) > 1:
        pages = [str(page) for page in Path(sys.argv[1]).rglob("*.md")]
    else:
        pages = subprocess.check_output(["git", "ls-files", "*.md"], text=True).splitlines()
    sys.exit("\n".join(fault for page in pages for fault in faults(Path(page))) or None)
