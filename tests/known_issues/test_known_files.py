"""How books are read."""

import time

from consortium import LAYOUT, Consortium, Node, order
from expected import expect, known_issue
from releases import LAST_RELEASE, OWN, Package, built


@known_issue("the last release shows nothing of a check that passes")
def test_a_layout_without_an_order_of_dates_is_named_before_the_switch(
    consortium: Consortium, package: Package
) -> None:
    package.link.unlink()
    package.link.symlink_to(package.place(f"lib/{OWN - 1}", built(LAST_RELEASE)))
    alder, *_ = consortium.found()
    layout = consortium.write("layout.txt", f"{LAYOUT.read_text()}date = as_of\n")
    alder.ok(*order("night", time.time() + 3600, layout=layout), *consortium.clearing)
    book = consortium.write("book.csv", "cell,amount,as_of\nacme/fx,300.00,01/02/2030\n")
    check = ["check", book, "--layout", layout, "--expect-date=2030-02-01", *consortium.clearing]
    alder.ok(*check)
    staged = alder.run("upgrade", "stage", OWN)
    after = Node(consortium.root, str(package.bank)).run(*check)
    expect(after.returncode == 0 or "date-order" in staged.stdout + staged.stderr, after.stderr)
