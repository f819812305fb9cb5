"""What filers and readers are told."""

import re
import time
from collections.abc import Callable
from pathlib import Path

from codes import REFUSED, TIMEOUT, UNAVAILABLE
from consortium import LAYOUT, PATIENCE, Consortium, Node, each, order, soon, utc
from relay import relayed
from steps import HOUR, await_leaving, everyone, paused, program, restore, rows, running
from test_readers import admit, fetch, listen

import tidewater


class Night:
    """An open night with filers, for whom the first bank listens."""

    def __init__(self, consortium: Consortium, *terms: object, filers: int = 1) -> None:
        self.consortium, self.nodes = consortium, consortium.found()
        self.funds, register, file = consortium.admit_filers(filers, self.nodes[0])
        self.fund, self.via = self.funds[0], file[-2:]
        self.job = [*consortium.clearing, *register, *terms]
        consortium.open("night-1", self.nodes, self.job)

    def submit(self, amount: str, *more: object, session: str = "night-1") -> list[object]:
        book = self.consortium.book(amount)
        return ["filer", "submit", book, "--session", session, *self.via, *more]

    def finish(self) -> None:
        self.consortium.file("night-1", self.nodes, self.consortium.book("80.00"))
        self.consortium.finish("night-1", self.nodes)


def test_a_filer_that_lists_a_leaver_files_through_its_other_listener(
    consortium: Consortium,
) -> None:
    # A filer's key decides which listener it asks first.
    night = Night(consortium, filers=12)
    alder, birch, *_ = night.nodes
    submit = night.submit("111.00", "--via", listen(consortium, birch), "--timeout", 150)
    night.fund.ok("filer", "terms", "night-1", *night.via)
    everyone(consortium.replace(alder, "elm", night.nodes), "watch", "night-1", "--until", "open")
    await_leaving(alder)
    failed = [done for done in each(lambda it: it.run(*submit), night.funds) if done.returncode]
    assert not failed, f"{len(failed)} are turned away: {failed and failed[0].stderr}"


def test_a_listener_with_no_links_confirms_no_book_of_a_cancelled_night(
    consortium: Consortium,
) -> None:
    with relayed(consortium) as relay:
        night = Night(consortium)
        alder, *others = night.nodes
        night.fund.ok(*night.submit("111.00"))
        relay.only(others)
        everyone(others, "cancel", "night-1")
        assert soon(lambda: alder.json("status")["margin"] < 0, PATIENCE)
        done = night.fund.run(*night.submit("111.00", "--timeout", 20))
        assert done.returncode == TIMEOUT, done.stdout


def test_a_filers_book_that_was_called_taken_does_not_count(consortium: Consortium) -> None:
    night = Night(consortium)
    fund, (alder, *others) = night.fund, night.nodes
    fund.ok("filer", "terms", "night-1", *night.via)

    def send(amount: str, revision: int) -> bool:
        done = fund.run(*night.submit(amount, "--revision", revision, "--timeout", 3))
        assert done.returncode in (UNAVAILABLE, TIMEOUT), done
        return any(fund.folder.glob(f"nights/night-1/{revision}-*.draft"))

    # The carrier may have either packet, and none is folded.
    with paused(*others):
        assert soon(lambda: send("111.00", 1), PATIENCE)
        assert soon(lambda: send("888.00", 2), PATIENCE)
        send("111.00", 1)
    assert soon(lambda: alder.session("night-1")["filers"]["filed"] == 1, PATIENCE)
    night.finish()
    # The net is within its limit only without the correction.
    counts = rows(alder, "night-1", "cells")[0]["alert"] == "0"
    assert fund.answer(*night.submit("111.00")).returncode == (0 if counts else REFUSED)


def test_a_job_that_waits_for_its_correction_does_not_bar_it(consortium: Consortium) -> None:
    night = Night(consortium)
    fund, (_, *others) = night.fund, night.nodes
    fund.ok("filer", "terms", "night-1", *night.via)

    def send(amount: str, revision: int) -> str:
        return fund.run(*night.submit(amount, "--revision", revision, "--timeout", 3)).stderr

    def drafts() -> int:
        return len({it.name[0] for it in fund.folder.glob("nights/night-1/*.draft")})

    with paused(*others):
        assert soon(lambda: send("111.00", 1) and drafts() == 1, PATIENCE)
        assert soon(lambda: send("888.00", 2) and drafts() == 2, PATIENCE)
        with running(fund, *night.submit("111.00")) as first:
            assert not soon(lambda: first.poll() is not None, 3)
            assert soon(lambda: "has the packet" in send("888.00", 2), PATIENCE)
            assert first.poll() is None


def test_a_job_that_waits_for_the_next_night_bars_no_correction(consortium: Consortium) -> None:
    night = Night(consortium)
    night.fund.ok(*night.submit("111.00"))
    with running(night.fund, *night.submit("500.00", session="night-2")) as job:
        assert not soon(lambda: job.poll() is not None, 3)
        done = night.fund.run(*night.submit("222.00", "--replace", "--timeout", 60))
    assert done.returncode == 0, done.stderr


def test_a_filers_terms_show_an_extension(consortium: Consortium) -> None:
    first, later = time.time() + HOUR, time.time() + 3.5 * HOUR
    night = Night(consortium, "--cutoff", utc("%FT%TZ", first))
    everyone(night.nodes, "extend", "night-1", "--to", utc("%FT%TZ", later))
    assert soon(lambda: night.nodes[0].session("night-1")["cutoff_unix_s"] == int(later), PATIENCE)

    def is_shown() -> bool:
        terms = night.fund.ok("filer", "terms", "night-1", *night.via)
        return bool(re.search(utc("[ T]%H:%M", later), terms))

    assert soon(is_shown, PATIENCE), "they give only the first cut-off"


def test_one_member_alone_gives_a_filer_its_proof(consortium: Consortium) -> None:
    night = Night(consortium)
    night.fund.ok(*night.submit("111.00"))
    night.finish()
    each(Node.kill, night.nodes)
    night.nodes[0].start()
    night.nodes[0].ok("result", "night-1")
    done = night.fund.run(*night.submit("111.00", "--timeout", 120))
    assert done.returncode == 0, done.stderr


def test_a_reader_is_told_of_a_night_that_all_have_passed_over(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    via = listen(consortium, alder)
    (reader,), readers = admit(consortium, alder, supervisor="nets")
    consortium.night("monday", nodes, job := [*consortium.clearing, *readers])
    everyone(nodes, *order("night", cutoff := time.time() + HOUR), *job)
    everyone(nodes, "cancel", night := utc("night-%F", cutoff))
    done = reader.run(*fetch(consortium, night, via), "--wait", "--timeout", 120)
    assert done.returncode == REFUSED, done.stderr


def test_a_filers_damaged_copy_of_the_roster_is_replaced(consortium: Consortium) -> None:
    nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, nodes[0])
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    fund.ok(*file, "--session", "night-1")
    consortium.file("night-1", nodes)
    consortium.finish("night-1", nodes)
    (copy,) = fund.folder.glob("rosters/*.json")
    whole = copy.read_text()
    copy.write_text(whole[:500])
    fund.ok(*file, "--session", "night-1")
    assert copy.read_text() == whole


def test_no_table_of_another_night_stays_with_terms_or_a_report(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    via, funds = ["--via", listen(consortium, alder)], {}
    client = tidewater.Client.from_folder(alder.folder)
    source = """currency USD
axis cell
axis filer
input amount[cell]: decimal(2) in 0 .. 1000
input held[cell] from filer: decimal(2) in 0 .. 1000
output {}[cell]: decimal(2) = sum(amount, bank) + sum(held, filer) to filers
"""
    cells = consortium.write("cells.csv", "cell\nacme/fx\n")
    held = consortium.write("held.csv", "cell,held\nacme/fx,111.00\n")
    pins = ["--roster", alder.json("status")["roster"], "--prefix", "night-", "--layout", LAYOUT]
    for night, name in [("night-1", "first"), ("night-2", "second")]:
        job, funds[night] = program(consortium, source.format(name)), consortium.adopt(name)
        register = consortium.write(
            "register.csv", funds[night].ok("filer", "init", name, *pins, *job)
        )
        consortium.open(night, nodes, [*job, "--table", cells, "--table", register])
        funds[night].ok("filer", "submit", held, "--session", night, *via)
        consortium.file(night, nodes)
        consortium.finish(night, nodes)
    consortium.open("plain", [alder])
    savers: list[tuple[str, Callable[[str, Path], object]]] = [
        ("plain", lambda night, out: alder.ok("terms", night, "--out", out)),
        ("plain", lambda night, out: client.terms(night, out=out)),
        (
            "night-2",
            lambda it, out: funds[it].ok("filer", "report", it, "--wait", "--out", out, *via),
        ),
    ]

    def names(folder: Path) -> set[str]:
        return {path.name for path in folder.iterdir()}

    for number, (later, save) in enumerate(savers):
        used, fresh = (consortium.root / f"{it}-{number}" for it in ("used", "fresh"))
        save("night-1", used)
        save(later, fresh)
        assert names(used) - names(fresh), "both nights have the same files"
        (used / "mine.csv").touch()
        save(later, used)
        assert names(used) == {"mine.csv", *names(fresh)}


def test_a_leaver_that_cannot_tell_denies_no_receipt(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    via = listen(consortium, others[0])
    consortium.open("night-0", nodes, job := [*consortium.clearing, *register])
    consortium.file("night-0", nodes)
    consortium.finish("night-0", nodes)
    members = consortium.replace(alder, "elm", nodes)
    await_leaving(alder)
    consortium.open("night-1", members, job)
    fund.ok(*file[:-2], "--session", "night-1", "--via", via)
    consortium.file("night-1", members)
    consortium.finish("night-1", members)
    done = fund.run(*file, "--session", "night-1", "--timeout", 3)
    assert done.returncode in (UNAVAILABLE, TIMEOUT) and "no receipt" not in done.stderr, done


def test_a_member_that_lost_its_disk_tells_any_filer_of_a_cancelled_night(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    everyone(nodes, "watch", "night-1", "--until", "open")
    everyone(nodes[:3], "cancel", "night-1")
    restore(alder)
    done = fund.run(*file, "--session", "night-1", "--timeout", 100)
    assert done.returncode == REFUSED, done.stderr
