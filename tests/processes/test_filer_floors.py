"""A filer sends its book only under a floor that it has named, whatever becomes of its folder."""

import shutil

from codes import UNSOUND
from consortium import LAYOUT, Consortium, Node
from releases import CONVERTER, OWN, Package, release_of
from test_staging_readiness import found_on_release_six

import tidewater


def is_refused(fund: Node, file: list[object], night: str) -> bool:
    done = fund.run(*file, "--session", night)
    return done.returncode == UNSOUND and "filer allow --concentrated-above" in done.stderr


def test_no_night_settles_a_filers_floor(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    (plain, unsettled, pinned), _, file = consortium.admit_filers(3, alder)
    # Version 0.6.0 made such folders, and their backups stay so.
    (unsettled.folder / "floors.txt").write_text("")
    shutil.rmtree(pinned.folder)
    pins = {"roster": alder.json("status")["roster"], "prefix": "night-", "layout": LAYOUT}
    key = tidewater.Filer.create(pinned.folder, "fund-2", concentrated_above=5000, **pins)
    shutil.copytree(pinned.folder, backup := consortium.root / "backup")
    rows = (consortium.root / "register.csv").read_text().splitlines()[:-1]
    register = consortium.write("register.csv", "\n".join([*rows, f"fund-2,{key}", ""]))
    for night, floor in [("night-1", 5000), ("night-2", "none"), ("night-3", 100)]:
        terms = [*consortium.clearing, "--register", register, "--concentrated-above", floor]
        consortium.open(night, nodes, terms)

    assert is_refused(plain, file, "night-1")
    assert is_refused(unsettled, file, "night-1") and is_refused(unsettled, file, "night-2")
    plain.ok(*file, "--session", "night-2")
    pinned.ok(*file, "--session", "night-1")
    shutil.rmtree(pinned.folder)
    shutil.copytree(backup, pinned.folder)
    assert is_refused(pinned, file, "night-2") and is_refused(pinned, file, "night-3")
    tidewater.Filer(pinned.folder).allow(concentrated_above=[5000, 100])
    pinned.ok(*file, "--session", "night-3")


def test_release_six_sends_no_book_against_a_filers_floor(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = found_on_release_six(consortium, package)
    consortium.binary = str(package.root / f"lib/{OWN}/tidewater")
    (strict, gone_back), register, file = consortium.admit_filers(2, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    strict.ok("filer", "allow", "--concentrated-above", 5000)
    assert is_refused(strict, file, "night-1")

    gone_back.ok(*file, "--session", "night-1")
    assert release_of(gone_back) == CONVERTER
    gone_back.ok("filer", "allow", "--concentrated-above", 5000)
    assert is_refused(gone_back, [*file, "--revision", 2], "night-1")
