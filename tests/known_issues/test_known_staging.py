"""This version's clients, while the members still run the last release."""

from consortium import Consortium
from expected import expect, known_issue
from releases import OWN, Package
from test_staging_readiness import found_on_the_last_release


@known_issue("release 5 answers no challenge, and a new folder does not go back to that release")
def test_a_new_filer_can_repeat_its_book_before_the_switch(
    consortium: Consortium, package: Package
) -> None:
    nodes = found_on_the_last_release(consortium, package)
    package.link.unlink()
    package.link.symlink_to(package.root / f"lib/{OWN}/tidewater")
    (fund,), register, file = consortium.admit_filers(1, nodes[0])
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    fund.ok(*file, "--session", "night-1")
    repeat = fund.run(*file, "--session", "night-1", "--timeout", 20)
    expect(repeat.returncode == 0, repeat.stderr)
