"""Random histories of a series on real nodes, against a model of the manual."""

import csv
import io
import os
import shutil
from dataclasses import replace
from random import Random

import pytest
from consortium import BANKS, LAYOUT, PATIENCE, Consortium, Node, each, soon, start, utc
from series_model import ROWS, Model, Order, Publication, Tables, Terms
from test_recovery import recover, wipe
from test_series_terms import CUTOFF, DAY, Series, state

FIRST_SEED, SEEDS = map(int, os.environ.get("SERIES_SEEDS", "0+6").split("+"))
"""For a campaign, set `SERIES_SEEDS=100+50`."""
STEPS = 50
HOLIDAYS = ["2030-11-01", "2030-11-02", "2030-11-03"]


class Play:
    """Does each step to the nodes and to the model."""

    def __init__(self, series: Series, seed: int) -> None:
        self.series, self.random, self.model = series, Random(seed), Model()
        self.nodes = dict(zip(BANKS, series.nodes, strict=True))
        self.cutoff, self.serial = CUTOFF, 100
        self.laggards: list[tuple[str, Terms, Tables | None]] = []

    def new_tables(self) -> Tables:
        """Tables that nobody has had, with some limits changed and perhaps other groups."""
        old = self.model.tables() or Tables((0,) * ROWS, (100,) * ROWS)
        self.serial += 1
        changed = self.random.sample(range(ROWS), self.random.choice([1, 1, 2, 3, 9]))
        limits = tuple(self.serial if at in changed else it for at, it in enumerate(old.limits))
        groups = tuple(self.random.randrange(4) for _ in range(ROWS))
        return Tables(self.random.choice([old.groups, groups]), limits)

    def catalogue(self, tables: Tables) -> list[object]:
        rows = (f"c{at},g{tables.groups[at]},{tables.limits[at]}\n" for at in range(ROWS))
        text = "cell,group,limit\n" + "".join(rows)
        return ["--catalogue", self.series.consortium.write("today.csv", text)]

    def check(self, actor: str) -> None:
        """Every node comes to the model's state. The one that has acted must show it first."""
        model, in_force = self.model, self.model.in_force()
        wanted: dict[str, object] = {
            "in_force": in_force and in_force.revision,
            "publications": [it.revision for it in model.publications],
        }
        if in_force and model.reviewed:
            wanted |= {"reviewed": model.reviewed.revision, "holidays": sorted(model.holidays())}

        def shown(node: Node) -> dict[str, object]:
            own = state(node)
            own["publications"] = [it["revision"] for it in own["publications"]]
            return {key: own[key] for key in wanted}

        for node in [self.nodes[actor], *self.series.nodes] if model.terms else []:
            soon(lambda node=node: shown(node) == wanted, PATIENCE)
            assert shown(node) == wanted, node.folder.name

    def order(self, bank: str, terms: Terms, tables: Tables | None) -> None:
        layout = LAYOUT.read_text().replace("USD", terms.currency)
        job: list[object] = ["--disclose", terms.level, "--currency", terms.currency]
        if terms.publisher:
            job += ["--follow", terms.publisher, "--max-change-percent", terms.percent]
            job += ["--allow", "limits,holidays" if terms.allows_holidays else "limits"]
        if given := terms.fixed or tables:
            job += self.catalogue(given)
        print(bank, "orders", self.series.revision + 1, terms, tables)
        path = self.series.consortium.write("layout.txt", layout)
        self.series.order(*job, "--until-agreed", nodes=[self.nodes[bank]], layout=path)
        self.model.order(bank, Order(terms, self.series.revision, tables))
        self.check(bank)

    def change_terms(self) -> None:
        """Two banks name new terms. The others follow at once, or in the next such step."""
        if not self.laggards:
            old = terms = self.model.terms or Terms("alerts", "USD")
            while terms == old:
                terms = self.random.choice(self.other_terms(old))
            one, other = self.new_tables(), self.new_tables()
            files = self.random.choice([[None], [None, one], [None, one, other]])
            for bank in self.random.sample(BANKS, len(BANKS)):
                tables = self.random.choice(files) if terms.publisher else None
                self.laggards.append((bank, terms, tables))
        count = self.random.choice([2, 4]) if self.model.terms else 4
        for step in self.laggards[:count]:
            self.order(*step)
        del self.laggards[:count]

    def other_terms(self, old: Terms) -> list[Terms]:
        published = replace(old, fixed=None, publisher=old.publisher or "alder")
        return [
            *(replace(published, level=level) for level in ("alerts", "groups", "cells")),
            *(replace(published, currency=code) for code in ("USD", "EUR")),
            *(replace(published, publisher=bank) for bank in ("alder", "birch")),
            *(replace(published, percent=percent) for percent in (10, 20)),
            replace(published, allows_holidays=not old.allows_holidays),
            Terms(old.level, old.currency, fixed=self.new_tables()),
        ]

    def publish(self) -> None:
        if self.model.terms and (bank := self.model.terms.publisher):
            self.series.revision += 1
            days = self.random.sample(HOLIDAYS, self.random.choice([0, 0, 0, 1, 2]))
            it = Publication(self.series.revision, self.new_tables(), frozenset(days))
            job = ["--revision", it.revision, *self.catalogue(it.tables)]
            if days:
                text = "".join(f"{day}\n" for day in days)
                job += ["--holidays-file", self.series.consortium.write("days.txt", text)]
            print(bank, "publishes", it)
            done = self.nodes[bank].answer("publish", "n", *job)
            self.model.publish(bank, it)
            assert done.returncode == (0 if self.model.in_force() is it else 4), done
            self.check(bank)

    def review(self) -> None:
        """One or two banks review a publication, by its revision or with a copy."""
        if not self.model.publications:
            return
        it = self.random.choice(self.model.publications[-3:])
        for bank in self.random.sample(BANKS, self.random.choice([1, 2, 2])):
            own = self.model.agreed().get(bank)
            is_by_copy = self.random.random() < 0.3
            if is_by_copy and own and bank != own.terms.publisher and own.tables != it.tables:
                self.order(bank, own.terms, it.tables)
            else:
                self.review_by_revision(bank, it)

    def review_by_revision(self, bank: str, it: Publication) -> None:
        print(bank, "reviews", it.revision)
        self.nodes[bank].ok("schedule", "review", "n", "--revision", it.revision, "--yes")
        self.model.review(bank, it)
        self.check(bank)

    def night(self) -> None:
        if not self.model.tables():
            self.publish()
            for bank in self.random.sample(BANKS, 2):
                self.review_by_revision(bank, self.model.publications[-1])
        wanted = self.model.tables()
        nodes, name = self.series.nodes, utc("n-%F", self.cutoff)
        print(name, "opens")
        self.series.clock.set(self.cutoff - 3500, nodes)
        self.series.until(lambda node: node.session(name).get("phase") == "open")
        out = self.series.consortium.root / name
        nodes[0].ok("terms", name, "--out", out)
        rows = list(csv.DictReader(io.StringIO((out / "catalogue.csv").read_text())))
        groups = tuple(int(row["group"][1:]) for row in rows)
        assert Tables(groups, tuple(int(float(row["limit"])) for row in rows)) == wanted
        terms, source = self.model.terms, (out / "program.tw").read_text()
        assert terms and f"currency {terms.currency}" in source
        shown = ["output groups.net" in source, "output cells.net" in source]
        assert shown == [terms.level != "alerts", terms.level == "cells"]
        each(lambda node: node.ok("cancel", name), nodes)
        self.model.open_night()
        self.cutoff += DAY
        self.check(BANKS[0])

    def new_epoch(self) -> None:
        print(bank := self.random.choice(BANKS), "has a new key")
        self.series.consortium.rotate(self.nodes[bank], self.series.nodes)
        for node in self.series.nodes:
            shutil.rmtree(node.folder.with_suffix(".backup"), ignore_errors=True)
        self.check(bank)

    def restore(self) -> None:
        """A bank goes back to its last backup or to an empty disk, and makes the next backup."""
        print(bank := self.random.choice(BANKS[:2]), "is restored")
        wipe(node := self.nodes[bank])
        recover(node)
        shutil.rmtree(node.folder.with_suffix(".backup"), ignore_errors=True)
        node.back_up()
        start([node])
        self.series.until(lambda it: it.json("status")["readiness"] == "caught-up", [node])
        self.check(bank)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEEDS))
def test_a_series_does_what_the_manual_says(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    play = Play(Series(consortium, monkeypatch), seed)
    play.change_terms()
    steps = [play.change_terms, play.publish, play.review, play.night, play.new_epoch, play.restore]
    for step in play.random.choices(steps, [8, 10, 6, 5, 1, 2], k=STEPS):
        step()
    play.night()
