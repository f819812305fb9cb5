"""What docs/reference/series.md says of a series among four banks."""

from collections import Counter
from dataclasses import dataclass, field

T, QUORUM, ROWS = 1, 3, 20


@dataclass(frozen=True)
class Tables:
    groups: tuple[int, ...]
    limits: tuple[int, ...]


@dataclass(frozen=True)
class Terms:
    level: str
    currency: str
    fixed: Tables | None = None
    publisher: str | None = None
    percent: int = 10
    allows_holidays: bool = False


@dataclass
class Order:
    terms: Terms
    revision: int
    tables: Tables | None
    reviews: bool = True
    """Whether its tables still count as a review."""
    publishes: bool = True
    """Whether they have yet to be published, if it is the publisher's."""


@dataclass
class Publication:
    revision: int
    tables: Tables
    holidays: frozenset[str] = frozenset()
    reviewers: set[str] = field(default_factory=set)
    is_left_over: bool = False
    """Whether it is from earlier terms."""


@dataclass
class Model:
    orders: dict[str, Order] = field(default_factory=dict)
    terms: Terms | None = None
    publications: list[Publication] = field(default_factory=list)
    reviewed: Publication | None = None
    published: Publication | None = None
    """The publication in force, if it is later than the reviewed one."""
    reviewed_under: Terms | None = None
    """The last terms that the reviewed tables served, until a night or a review under new ones."""
    was_contested: bool = False
    last_night: Publication | None = None
    has_had_a_night: bool = False
    granted: frozenset[str] = frozenset()

    def in_force(self) -> Publication | None:
        old, new = self.reviewed_under, self.terms
        if old and new and old.currency != new.currency:
            return None
        if old and new and old.level != new.level and self.was_contested:
            return None
        return self.published or self.reviewed

    def tables(self) -> Tables | None:
        """Those of the next night. A reviewed cell stays in its group."""
        if self.reviewed and (in_force := self.in_force()):
            return Tables(self.reviewed.tables.groups, in_force.tables.limits)
        return self.terms.fixed if self.terms else None

    def holidays(self) -> frozenset[str]:
        return self.granted | self.reviewed.holidays if self.reviewed else frozenset()

    def order(self, bank: str, order: Order) -> None:
        self.orders[bank] = order
        agreeing = sum(it.terms == order.terms for it in self.orders.values())
        if agreeing >= QUORUM and order.terms != self.terms:
            self.change_terms(order.terms)
        for name, own in self.agreed().items():
            if name == own.terms.publisher and own.tables and own.reviews and own.publishes:
                self.publications.append(Publication(own.revision, own.tables))
                own.publishes = False
        self.settle()

    def publish(self, bank: str, publication: Publication) -> None:
        self.orders[bank].publishes = False
        self.publications.append(publication)
        self.settle()

    def review(self, bank: str, publication: Publication) -> None:
        publication.reviewers.add(bank)
        self.settle()

    def open_night(self) -> None:
        if self.in_force():
            self.last_night, self.has_had_a_night = self.in_force(), True
        self.reviewed_under, self.was_contested = None, False
        for order in self.agreed().values():
            order.reviews = False
        self.settle()

    def agreed(self) -> dict[str, Order]:
        return {bank: it for bank, it in self.orders.items() if it.terms == self.terms}

    def contesters(self) -> int:
        harmless = [None, self.reviewed and self.reviewed.tables]
        return sum(it.tables not in harmless for it in self.agreed().values())

    def change_terms(self, new: Terms) -> None:
        if self.in_force():
            self.reviewed_under, self.was_contested = self.terms, False
        if not self.terms or new.publisher != self.terms.publisher:
            self.publications, self.granted = [], frozenset()
            self.published = self.last_night = None
            old = self.reviewed if new.publisher else None
            self.reviewed = old and Publication(0, old.tables, old.holidays)
        for publication in self.publications:
            publication.reviewers, publication.is_left_over = set(), True
        for order in self.orders.values():
            order.reviews &= order.terms == new
        self.terms = new

    def settle(self) -> None:
        self.count_reviews()
        self.was_contested |= self.contesters() > T
        if not (self.terms and self.reviewed and (in_force := self.in_force())):
            return
        if not self.terms.allows_holidays:
            self.granted = frozenset()
        if not self.is_within_share(in_force):
            self.published, in_force = None, self.reviewed
        for newest in self.publications[-1:]:
            holidays = newest.holidays - self.reviewed.holidays
            is_news = newest.revision > in_force.revision and not newest.is_left_over
            is_allowed = self.terms.allows_holidays or not holidays
            if is_news and is_allowed and self.is_within_share(newest):
                self.published = newest
                self.granted |= holidays if self.has_had_a_night else frozenset()

    def is_within_share(self, publication: Publication) -> bool:
        baseline = self.last_night or self.reviewed
        assert self.terms and baseline
        pairs = zip(baseline.tables.limits, publication.tables.limits, strict=True)
        return 100 * sum(old != new for old, new in pairs) <= self.terms.percent * ROWS

    def count_reviews(self) -> None:
        copies = {bank: it.tables for bank, it in self.agreed().items() if it.tables and it.reviews}
        for at, it in reversed(list(enumerate(self.publications))):
            if len(it.reviewers | {bank for bank in copies if copies[bank] == it.tables}) > T:
                self.publications = self.publications[at:]
                if len(it.reviewers) > T:
                    self.granted &= {day for own in self.publications for day in own.holidays}
                    self.take_review(it)
                else:
                    self.take_copies(it.revision, it.tables, is_alone=it.is_left_over)
                return
        for tables, count in Counter(copies.values()).items():
            if count > T and (self.reviewed_under or not self.reviewed):
                self.take_copies(0, tables, is_alone=True)
                for order in self.agreed().values():
                    order.reviews = False

    def take_copies(self, revision: int, tables: Tables, is_alone: bool) -> None:
        """Tables that come with new terms replace all that was published before."""
        holidays = self.reviewed.holidays if self.reviewed else frozenset()
        self.take_review(Publication(revision, tables, holidays))
        if is_alone:
            self.published = self.last_night = None
            for publication in self.publications:
                publication.reviewers.clear()

    def take_review(self, new: Publication) -> None:
        is_other = self.reviewed and self.reviewed.tables != new.tables
        for order in self.orders.values():
            if order.tables == new.tables if order.terms == self.terms else is_other:
                order.reviews = False
        if is_other:
            self.last_night = None
        if self.published and self.published.revision <= new.revision:
            self.published = None
        self.reviewed, self.reviewed_under, self.was_contested = new, None, False
