"""A filer's jobs beside each other, after they are stopped, and while the members cannot help."""

import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from clock import before_noon
from codes import OUTDATED, REFUSED
from consortium import PATIENCE, Consortium, Node, each, order, soon, utc
from releases import OWN, Package
from steps import HOUR, everyone, restore
from test_filer_night import out
from test_midnight import open_market, stop
from test_staging_readiness import found_on_release_six

import tidewater


def begin(fund: Node, file: list[object], *options: object) -> subprocess.Popen[str]:
    command = fund.command("filer", "night", *file[2:], "--out", out(fund), *options)
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)


def test_the_job_finds_its_night_while_the_members_lack_their_orders(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    clock.move(noon + HOUR)
    alder, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    everyone(nodes, *order("night", noon + 2 * HOUR, 120), *consortium.clearing, *register)
    everyone(nodes, "watch", utc("night-%F", noon), "--until", "open")
    for node in nodes[:3]:
        restore(node)
    job, has_receipt = begin(fund, file), (out(fund) / "receipt.json").exists
    assert soon(lambda: has_receipt() or job.poll() is not None, PATIENCE)
    stop(job)
    assert has_receipt()


def test_the_job_says_that_members_of_release_six_are_behind(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = nodes = found_on_release_six(consortium, package)
    consortium.binary = str(package.root / f"lib/{OWN}/tidewater")
    (fund,), register, file = consortium.admit_filers(1, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    assert fund.run("filer", "night", *file[2:], "--out", out(fund)).returncode == OUTDATED


@pytest.mark.parametrize("cause", ["holiday", "cancelled"])
def test_the_job_ends_if_too_few_banks_will_open_its_night(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, cause: str
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    terms, night = [*consortium.clearing, *register], utc("night-%F", noon)
    # An open night makes the filer known.
    consortium.open("night-0", nodes, terms)
    if cause == "holiday":
        off = ["--holidays-file", consortium.write("holidays.txt", utc("%F\n", noon))]
        everyone(nodes[:2], *order("night", noon, 120), *terms)
        everyone(nodes[2:], *order("night", noon, 120), *terms, *off)
        clock.set(noon + 60, nodes)
    else:
        consortium.open(night, nodes[:2], terms)
        everyone(nodes[:2], "cancel", night)
    job = begin(fund, file, "--session", night, "--timeout", 120)
    try:
        if cause == "cancelled":
            # With no cut-off, the banks have ten minutes to approve it again.
            assert job.stderr and "not opened yet" in job.stderr.readline()
            clock.jump(noon, nodes)
        assert job.wait(PATIENCE) == REFUSED
    finally:
        stop(job)


def test_two_jobs_that_hear_of_the_result_together_both_end_rightly(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    fund.ok(*file, "--session", "night-1")
    consortium.file("night-1", nodes)
    consortium.finish("night-1", nodes)
    # Each removal finds that the other job has just removed the file.
    source = """#include <unistd.h>
        #include <string.h>
        #include <fcntl.h>
        int unlink(const char *path) {
            if (strstr(path, ".draft")) unlinkat(AT_FDCWD, path, 0);
            return unlinkat(AT_FDCWD, path, 0);
        }"""
    rival = consortium.root / "rival.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", rival, consortium.write("r.c", source)], check=True
    )
    assert list(fund.folder.rglob("*.draft"))
    command = fund.command("filer", "night", *file[2:], "--out", out(fund), "--session", "night-1")
    subprocess.run(command, env=os.environ | {"LD_PRELOAD": str(rival)}, check=True)
    assert (out(fund) / "proof.json").exists() and not list(fund.folder.rglob("*.draft"))


def test_a_python_job_that_is_stopped_files_nothing_later(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    (fund,), _, (*_, book, _, url) = consortium.admit_filers(1, alder)
    call = "import sys, tidewater as t; f, u, b, o = sys.argv[1:]; "
    call += "t.Filer(f, u).night(b, out=o, session='night-1', timeout=120)"
    caller = subprocess.Popen([sys.executable, "-c", call, fund.folder, url, book, out(fund)])
    assert soon((out(fund) / ".session").exists, PATIENCE)
    (child,) = Path(f"/proc/{caller.pid}/task/{caller.pid}/children").read_text().split()
    caller.kill()
    caller.wait()

    def has_ended() -> bool:
        try:
            return not Path(f"/proc/{child}/cmdline").read_bytes()
        except OSError:
            return True

    assert soon(has_ended, 60)


def test_pythons_job_without_a_book_leaves_no_other_nights_files(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    job = begin(fund, file, "--session", "night-1")
    assert soon((out(fund) / "receipt.json").exists, PATIENCE)
    stop(job)
    with pytest.raises(FileNotFoundError):
        tidewater.Filer(fund.folder).night(fund.folder / "none", out=out(fund), session="night-2")
    assert not list(out(fund).glob("[a-z]*"))


def publish_and_cut_off(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> Callable[[], int]:
    """Gives what repeats the publication, through a member that cannot know whether it stands."""
    market = open_market(consortium, monkeypatch)
    tables = ["--catalogue", consortium.catalogue, "--register", consortium.root / "register.csv"]
    publish = ["publish", "night", "--revision", 1, *tables, *market.via]
    market.sec.ok(*publish)
    each(Node.kill, market.nodes[1:])
    return lambda: market.sec.run(*publish, "--timeout", 5).returncode


def test_a_member_that_is_cut_off_calls_no_publication_in_force(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert soon(publish_and_cut_off(consortium, monkeypatch), 60)


def test_a_member_that_has_just_been_cut_off_calls_no_publication_in_force(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert publish_and_cut_off(consortium, monkeypatch)() != 0


def test_a_filers_sample_makes_a_layout_for_its_own_input(consortium: Consortium) -> None:
    fund = consortium.adopt("fund")
    register = fund.ok("filer", "init", "fund", "--roster", "0" * 64, "--prefix", "n-")
    source = """axis tenor
        axis filer
        param weight[tenor]: integer
        input lent[tenor]: integer in 0 .. 9000
        input owed[tenor] from filer: integer in 0 .. 9000
        output net[tenor]: integer = weight * (sum(lent, bank) - sum(owed, filer))"""
    job = ["--program", consortium.write("own.tw", source)]
    job += ["--table", consortium.write("weights.csv", "tenor,weight\n1y,1\n")]
    job += ["--table", consortium.write("register.csv", register)]
    sample, layout = (
        consortium.write("sample.csv", "tenor,owed\n1y,200\n"),
        consortium.root / "l.txt",
    )
    assert "net 200" in fund.ok(
        "layout", "new", sample, *job, "--gross", "100..900", "--out", layout
    )
    assert "net 200" in fund.ok("check", sample, *job, "--layout", layout)
