"""Lists the slowest tests in JUnit files, and fails if any test was skipped: `report.py FILE...`.

A test that is expected to fail has run, and is no skip. Rust has no way to skip a test that has
begun, so one that cannot go on prints a line that starts with `skipped: `.
"""

import re
import sys
from xml.etree import ElementTree

SLOWEST = 20


def name(case: ElementTree.Element) -> str:
    return f"{case.get('classname')} {case.get('name')}"


def seconds(case: ElementTree.Element) -> float:
    return float(case.get("time", 0))


def skip(case: ElementTree.Element) -> str | None:
    """Why the test was skipped, if it was."""
    marked = case.find("skipped")
    if marked is not None and marked.get("type") != "pytest.xfail":
        return marked.get("message") or "no reason given"
    printed = re.search(r"^skipped: (.*)", case.findtext("system-err", ""), re.MULTILINE)
    return printed[1] if printed else None


if __name__ == "__main__":
    cases = [case for path in sys.argv[1:] for case in ElementTree.parse(path).iter("testcase")]
    for case in sorted(cases, key=seconds, reverse=True)[:SLOWEST]:
        print(f"{seconds(case):6.0f} s  {name(case)}")
    skips = [f"Skipped: {name(case)}: {reason}" for case in cases if (reason := skip(case))]
    sys.exit("\n".join(skips) or None)
