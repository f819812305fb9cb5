"""Records the folders beside this file: `record.py RELEASE TIDEWATER [CASE...]`.

RELEASE is a key of `CASES`, and TIDEWATER is that release's binary. Each archive holds the banks'
folders. Beside each is `<bank>.json`: what that bank's node answered to GET requests just before
it stopped. The keys in them protect nothing. All cases have the same ports, so to record several
at once, give each a network namespace.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

HERE = Path(__file__).resolve().parent
BANKS = ["alder", "birch", "cedar", "dogwood"]
FIRST_PORT = 19410
CATALOGUE = "cell,group,limit\nacme/fx,acme,1000.00\nacme/rates,acme,500.00\nzen/fx,zen,250.00\n"
CLEARING = ["--catalogue", "catalogue.csv"]
# Private outputs in the narrow field, in the wide one, and of the type `field`.
PROGRAMS = {
    "narrow": "input x: decimal(2) in -1000 .. 1000\n"
    "output total: decimal(2) = sum(x, bank)\n"
    "private output own.gap[bank]: decimal(2) = 3 * x - sum(x, bank)\n"
    "private output own.double[bank]: decimal(2) = 2 * x\n",
    "wide": "input x: decimal(2) in -1_000_000_000_000 .. 1_000_000_000_000\n"
    "private output own.product[bank]: decimal(4) = x * sum(x, bank)\n",
    "wrapping": "input x: field\nprivate output own.less[bank]: field = x - sum(x, bank)\n",
    "slow": "input x: field\nlet a = sum(x, bank)\nrepeat 600 {\n    a = a * a\n}\n"
    "output power: field = a\n",
    "nets": "axis cell\nkept cell_net[cell]: decimal(2)\noutput net[cell]: decimal(2) = cell_net\n",
}
FIGURES = {
    "narrow": ["-12.50", "100.25", "7", "999.99"],
    "wide": ["-900000000000.01", "800000000000", "700000000000.50", "-3"],
    "wrapping": ["1", "20", "300", "4000"],
    "slow": ["1", "2", "3", "4"],
}


class Consortium:
    """Banks in the current folder, which are four unless a case has more."""

    def __init__(self, binary: str) -> None:
        self.binary = binary
        self.banks = BANKS
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.sessions: list[str] = []
        # What lets a book replace a draft.
        self.final = ["--key", "final"]
        # The floor under `concentrated` that a series has, and that its filers allow.
        self.floor: list[str] = []
        Path("catalogue.csv").write_text(CATALOGUE)
        for name, source in PROGRAMS.items():
            Path(f"{name}.tw").write_text(source)

    def found(self, *options: str) -> None:
        for index, bank in enumerate(self.banks):
            address = f"127.0.0.1:{FIRST_PORT + index}"
            sockets = ["--address", address, "--listen", address, "--api", "127.0.0.1:0"]
            self.run(bank, "init", "--name", bank, *sockets, *options)
            self.set_grace(bank, 2)
        cards = [f"{bank}/card.json" for bank in self.banks]
        self.run("alder", "roster", "new", "--name", "clearing", "--out", "roster-1.json", *cards)
        self.each(self.banks, "join", *self.named("roster-1.json"))

    def listen(self, banks: Sequence[str]) -> list[str]:
        """Gives these banks listeners, and returns the options that name them."""
        via = []
        for port, bank in enumerate(banks, FIRST_PORT + len(self.banks)):
            with Path(bank, "node.toml").open("a") as settings:
                settings.write(f'\n[filers]\nlisten = "127.0.0.1:{port}"\n')
            via += ["--via", f"http://127.0.0.1:{port}"]
        return via

    def unpack(self, case: str) -> None:
        with tarfile.open(HERE / f"{case}.tar.xz") as tar:
            tar.extraction_filter = getattr(tarfile, "fully_trusted_filter", None)
            tar.extractall()
        answers = json.loads(Path("alder.json").read_text())
        self.sessions = [result["name"] for result in json.loads(answers["/v1/results"])]

    def run(self, bank: str, *arguments: str) -> str:
        command = [self.binary, "-C", bank, *arguments]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def each(self, banks: Sequence[str], *arguments: str) -> None:
        for bank in banks:
            self.run(bank, *arguments)

    def named(self, roster: str) -> list[str]:
        return [roster, "--fingerprint", self.run("alder", "roster", "fingerprint", roster).strip()]

    def set_grace(self, bank: str, seconds: int) -> None:
        path = Path(bank, "node.toml")
        path.write_text(re.sub(r"(handover_grace_s =) \d+", rf"\1 {seconds}", path.read_text()))

    def start(self, banks: Sequence[str]) -> None:
        for bank in banks:
            command = [self.binary, "-C", bank, "node"]
            self.nodes[bank] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        if len(banks) == len(self.banks):
            self.each(banks, "status", "--wait")

    def get(self, bank: str, path: str) -> str | None:
        address, token = (Path(bank, name).read_text().strip() for name in ["endpoint", "token"])
        request = urllib.request.Request(f"http://{address}{path}")
        request.add_header("Authorization", f"Bearer {token}")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(request) as reply:
                return str(reply.read().decode())
        except urllib.error.HTTPError:
            return None

    def stop(self, banks: Sequence[str]) -> None:
        for bank in banks:
            paths = ["/v1/results", "/v1/rosters", "/v1/schedule"]
            for name in self.sessions:
                paths.append(f"/v1/sessions/{name}/submissions")
                parts = ["", "/tables", "/outcome", "/certificate", "/evidence", "/report"]
                paths += [f"/v1/results/{name}{part}" for part in parts]
            answers = {path: text for path in paths if (text := self.get(bank, path))}
            Path(f"{bank}.json").write_text(json.dumps(answers, indent=1))
            node = self.nodes.pop(bank)
            node.kill()
            node.wait()

    def approve(self, name: str, program: str | None, banks: Sequence[str] = BANKS) -> None:
        self.sessions.append(name)
        job = ["--program", f"{program}.tw"] if program else CLEARING
        self.each(banks, "approve", name, *job, "--yes")

    def submit(self, name: str, program: str | None, banks: Sequence[str] = BANKS) -> None:
        for bank in banks:
            index = BANKS.index(bank)
            clearing = f"cell,amount\nacme/fx,{index + 1}23.45\nzen/fx,-{index}.50\n"
            Path("book.csv").write_text(f"x\n{FIGURES[program][index]}\n" if program else clearing)
            self.run(bank, "submit", name, "book.csv", *self.final)

    def finish(self, name: str) -> None:
        self.each(BANKS[:3], "cutoff", name)
        self.each(list(self.nodes), "result", name, "--wait")

    def night(self, name: str, program: str | None) -> None:
        self.approve(name, program)
        self.submit(name, program)
        self.finish(name)

    def rotate(self, bank: str, roster: str) -> list[str]:
        self.run(bank, "rotate-key")
        self.run("alder", "roster", "change", "--replace", f"{bank}/card.json", "--out", roster)
        return self.named(roster)


def run_a_week(c: Consortium) -> None:
    """A correction, a night of each program, a rotated key, and a cancelled session."""
    c.approve("monday", None)
    Path("draft.csv").write_text("cell,amount\nacme/rates,5000.00\n")
    c.run("alder", "submit", "monday", "draft.csv")
    c.submit("monday", None)
    c.finish("monday")
    c.night("tuesday", "narrow")
    c.each(BANKS, "roster", "approve", *c.rotate("birch", "roster-2.json"))
    c.each(BANKS, "roster", "wait", "roster-2.json")
    c.each(BANKS, "status", "--wait")
    for program in ["narrow", "wide", "wrapping"]:
        c.night(program, program)
    c.approve("cancelled", None)
    c.submit("cancelled", None, BANKS[:2])
    c.each(BANKS[:3], "cancel", "cancelled")


def settled(c: Consortium) -> None:
    """Two rosters, a standing order and a lone approval of a third roster. Dogwood filed for
    the last two nights, and went away before their results."""
    c.found()
    c.start(BANKS)
    run_a_week(c)
    # Far from now, so that the order approves nothing yet.
    cutoff = time.strftime("%H:%M", time.gmtime(time.time() + 12 * 3600))
    order = ["nightly", "--cutoff-utc", cutoff, "--lead-minutes", "1", *CLEARING, "--yes"]
    c.each(BANKS, "schedule", "set", *order)
    for name, program in [("missed", "wide"), ("missed-too", "narrow")]:
        c.approve(name, program)
        c.submit(name, program)
    c.stop(["dogwood"])
    c.finish("missed")
    c.finish("missed-too")
    c.run("alder", "roster", "approve", *c.rotate("alder", "roster-3.json"))
    c.stop(BANKS[:3])


def seal_a_slow_session(c: Consortium) -> None:
    c.approve("sealed", "slow")
    c.submit("sealed", "slow")
    c.each(BANKS[:3], "cutoff", "sealed")
    c.run("alder", "watch", "sealed", "--until", "evaluating")


def midnight(c: Consortium) -> None:
    """One night delivered, one sealed, one open with receipts, and one that only alder approved."""
    c.found()
    c.start(BANKS)
    c.night("delivered", "narrow")
    c.approve("open", None)
    c.submit("open", None)
    c.approve("lonely", None, ["alder"])
    seal_a_slow_session(c)
    c.stop(BANKS)


def handover(c: Consortium) -> None:
    """A certified change of birch's key. Alder has switched and is stuck in founding. Birch holds
    the succession and the new roster, cedar only the roster, and dogwood only the succession."""
    c.found()
    for bank in BANKS[1:]:
        c.set_grace(bank, 3600)
    c.start(BANKS)
    c.night("before", "narrow")
    roster = c.rotate("birch", "roster-2.json")
    c.run("cedar", "roster", "approve", *roster)
    time.sleep(2)
    c.stop(["cedar"])
    c.each(BANKS[:2], "roster", "approve", *roster)
    time.sleep(6)
    c.stop(list(c.nodes))


def founding(c: Consortium) -> None:
    """A first roster that is stuck in founding, as dogwood never started."""
    c.found()
    c.start(BANKS[:3])
    time.sleep(3)
    c.stop(BANKS[:3])


def follow_a_night(c: Consortium) -> None:
    """Runs one night of a standing order. The others follow alder, whose limit for `zen/fx` is
    275.00 where their own catalogue has 250.00."""
    Path("changed.csv").write_text(CATALOGUE.replace("250.00", "275.00"))
    cutoff = time.gmtime(time.time() + 65)
    order = ["nightly", "--cutoff-utc", time.strftime("%H:%M:%S", cutoff), "--lead-minutes", "1"]
    c.run("alder", "schedule", "set", *order, "--catalogue", "changed.csv", "--yes")
    following = [*CLEARING, "--follow", "alder", "--max-change-percent", "50", "--yes"]
    time.sleep(2)
    c.each(BANKS[1:], "schedule", "set", *order, *following)
    night = time.strftime("nightly-%Y-%m-%d", cutoff)
    c.sessions.append(night)
    time.sleep(8)
    c.submit(night, None)
    c.each(BANKS, "result", night, "--wait")
    assert "275" in str(c.get("birch", f"/v1/results/{night}/evidence"))


def second_settled(c: Consortium, more: Callable[[Consortium], None] | None = None) -> None:
    """As `settled`, with named tokens, proofs of books, and a night that followers ran."""
    c.found()
    c.start(BANKS)
    c.run("alder", "token", "new", "ledger", "--allow", "read,file", "--out", "ledger.token")
    run_a_week(c)
    follow_a_night(c)
    if more:
        more(c)
    missed = [("missed", "wide"), ("missed-too", "narrow"), ("missed-last", "wrapping")]
    for name, program in missed:
        c.approve(name, program)
        c.submit(name, program)
    c.stop(["dogwood"])
    for name, _ in missed:
        c.finish(name)
    c.run("alder", "roster", "approve", *c.rotate("alder", "roster-3.json"))
    time.sleep(2)
    c.stop(BANKS[:3])


def second_handover(c: Consortium) -> None:
    """Dogwood was away for a change of birch's key, and for the night after it."""
    c.found()
    c.start(BANKS)
    c.night("before", "narrow")
    c.stop(["dogwood"])
    c.each(BANKS[:3], "roster", "approve", *c.rotate("birch", "roster-2.json"))
    c.each(BANKS[:3], "roster", "wait", "roster-2.json")
    night_without_dogwood(c, "after")


def night_without_dogwood(c: Consortium, name: str) -> None:
    c.each(BANKS[:3], "status", "--wait")
    c.approve(name, "narrow", BANKS[:3])
    c.submit(name, "narrow", BANKS[:3])
    c.finish(name)
    c.stop(BANKS[:3])


def second_skipped(c: Consortium) -> None:
    """The first release's `settled`. All but dogwood upgraded to the second, and ran a night."""
    c.unpack("settled")
    c.start(BANKS[:3])
    night_without_dogwood(c, "second")


def second_alone(c: Consortium) -> None:
    """The first release's `settled`. Only alder upgraded to the second, which no quorum served."""
    c.unpack("settled")
    c.start(["alder"])
    time.sleep(3)
    c.nodes["alder"].kill()
    c.nodes.pop("alder").wait()


def third_filers(c: Consortium) -> None:
    """A delivered night and an open one, for each of which the filer `fund` holds a receipt."""
    c.found()
    via = c.listen(["alder"])
    c.start(BANKS)
    pinned = ["--roster", c.named("roster-1.json")[-1], "--prefix", "night-", "--disclose", "cells"]
    Path("register.csv").write_text(c.run("fund", "filer", "init", "fund", *pinned))
    Path("fund.csv").write_text("cell,amount\nacme/fx,7.00\n")
    job = [*CLEARING, "--register", "register.csv", "--disclose", "cells", "--yes"]
    for name in ["night-done", "night-open"]:
        c.sessions.append(name)
        c.each(BANKS, "approve", name, *job)
        c.submit(name, None)
        c.run("fund", "filer", "submit", "fund.csv", *via, "--session", name)
    c.finish("night-done")
    c.stop(BANKS)


def third_skipped(c: Consortium) -> None:
    """The second release's `second-settled`. All but dogwood upgraded to the third, and ran a
    night."""
    c.unpack("second-settled")
    c.start(BANKS[:3])
    night_without_dogwood(c, "third")


def third_restored(c: Consortium) -> None:
    """An open night. Alder corrected its draft, and was restored from a backup of the draft."""
    c.found()
    c.start(BANKS)
    c.approve("open", None)
    Path("draft.csv").write_text("cell,amount\nacme/rates,5000.00\n")
    c.run("alder", "submit", "open", "draft.csv")
    c.stop(["alder"])
    shutil.copytree("alder/data", "backup")
    c.start(["alder"])
    c.run("alder", "status", "--wait")
    c.submit("open", None)
    c.stop(["alder"])
    shutil.rmtree("alder/data")
    shutil.move("backup", "alder/data")
    c.start(["alder"])
    c.run("alder", "status", "--wait")
    c.stop(BANKS)


def third_voting(c: Consortium, program: str | None = None) -> None:
    """All but dogwood have voted for a new roster, whose handover waits for an open night."""
    c.found()
    c.start(BANKS)
    c.approve("open", program)
    c.submit("open", program)
    c.each(BANKS[:3], "roster", "approve", *c.rotate("birch", "roster-2.json"))
    time.sleep(10)
    c.stop(BANKS)


def third_netting(c: Consortium) -> None:
    """An open night of the example `netting`, in which alder owes cedar 700.00."""
    c.found()
    c.start(BANKS)
    Path("netting.tw").write_text(c.run("alder", "program", "example", "netting"))
    c.approve("open", "netting")
    Path("book.csv").write_text("peer,owes\ncedar,700.00\n")
    c.run("alder", "submit", "open", "book.csv")
    c.stop(BANKS)


def third_abandoning(c: Consortium) -> None:
    """A sealed night that alder alone has voted to abandon."""
    c.found()
    c.start(BANKS)
    seal_a_slow_session(c)
    c.run("alder", "abandon", "sealed")
    c.stop(BANKS)


def far_order(prefix: str) -> list[str]:
    """A standing order that approves nothing while the folders are recorded."""
    cutoff = time.strftime("%H:%M UTC", time.gmtime(time.time() + 12 * 3600))
    return [prefix, "--cutoff", cutoff, "--lead-minutes", "1", *CLEARING, "--yes"]


def take_things_back(c: Consortium) -> None:
    """Alder makes the token `revoked`, sets the orders `kept` and `cleared`, and approves
    `withdrawn`. It is backed up to `alder-backup`, and then ends all of those but `kept`."""
    c.run("alder", "token", "new", "revoked", "--allow", "read", "--out", "revoked.token")
    for prefix in ["kept", "cleared"]:
        c.run("alder", "schedule", "set", *far_order(prefix))
    c.run("alder", "approve", "withdrawn", "--program", "narrow.tw", "--yes")
    time.sleep(2)
    c.stop(["alder"])
    shutil.copytree("alder", "alder-backup", ignore=shutil.ignore_patterns("*.sock"))
    c.start(["alder"])
    c.run("alder", "status", "--wait")
    c.run("alder", "token", "revoke", "revoked")
    c.run("alder", "schedule", "clear", "cleared")
    c.run("alder", "cancel", "withdrawn")
    time.sleep(2)


def fourth_settled(c: Consortium) -> None:
    """As `second_settled`, and then `take_things_back`."""
    second_settled(c, take_things_back)


def fourth_restored(c: Consortium) -> None:
    """After `take_things_back`, alder was restored from its backup, and caught up. Its
    `tokens.json` was restored once more after it had stopped."""
    c.found()
    c.start(BANKS)
    take_things_back(c)
    c.stop(["alder"])
    shutil.rmtree("alder")
    shutil.copytree("alder-backup", "alder")
    c.start(["alder"])
    c.run("alder", "status", "--wait")
    time.sleep(2)
    c.stop(BANKS)
    shutil.copy("alder-backup/tokens.json", "alder")
    shutil.rmtree("alder-backup")


def fourth_following(c: Consortium) -> None:
    """One roster, and one night of an order in which the others follow alder."""
    c.found()
    c.start(BANKS)
    follow_a_night(c)
    c.stop(BANKS)


def fourth_voting(c: Consortium) -> None:
    """As `third_voting`, with a smaller job."""
    third_voting(c, "narrow")


def usual_layout() -> list[str]:
    """Copies the process tests' layout here, and gives the option that names it."""
    return ["--layout", shutil.copy(HERE.parents[1] / "processes/layout.txt", ".")]


def run_a_series(c: Consortium, extras: "Extras | None" = None) -> tuple[str, list[str]]:
    """Two rosters, and a series that has the publisher `sec`, the filer `fund` and the reader
    `supervisor`. Its first night is kept, and a query and the series `rolling` have read it. A
    publication awaits reviews. Gives the second night, which is open, and the listeners.

    `nights.json` has each night's cut-off. Tests set their clocks by that."""
    c.found("--plain")
    c.final = ["--revision", "2"]
    via = c.listen(BANKS)
    c.start(BANKS)
    for name in ["ledger", "revoked"]:
        c.run("alder", "token", "new", name, "--allow", "read", "--out", f"{name}.token")
    c.run("alder", "token", "revoke", "revoked")
    if extras:
        extras.discard_a_result()
    run_a_week(c)

    pin = ["--roster", c.named("roster-2.json")[-1]]
    layout = usual_layout()
    filer = ["filer", "init", "fund", *pin, "--prefix", "nightly-", *layout, "--keep", "7d"]
    Path("register.csv").write_text(c.run("fund", *filer))
    key = json.loads(c.run("supervisor", "--json", "reader", "init", "supervisor", *pin))["key"]
    Path("readers.csv").write_text(f"reader,key,gets\nsupervisor,{key},nets\n")
    c.run("fund", "filer", "allow", "--readers", "readers.csv", *c.floor)
    if extras:
        extras.make_layouts(pin)
    Path("sec.json").write_text(c.run("sec", "publisher", "init", "sec", *pin))

    first = (int(time.time()) // 60 + 2) * 60
    cutoffs = [first + hours * 3600 for hours in (0, 6, 12)]
    nights = [time.strftime("nightly-%F-%H%M", time.gmtime(at)) for at in cutoffs]
    Path("nights.json").write_text(json.dumps(dict(zip(nights, cutoffs, strict=True))))
    times = ",".join(sorted(time.strftime("%H:%M", time.gmtime(at)) for at in cutoffs))
    when = ["--cutoff", f"{times} UTC", "--lead-minutes", "420", "--yes"]
    terms = ["--publisher", "sec.json", "--allow", "limits,filers,holidays", "--currency", "USD"]
    terms += ["--readers", "readers.csv", "--filer-report", "alerts", *c.floor]
    keeps = not extras or extras.keeps
    terms += ["--keep", "7d"] if keeps else []
    c.each(BANKS, "schedule", "set", "nightly", *when, *layout, *terms)

    def publish(revision: int, catalogue: str) -> None:
        Path("today.csv").write_text(catalogue)
        tables = ["--catalogue", "today.csv", "--register", "register.csv"]
        tables += ["--holidays-file", "holidays.txt", "--revision", str(revision)]
        done = subprocess.run([c.binary, "-C", "sec", "publish", "nightly", *tables, *via])
        assert done.returncode == 4, "it needs reviews"

    Path("holidays.txt").write_text(time.strftime("%F\n", time.gmtime(first + 30 * 86_400)))
    publish(1, CATALOGUE)
    c.each(BANKS, "schedule", "review", "nightly", "--revision", "1", "--yes")
    c.each(BANKS, "watch", nights[0], "--until", "open")
    Path("rolling.tw").write_text(c.run("alder", "program", "example", "rolling"))
    reading = ["--program", "rolling.tw", "--table", "catalogue.csv", "--read-last", "1"]
    prefixes = ["nightly", "rolling"] if keeps else ["nightly"]
    if keeps:
        c.each(BANKS, "schedule", "set", "rolling", *when, *reading, "--of", "nightly")
    c.submit(nights[0], None)
    Path("fund.csv").write_text("cell,amount\nacme/fx,77.00\n")
    c.run("fund", "filer", "submit", "fund.csv", "--session", nights[0], *via)
    if extras:
        extras.correct(nights[0], via)
    first_nights, second_nights = (
        [night.replace("nightly", prefix) for prefix in prefixes] for night in nights[:2]
    )
    c.sessions += first_nights
    for name in first_nights:
        c.each(BANKS, "result", name, "--wait")
    c.run("supervisor", "reader", "fetch", nights[0], "--out", "fetched", "--wait", *via)
    for name in second_nights:
        c.each(BANKS, "watch", name, "--until", "open")
    if keeps:
        c.sessions.append("query")
        c.each(BANKS[:3], "approve", "query", "--program", "nets.tw", "--read", nights[0], "--yes")
        c.each(BANKS, "result", "query", "--wait")
    if extras:
        extras.fetch_a_proof(nights[0], via)
        extras.carry(second_nights)
    publish(2, CATALOGUE + "zen/rates,zen,100.00\n")
    return nights[1], via


@contextmanager
def saving_the_lasting_state(c: Consortium, release: int) -> Iterator[None]:
    """After the block, saves as `lasting.bin` the state that alder gives to a binary that it is
    asked to stage, and stops all nodes."""
    with tempfile.TemporaryDirectory() as lib:
        own, later = (Path(lib, str(number), "tidewater") for number in (release, release + 1))
        for binary in (own, later):
            binary.parent.mkdir(0o755)
        c.binary = str(shutil.copy(c.binary, own))
        later.write_text(f"#!/bin/sh\ncat >{Path.cwd()}/lasting.bin\n")
        later.chmod(0o755)
        yield
        staging = subprocess.run([c.binary, "-C", "alder", "upgrade", "stage", str(release + 1)])
        assert staging.returncode == 6
        c.stop(list(c.nodes))


def fifth_settled(c: Consortium) -> None:
    """As `run_a_series`."""
    run_a_series(c)
    c.stop(BANKS)


def fifth_midnight(c: Consortium) -> None:
    """As `run_a_series`, but all banks and the filer hold receipts for the second night. Another
    session is sealed."""
    night, via = run_a_series(c)
    c.sessions.append(night)
    c.submit(night, None)
    c.run("fund", "filer", "submit", "fund.csv", "--session", night, *via)
    seal_a_slow_session(c)
    c.stop(BANKS)


EXPORT = (
    "Positions at close\n\n"
    "Name;Class;Side;Amount;Ccy;Trader\n"
    "acme;fx;Long;{};USD;T1\n"
    "zen;fx;Short;11,50;USD;T2\n"
    "acme;rates;Long;7,25;USD;T1\n"
)
"""A book that only a layout makes readable."""


class Extras:
    """What the sixth release's folders add to `run_a_series`."""

    def __init__(self, consortium: Consortium, keeps: bool = True) -> None:
        self.c, self.keeps = consortium, keeps

    def discard_a_result(self) -> None:
        """Birch alone discards the night `discarded`."""
        c = self.c
        c.night("discarded", None)
        settings = Path("birch", "node.toml")
        text = settings.read_text()
        c.stop(["birch"])
        settings.write_text(f'keep_results = "1s"\n{text}')
        c.start(["birch"])
        result = [c.binary, "-C", "birch", "result", "discarded"]
        while subprocess.run(result, capture_output=True).returncode != 4:
            time.sleep(0.5)
        c.run("birch", "recover", "--reseal")
        c.stop(["birch"])
        settings.write_text(text)
        c.start(["birch"])
        c.run("birch", "status", "--wait")

    def make_layouts(self, pin: list[str]) -> None:
        """`layout new` makes `export-layout.txt` for `export.csv`. The filer `trust` has it, and
        so has alder's order `export`, which no other bank has."""
        c = self.c
        Path("export-draft.csv").write_text(EXPORT.format("1.500,00"))
        Path("export.csv").write_text(EXPORT.format("1.200,50"))
        reading = ["--column", "cell=Name+Class", "--ignore", "Trader", "--constant", "Ccy=USD"]
        reading += ["--negate", "Side=Short", "--keep-sign", "Side=Long", "--decimal", "comma"]
        size = ["--currency", "USD", "--gross", "100..5000", "--out", "export-layout.txt"]
        c.run("alder", "layout", "new", "export.csv", *CLEARING, *reading, *size)
        layout = ["--layout", "export-layout.txt"]
        filer = ["filer", "init", "trust", *pin, "--prefix", "nightly-", *layout, "--keep", "7d"]
        with Path("register.csv").open("a") as register:
            register.write(c.run("trust", *filer).splitlines(keepends=True)[-1])
        c.run("trust", "filer", "allow", "--readers", "readers.csv", *c.floor)
        c.run("alder", "schedule", "set", *far_order("export"), *layout, "--currency", "USD")

    def correct(self, night: str, via: list[str]) -> None:
        """The filer `trust` gets a receipt for a draft, and then for its correction."""
        self.c.run("trust", "filer", "submit", "export-draft.csv", "--session", night, *via)
        self.c.run("trust", "filer", "submit", "export.csv", "--session", night, "--replace", *via)

    def fetch_a_proof(self, night: str, via: list[str]) -> None:
        """The filer `trust` has the night's proof. The filer `fund` has only its receipt."""
        submit = ["filer", "submit", "export.csv", "--session", night, "--replace", *via]
        assert "counted" in self.c.run("trust", *submit)

    def carry(self, nights: list[str]) -> None:
        """A third roster carries the open nights. The session `extended` waits for that roster,
        with a cut-off that a quorum has moved, and is then cancelled."""
        c, now = self.c, time.time()
        c.run("cedar", "rotate-key")
        change = ["--replace", "cedar/card.json", "--at", utc(now + 25), "--out", "roster-3.json"]
        c.run("alder", "roster", "change", *change)
        approval = [*c.named("roster-3.json"), "--force", "--revision", "2"]
        c.each(BANKS, "roster", "approve", *approval)
        time.sleep(3)
        c.each(BANKS, "approve", "extended", *CLEARING, "--cutoff", utc(now + 3600), "--yes")
        c.each(BANKS[:3], "extend", "extended", "--to", utc(now + 7200))
        c.each(BANKS, "roster", "wait", "roster-3.json", "--timeout", "90")
        for name in ["extended", *nights]:
            c.each(BANKS, "watch", name, "--until", "open", "--timeout", "90")
        c.each(BANKS[:3], "cancel", "extended")

    def extend(self, night: str) -> None:
        """A quorum moves the night's cut-off by ten minutes."""
        cutoffs = json.loads(Path("nights.json").read_text())
        cutoffs[night] += 600
        Path("nights.json").write_text(json.dumps(cutoffs))
        self.c.each(BANKS[:3], "extend", night, "--to", utc(cutoffs[night]))


def utc(seconds: float) -> str:
    return time.strftime("%FT%TZ", time.gmtime(seconds))


def sixth_settled(c: Consortium, release: int = 6) -> None:
    """As `run_a_series`, with `Extras`."""
    with saving_the_lasting_state(c, release):
        run_a_series(c, Extras(c))


def sixth_unkept(c: Consortium) -> None:
    """As `sixth_settled`, but no night is kept, so there is no query and no second series."""
    run_a_series(c, Extras(c, keeps=False))
    c.stop(BANKS)


def sixth_midnight(c: Consortium) -> None:
    """As `sixth_settled`, but the second night is extended, and all banks and both filers hold
    receipts for it. `trust` has corrected its book. Another session is sealed."""
    extras = Extras(c)
    night, via = run_a_series(c, extras)
    extras.extend(night)
    c.sessions.append(night)
    c.submit(night, None)
    c.run("fund", "filer", "submit", "fund.csv", "--session", night, *via)
    extras.correct(night, via)
    seal_a_slow_session(c)
    c.stop(BANKS)


def sixth_late(c: Consortium, release: int = 6) -> None:
    """Dogwood filed for the kept night `monday`, and went away before it had its shares. The
    others then changed birch's key, and kept `tuesday`. `nights.json` has the time of that."""

    def keep(name: str, banks: Sequence[str]) -> None:
        c.sessions.append(name)
        c.each(banks, "approve", name, *CLEARING, "--keep", "7d", "--yes")
        c.submit(name, None, banks)

    with saving_the_lasting_state(c, release):
        c.found("--plain")
        c.final = []
        c.start(BANKS)
        keep("monday", BANKS)
        c.stop(["dogwood"])
        c.finish("monday")
        c.each(BANKS[:3], "roster", "approve", *c.rotate("birch", "roster-2.json"))
        c.each(BANKS[:3], "roster", "wait", "roster-2.json")
        keep("tuesday", BANKS[:3])
        c.finish("tuesday")
        Path("nights.json").write_text(json.dumps({"tuesday": int(time.time())}))
        time.sleep(5)


FLOOR = ["--concentrated-above", "100"]


def seventh_settled(c: Consortium) -> None:
    """As `sixth_settled`, and the series has a floor."""
    c.floor = FLOOR
    sixth_settled(c, 7)


def seventh_midnight(c: Consortium) -> None:
    """As `sixth_midnight`, likewise."""
    c.floor = FLOOR
    sixth_midnight(c)


def seventh_late(c: Consortium) -> None:
    """As `sixth_late`."""
    sixth_late(c, 7)


def seventh_register(c: Consortium) -> None:
    """The cold night `register` has screens, and a catalogue that is stored in chunks. All banks'
    order `long` has the same one, as a deposit. Alder's order `lone` has it without its last row.
    `nights.json` has the time at which the orders were set."""
    firms = [f"firm-{number:05}" for number in range(33_000)]
    cell = "{}/loans-and-guarantees-that-are-not-yet-repaid-in-full".format
    rows = ["cell,group,limit\n", *(f"{cell(firm)},{firm},1000.00\n" for firm in firms)]
    Path("catalogue.csv").write_text("".join(rows))
    Path("shorter.csv").write_text("".join(rows[:-1]))
    terms = [*FLOOR, "--currency", "USD"]
    with saving_the_lasting_state(c, 7):
        c.found("--plain")
        c.start(BANKS)
        c.sessions.append("register")
        approval = ["approve", "register", *CLEARING, *terms, "--cold"]
        assert "only where flags are 1" in c.run("alder", *approval, "--preview"), "no screen"
        c.each(BANKS, *approval, "--yes")
        for bank, own in zip(BANKS, firms[1:], strict=False):
            book = f"cell,amount\n{cell(firms[0])},300.00\n{cell(own)},70.00\n"
            Path(f"{bank}.csv").write_text(book)
            c.run(bank, "submit", "register", f"{bank}.csv")
        c.finish("register")
        Path("nights.json").write_text(json.dumps({"orders": int(time.time())}))
        terms += usual_layout()
        c.each(BANKS, "schedule", "set", *far_order("long"), *terms)
        lone = [word.replace("catalogue.csv", "shorter.csv") for word in far_order("lone")]
        c.run("alder", "schedule", "set", *lone, *terms)


def seventh_control(c: Consortium) -> None:
    """The night `flags` has a secret axis. Alder has a policy with two approvers, and tokens for
    `anna` and `ben`. Both have approved `confirmed`, and her approval of `waiting` awaits him.
    Alder's audit log is rotated, and has lines under two keys. `nights.json` has the time."""
    c.found("--plain")
    c.start(BANKS)
    Path("mules.tw").write_text(c.run("alder", "program", "example", "mules"))
    c.approve("flags", "mules")
    for bank in BANKS:
        lone = "DE89370400440532013000,1\n" if bank == "alder" else ""
        Path(f"{bank}.csv").write_text(f"account,flagged\nGB29NWBK60161331926819,1\n{lone}")
        c.run(bank, "submit", "flags", f"{bank}.csv")
    c.finish("flags")
    for person in ["anna", "ben"]:
        rights = ["--person", person, "--allow", "read,approve", "--expires", "30d"]
        c.run("alder", "token", "new", person, *rights, "--out", f"{person}.token")
    Path("alder/audit.log").rename("alder/audit.log.1")
    c.each(BANKS, "roster", "approve", *c.rotate("alder", "roster-2.json"))
    c.each(BANKS, "roster", "wait", "roster-2.json")

    c.stop(["alder"])
    with Path("alder/node.toml").open("a") as settings:
        settings.write('\n[policy]\napprovers = 2\ndisclose = ["groups"]\ntoken_days = 90\n')
    c.start(["alder"])
    c.run("alder", "status", "--wait")

    def ask(name: str) -> str:
        anna = [c.binary, "-C", "alder", "--json", "--token-file", "anna.token"]
        asked = subprocess.run([*anna, "approve", name, *CLEARING, "--yes"], capture_output=True)
        return str(json.loads(asked.stdout)["pending"])

    c.run("alder", "--token-file", "ben.token", "confirm", ask("confirmed"), "--yes")
    Path("waiting.txt").write_text(ask("waiting"))
    Path("nights.json").write_text(json.dumps({"waiting": int(time.time())}))
    c.stop(BANKS)


def seventh_encrypted(c: Consortium) -> None:
    """Sixteen banks, among which filers encrypt their books. `fund` and `trust` counted in
    `night-1`. `fund` has its proof, and `trust` has only its receipt."""
    c.banks = [*BANKS, *(f"bank-{number}" for number in range(5, 17))]
    rows = "".join(f"cell-{number},rest,1.00\n" for number in range(5000))
    Path("catalogue.csv").write_text(CATALOGUE + rows)
    c.found("--plain")
    via = ["--session", "night-1", *c.listen(BANKS)]
    c.start(c.banks)
    pins = ["--roster", c.named("roster-1.json")[-1], "--prefix", "night-", "--disclose", "cells"]
    pins += usual_layout()
    fund, trust = (c.run(name, "filer", "init", name, *pins) for name in ["fund", "trust"])
    Path("register.csv").write_text(fund + trust.splitlines(keepends=True)[-1])
    c.sessions.append("night-1")
    job = [*CLEARING, "--register", "register.csv", "--disclose", "cells"]
    assert "A filer encrypts its book" in c.run("alder", "approve", "night-1", *job, "--preview")
    c.each(c.banks, "approve", "night-1", *job, "--yes")
    Path("book.csv").write_text("cell,amount\nacme/fx,77.00\n")
    c.each(["fund", "trust"], "filer", "submit", "book.csv", *via)
    c.each(c.banks, "submit", "night-1", "book.csv")
    c.each(c.banks[:11], "cutoff", "night-1")
    c.each(c.banks, "result", "night-1", "--wait")
    assert "counted" in c.run("fund", "filer", "submit", "book.csv", *via)
    c.stop(c.banks)


CASES: dict[str, dict[str, Callable[[Consortium], None]]] = {
    "first": {case.__name__: case for case in [settled, midnight, handover, founding]},
    "second": {
        "second-settled": second_settled,
        "second-midnight": midnight,
        "second-handover": second_handover,
        "second-skipped": second_skipped,
        "second-alone": second_alone,
    },
    "third": {
        "third-settled": second_settled,
        "third-midnight": midnight,
        "third-handover": second_handover,
        "third-filers": third_filers,
        "third-skipped": third_skipped,
        "third-restored": third_restored,
        "third-voting": third_voting,
        "third-netting": third_netting,
        "third-abandoning": third_abandoning,
    },
    "fourth": {
        "fourth-settled": fourth_settled,
        "fourth-midnight": midnight,
        "fourth-handover": second_handover,
        "fourth-filers": third_filers,
        "fourth-following": fourth_following,
        "fourth-restored": fourth_restored,
        "fourth-voting": fourth_voting,
    },
    "fifth": {"fifth-settled": fifth_settled, "fifth-midnight": fifth_midnight},
    "sixth": {
        "sixth-settled": sixth_settled,
        "sixth-unkept": sixth_unkept,
        "sixth-midnight": sixth_midnight,
        "sixth-late": sixth_late,
    },
    "seventh": {
        "seventh-settled": seventh_settled,
        "seventh-midnight": seventh_midnight,
        "seventh-late": seventh_late,
        "seventh-register": seventh_register,
        "seventh-control": seventh_control,
        "seventh-encrypted": seventh_encrypted,
    },
}


def anonymous(file: tarfile.TarInfo) -> tarfile.TarInfo:
    file.uid, file.gid, file.uname, file.gname = 0, 0, "", ""
    return file


def record(binary: str, name: str, case: Callable[[Consortium], None]) -> None:
    archive = HERE / f"{name}.tar.xz"
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        consortium = Consortium(binary)
        try:
            case(consortium)
        finally:
            for node in consortium.nodes.values():
                node.kill()
        # The widest window, so that what all banks hold is stored once.
        with tarfile.open(archive, "w:xz", preset=9) as tar:
            for path in sorted(Path().iterdir()):
                tar.add(path, filter=anonymous)
        os.chdir(archive.parent)


if __name__ == "__main__":
    released = str(Path(shutil.which(sys.argv[2]) or sys.argv[2]).resolve())
    for case_name, story in CASES[sys.argv[1]].items():
        if case_name in sys.argv[3:] or not sys.argv[3:]:
            record(released, case_name, story)
