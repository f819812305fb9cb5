"""A filer's daily job, and the secretariat's list of those who have not filed."""

import json
import subprocess
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

import pytest
from clock import Clock
from codes import INVALID, REFUSED, TIMEOUT
from consortium import LAYOUT, PATIENCE, Consortium, Node, each, soon
from steps import HOUR, everyone

import tidewater

# It is still the first of January in New York.
EVENING = datetime(2030, 1, 2, 1, tzinfo=UTC).timestamp()
FIRST, SECOND = "night-2030-01-01", "night-2030-01-02"


class Market:
    """Four members with listeners, a secretariat and three filers that know only alder's."""

    def __init__(
        self, consortium: Consortium, monkeypatch: pytest.MonkeyPatch, *more: object
    ) -> None:
        self.consortium, self.nodes = consortium, consortium.found()
        self.listeners = [consortium.free_address() for _ in self.nodes]
        for node, listener in zip(self.nodes, self.listeners, strict=True):
            node.configure(filers=f'{{listen = "{listener}"}}')
        self.clock = Clock(monkeypatch, consortium.root)
        self.clock.set(EVENING, self.nodes)
        self.via = ["--via", f"http://{self.listeners[0]}"]
        roster = ["--roster", self.nodes[0].json("status")["roster"]]
        pins = [*roster, "--prefix", "night-", "--layout", LAYOUT, *self.via]
        pins += ["--concentrated-above", 100]
        self.funds = [consortium.adopt(f"fund-{number}") for number in range(3)]
        self.rows = [
            fund.ok("filer", "init", fund.folder.name, *pins).splitlines()[-1]
            for fund in self.funds
        ]
        self.sec = consortium.adopt("sec")
        card = consortium.write("sec.json", self.sec.ok("publisher", "init", "sec", *roster))
        when = ["--cutoff", "21:00 America/New_York", "--lead-minutes", 1440]
        when += ["--holidays-file", consortium.write("holidays.txt", "2030-01-03\n")]
        terms = ["--publisher", card, "--filer-report", "alerts", *consortium.currency]
        terms += ["--concentrated-above", 100, *more]
        everyone(self.nodes, "schedule", "set", "night", *when, *terms, "--layout", LAYOUT, "--yes")

    def publish(self, revision: int, filers: int, *via: object) -> None:
        register = self.consortium.write(
            "register.csv", "\n".join(["filer,key", *self.rows[:filers], ""])
        )
        tables = ["--catalogue", self.consortium.catalogue, "--register", register]
        done = self.sec.answer("publish", "night", "--revision", revision, *tables, *via)
        assert done.returncode == REFUSED and "reviews" in done.stderr, done

    def job(self, fund: Node, amount: str, *options: object) -> list[object]:
        return ["filer", "night", self.consortium.book(amount), "--out", out(fund), *options]

    def begin(self, fund: Node, amount: str, *options: object) -> subprocess.Popen[str]:
        """Starts a job, and waits until it has a receipt of that revision."""
        receipt = out(fund) / "receipt.json"
        before = receipt.read_text() if receipt.exists() else None
        command = fund.command("--json", *self.job(fund, amount, "--timeout", PATIENCE, *options))
        job = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

        def has_receipt() -> bool:
            assert job.poll() is None, job.communicate()
            return receipt.exists() and receipt.read_text() != before

        assert soon(has_receipt, PATIENCE)
        return job

    def missing(self) -> dict[str, list[str]]:
        return dict(self.sec.json("publisher", "status", "night", "--missing")["night"]["missing"])

    def end(self, night: str, nodes: Sequence[Node], cutoff: float) -> None:
        self.consortium.file(night, nodes)
        self.clock.set(cutoff + 1, nodes)
        everyone(nodes, "result", night, "--wait")


def out(fund: Node) -> Path:
    return fund.folder.with_suffix(".out")


def session_in(path: Path) -> str:
    saved = json.loads(path.read_text())
    return str(saved.get("root", saved)["statement"]["session"])


def test_a_filers_night_is_one_command_with_no_name_or_address(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    market = Market(consortium, monkeypatch)
    (alder, *others), (keen, idle, new) = market.nodes, market.funds
    market.publish(1, 2, *market.via)

    def is_told_of_reviews(fund: Node) -> bool:
        done = fund.run(*market.job(fund, "111.00", "--timeout", 1))
        assert done.returncode == TIMEOUT, done
        return "awaits the banks' reviews" in done.stderr

    assert soon(lambda: is_told_of_reviews(keen), PATIENCE) and not is_told_of_reviews(new)
    everyone(market.nodes, "schedule", "review", "night", "--revision", 1, "--yes")
    everyone(market.nodes, "watch", FIRST, "--until", "open")

    # The job of a book that is corrected meanwhile must not end with 0.
    first, second = market.begin(keen, "111.00"), market.begin(keen, "222.00", "--revision", 2)
    consortium.file(FIRST, [alder])
    market.sec.ok("publisher", "status", "night", *market.via)
    assert market.missing() == {"banks": ["birch", "cedar", "dogwood"], "filers": ["fund-1"]}
    # A filer keeps to the floors that it has named.
    assert (keen.folder / "floors.txt").read_text() == "100.00\n"
    idle.ok("filer", "allow", "--concentrated-above", "none", "--concentrated-above", 101)
    refused = idle.run(*market.job(idle, "111.00"))
    assert refused.returncode == 6 and "allow --concentrated-above 100.00" in refused.stderr
    idle.ok("filer", "allow", "--concentrated-above", 100)
    market.publish(2, 3)
    assert soon(lambda: is_told_of_reviews(new), PATIENCE)

    # The only listener that the filer was ever given is now gone.
    alder.kill()
    market.end(FIRST, others, EVENING + HOUR)
    answer, error = second.communicate(timeout=PATIENCE)
    _, refusal = first.communicate(timeout=PATIENCE)
    assert (second.returncode, first.returncode) == (0, REFUSED), (error, refusal)
    assert json.loads(refusal)["revision"] == json.loads(answer)["revision"] == 2
    assert session_in(out(keen) / "proof.json") == FIRST
    assert "222.00" in (out(keen) / "report.csv").read_text()
    keen.ok("filer", "verify", FIRST, "--book", consortium.book("222.00"))

    # A retry never moves on to the next night, although that is open.
    market.clock.set(EVENING + 2 * HOUR, market.nodes)
    everyone(market.nodes, "watch", SECOND, "--until", "open")
    assert keen.json(*market.job(keen, "222.00", "--revision", 2))["session"] == FIRST
    late = idle.run(*market.job(idle, "111.00"))
    assert late.returncode == REFUSED and "too late" in late.stderr, late
    assert session_in(out(idle) / "proof.json") == FIRST
    ended = market.sec.ok("publisher", "status", "night", "--session", FIRST, "--missing")
    assert ended.split("Banks missing")[1].split() == ["none", "Filers", "missing", "fund-1"]

    market.clock.set(EVENING + 23 * HOUR, market.nodes)
    waiting = keen.run(*market.job(keen, "333.00", "--timeout", 0))
    assert waiting.returncode == TIMEOUT, waiting
    job = market.begin(keen, "333.00")
    job.kill()
    job.communicate()
    assert sorted(path.name for path in out(keen).glob("[a-z]*")) == ["receipt.json"]
    market.end(SECOND, market.nodes, EVENING + 25 * HOUR)
    filing = tidewater.Filer(keen.folder).night(consortium.book("333.00"), out=out(keen))
    assert (filing.session, filing.counted) == (SECOND, True)

    market.clock.set(EVENING + 40 * HOUR, market.nodes)
    holiday = keen.run(*market.job(keen, "444.00"))
    assert holiday.returncode == REFUSED and "no night on 2030-01-03" in holiday.stderr, holiday


def test_the_job_ends_at_the_cut_off_of_a_night_that_cannot_open(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    market = Market(consortium, monkeypatch)
    fund, *_ = market.funds
    market.publish(1, 1, *market.via)
    everyone(market.nodes, "schedule", "review", "night", "--revision", 1, "--yes")
    everyone(market.nodes, "watch", FIRST, "--until", "open")
    everyone(market.nodes[:2], "cancel", SECOND)

    # Until its cut-off, those banks may yet approve it.
    market.clock.set(EVENING + 23 * HOUR, market.nodes)
    early = fund.run(*market.job(fund, "111.00", "--timeout", 10))
    assert early.returncode == TIMEOUT, early
    market.clock.set(EVENING + 26 * HOUR, market.nodes)
    late = fund.run(*market.job(fund, "111.00", "--timeout", 120))
    assert late.returncode == REFUSED and "cancelled" in late.stderr, late


def test_a_night_that_no_order_stands_for_must_be_named(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    (fund,), register, (*_, book, via, url) = consortium.admit_filers(1, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register])
    job = ["filer", "night", book, "--out", out(fund)]
    for options, advice in [([], "--via"), ([via, url], "--session")]:
        done = fund.run(*job, *options)
        assert done.returncode == INVALID and advice in done.stderr, done

    # The listener is known by now. A quorum's cancellation ends the wait.
    waiting = subprocess.Popen(fund.command(*job, "--session", "night-1"), stderr=subprocess.PIPE)
    try:
        assert soon((out(fund) / "receipt.json").exists, PATIENCE)
        each(lambda node: node.ok("cancel", "night-1"), nodes)
        _, refusal = waiting.communicate(timeout=PATIENCE)
    finally:
        waiting.kill()
    assert waiting.returncode == REFUSED and b"cancelled" in refusal
