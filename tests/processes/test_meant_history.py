"""Random histories of one bank's jobs, in which each book must be read as its sender meant it.

A history changes layouts, takes books back, loses disks and crosses midnight. The record says what
each job meant and got, and `check` judges it without any of the node's rules. A refusal is always
right, unless the order has never changed.
"""

import json
import os
import shutil
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from random import Random

import pytest
from clock import before_noon
from codes import INVALID
from consortium import PATIENCE, Consortium, Node, each, order, soon, start, utc
from steps import DAY, HOUR, call, everyone, rows, secret_of
from test_night import Job
from test_recovery import key_of, recover, wipe

FIRST_SEED, SEEDS = map(int, os.environ.get("MEANT_SEEDS", "0+4").split("+"))
"""For a campaign, set `MEANT_SEEDS=100+50`."""
ROUNDS = 2


@dataclass
class Answer:
    """What one run was told, or what a result says."""

    step: str
    meant: Decimal | None
    got: Decimal | None
    """Nothing for a refusal, or for a night that has no book."""
    may_be_refused: bool = False


def check(record: list[Answer]) -> None:
    wrong = [it for it in record if it.got != it.meant and (it.got or not it.may_be_refused)]
    assert not wrong, record


class History:
    """Alder alone has an order at first, so its books wait and can be taken back."""

    def __init__(self, consortium: Consortium, patch: pytest.MonkeyPatch, seed: int) -> None:
        self.consortium, self.random, self.record = consortium, Random(seed), list[Answer]()
        self.clock, noon = before_noon(patch, consortium.root)
        self.cutoff = noon + 11 * HOUR
        self.clock.move(self.cutoff - HOUR)
        self.alder, *self.others = self.nodes = consortium.found()
        self.job = [*consortium.clearing, "--disclose", "cells"]
        self.night, self.next = (utc("night-%F", noon + days * DAY) for days in (0, 1))
        self.sign, self.orders, self.approvals, self.revision = 1, 0, 1, 1
        self.meant: dict[int, int] = {}
        """The sign of each revision that the node has taken."""
        self.change_layout()
        key_of(self.alder)

    def layout(self, sign: int) -> Path:
        short, long = "SB" if sign < 0 else "BS"
        sides = f"negate = side={short}\nkeep-sign = side={long}\n"
        return self.consortium.write(f"{short}.txt", f"currency = USD\ngross = 100..999\n{sides}")

    def book(self) -> Path:
        text = f"cell,amount,side\nacme/fx,{100 + self.revision}.00,S\n"
        return self.consortium.write(f"book-{self.revision}.csv", text)

    def net(self) -> Decimal:
        return self.meant.get(self.revision, self.sign) * Decimal(100 + self.revision)

    def terms(self, sign: int) -> list[object]:
        return [*order("night", self.cutoff, 1440, self.layout(sign)), *self.job]

    def change_layout(self) -> None:
        self.sign, self.orders = -self.sign, self.orders + 1
        self.alder.ok(*self.terms(self.sign), "--revision", self.orders)

    def approve_by_hand(self) -> None:
        self.approvals += 1
        when = ["--cutoff", utc("%FT%TZ", self.cutoff), "--revision", self.approvals]
        self.alder.ok("approve", self.night, *self.job, *when, "--yes")

    def withdraw(self) -> None:
        """The bank mends its layout, and means that from now on."""
        self.alder.ok("cancel", self.night, "--revision", self.approvals)
        self.change_layout()
        self.meant.clear()
        self.approve_by_hand()

    def back_up(self) -> None:
        shutil.rmtree(self.alder.folder.with_suffix(".backup"), ignore_errors=True)
        self.alder.back_up()
        start([self.alder])

    def lose_disk(self) -> None:
        if self.random.random() < 0.3:
            shutil.rmtree(self.alder.folder.with_suffix(".backup"), ignore_errors=True)
        wipe(self.alder)
        recover(self.alder)

    def send(self, *options: object) -> bool:
        """Some jobs keep their key from run to run. Says whether the node took the book."""
        assert soon(lambda: self.alder.session(self.night).get("approved"), PATIENCE)
        key = ["--key", "ab" * 16] * self.random.randrange(2)
        numbered = [self.night, self.book(), "--revision", self.revision, "--no-wait", *key]
        done = self.alder.answer("--json", "submit", *numbered, *options)
        assert done.returncode in (0, INVALID), done
        got = None if done.returncode else Decimal(json.loads(done.stdout)["totals"][0]["net"])
        may_be_refused = self.orders > 1 and not options
        self.record.append(Answer(f"revision {self.revision}", self.net(), got, may_be_refused))
        if got:
            self.meant.setdefault(self.revision, self.sign)
        return bool(got)

    def send_unheard(self) -> None:
        """No other bank hears of the book before the disk is lost."""
        assert soon(lambda: self.alder.session(self.night).get("approved"), PATIENCE)
        each(Node.kill, self.others)
        self.send()
        self.alder.kill()
        start(self.others)
        self.lose_disk()

    def play_round(self) -> None:
        """A book, a new layout and a lost disk, in any order but the book's, and then a retry."""
        first = self.random.choice([self.send, self.send_unheard])
        change = self.random.choice([self.change_layout, self.change_layout, self.withdraw])
        steps = [change, self.random.choice([self.approve_by_hand, self.back_up])]
        steps += [self.lose_disk] * (first == self.send)
        self.random.shuffle(steps)
        for step in [first, *steps, self.send]:
            step()
        self.revision += 1

    def cross_midnight(self) -> None:
        """The daily job is stopped once it has its receipt, and runs again after midnight."""
        # It names its layout if the node asks for that.
        named = [] if self.send() else ["--layout", self.layout(self.sign)]
        everyone(self.others, *self.terms(1))
        self.consortium.file(self.night, self.others, self.book())
        job = ["command", self.alder, self.book(), "--revision", self.revision, *named]
        (stopped := Job(*job)).awaits_the_result()
        stopped.process.kill()
        stopped.process.communicate()
        self.clock.set(self.cutoff + HOUR + 600, self.nodes)
        certified = Decimal(rows(self.others[0], self.night, "cells")[0]["net"])
        theirs = 3 * Decimal(100 + self.revision)
        self.record.append(Answer("the result", self.net(), certified - theirs))

        self.alder.ok("watch", self.next, "--until", "open")
        retry, path = Job(*job), f"/v1/sessions/{self.next}/submissions"

        def is_filed_again() -> bool:
            return call(self.alder, secret_of(self.alder), "GET", path)[1].startswith("[{")

        assert soon(lambda: retry.process.poll() is not None or is_filed_again(), PATIENCE)
        retry.process.kill()
        retry.process.communicate()
        self.record.append(Answer("the next night", None, self.net() if is_filed_again() else None))


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEEDS))
def test_every_book_is_read_as_its_sender_meant_and_counts_in_its_own_night(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    history = History(consortium, monkeypatch, seed)
    for _ in range(ROUNDS):
        history.play_round()
    history.cross_midnight()
    check(history.record)
