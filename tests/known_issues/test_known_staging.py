"""This version's clients, while the members still run the last release."""

import pytest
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


@known_issue("the package's release 5 is version 0.4.0, which knows no such variable")
def test_control_totals_in_the_environment_count_before_the_switch(
    consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *_ = nodes = found_on_the_last_release(consortium, package)
    consortium.open("monday", nodes)
    alder.binary = str(package.root / f"lib/{OWN}/tidewater")
    monkeypatch.setenv("TIDEWATER_EXPECT_NET", "16.00")
    filed = alder.answer("submit", "monday", consortium.book("15.00"))
    expect(filed.returncode != 0, "a book with another net is accepted")
