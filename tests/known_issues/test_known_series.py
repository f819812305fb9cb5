"""Standing orders and publishers."""

import time
from collections.abc import Sequence

import pytest
from clock import Clock
from consortium import (
    CATALOGUE,
    PATIENCE,
    Consortium,
    Done,
    Node,
    each,
    order,
    soon,
    utc,
)
from expected import expect, known_issue, racy_issue
from steps import (
    HOUR,
    INVALID,
    REFUSED,
    everyone,
    open_by_order,
    rows,
)
from test_readers import listen


class Publisher:
    """One of the series `night`, which it reaches through these listeners."""

    def __init__(self, consortium: Consortium, via: Sequence[str], name: str = "sec") -> None:
        self.consortium, self.via = consortium, [f"--via={it}" for it in via]
        roster, self.own = consortium.nodes[0].json("status")["roster"], consortium.adopt(name)
        card = self.own.ok("publisher", "init", name, "--roster", roster)
        self.terms = ["--publisher", consortium.write(f"{name}.json", card), *consortium.currency]

    def publish(self, revision: int, catalogue: str = CATALOGUE, *more: object) -> Done:
        tables = ["--catalogue", self.consortium.write("today.csv", catalogue)]
        return self.own.answer(
            "publish", "night", "--revision", revision, *tables, *self.via, *more
        )

    def have_reviewed(
        self, nodes: Sequence[Node], revision: int, catalogue: str = CATALOGUE, *more: object
    ) -> None:
        def is_listed() -> bool:
            done = self.publish(revision, catalogue, *more)
            return done.returncode == 0 or "schedule review" in done.stdout + done.stderr

        assert soon(is_listed, PATIENCE)
        review = ["schedule", "review", "night", "--revision", revision, "--yes"]
        assert all(each(lambda it: soon(lambda: not it.run(*review).returncode, PATIENCE), nodes))
        assert soon(lambda: self.publish(revision, catalogue, *more).returncode == 0, PATIENCE)


def with_publisher(consortium: Consortium) -> tuple[list[Node], Publisher]:
    nodes = consortium.found()
    return nodes, Publisher(consortium, [listen(consortium, node) for node in nodes[:2]])


@known_issue("blank group limits are summed over the published groups, not the reviewed ones")
def test_a_cell_that_stays_in_its_group_leaves_its_limit_there(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    nodes, sec = with_publisher(consortium)
    cutoff = time.time() + HOUR
    everyone(nodes, *order("night", cutoff), *sec.terms)
    catalogue = "cell,group,limit,group_limit\na,g1,100,\nbig,g1,900000,\nb,g2,100,\n"
    catalogue += "".join(f"o{number},other,1,30\n" for number in range(30))
    sec.have_reviewed(nodes, 1, catalogue)
    sec.publish(2, catalogue.replace("big,g1", "big,g2"))
    everyone(nodes, *order("night", cutoff, 120), "--revision", 2)
    consortium.file(
        night := utc("night-%F", cutoff),
        nodes,
        consortium.write("book.csv", "cell,amount\nbig,200\nb,200\n"),
    )
    Clock(monkeypatch, consortium.root).set(cutoff + 1, nodes)
    alerts = {row["group"]: row["alert"] for row in rows(nodes[0], night, "groups")}
    expect((alerts["g1"], alerts["g2"]) == ("0", "1"), f"the alerts are {alerts}")


@known_issue("only an order in force gives a night its layout")
def test_an_open_night_keeps_its_layout_when_the_order_is_cleared(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    night = open_by_order(consortium, nodes)
    alder.ok("schedule", "clear")
    done = alder.answer("submit", night, consortium.book("30000"))
    expect(done.returncode == INVALID, f"a book in cents exits {done.returncode}")


@known_issue("a change of publisher forgets the revisions")
def test_an_old_job_of_a_publisher_that_is_named_again_undoes_nothing(
    consortium: Consortium,
) -> None:
    nodes, sec = with_publisher(consortium)
    setting = [*order("night", time.time() + 20 * HOUR), "--max-change-percent", 100]
    everyone(nodes, *setting, *sec.terms)
    sec.have_reviewed(nodes, 1)
    sec.have_reviewed(nodes, 2, CATALOGUE.replace("1000.00", "5.00"))
    everyone(nodes, *setting, *Publisher(consortium, [], "deputy").terms, "--revision", 2)
    everyone(nodes, *setting, *sec.terms, "--revision", 3)
    # Each node has then seen all those orders.
    each(Node.token, nodes)
    expect(sec.publish(1).returncode == REFUSED, "revision 1 is in force again")


@racy_issue("a series' state fails whole if its last night's result cannot be read")
def test_a_publisher_goes_on_once_the_last_result_is_discarded(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    nodes, sec = with_publisher(consortium)
    everyone(nodes, *order("night", cutoff := time.time() + HOUR, 120), *sec.terms)
    sec.have_reviewed(nodes, 1)
    consortium.file(utc("night-%F", cutoff), nodes)
    for node in nodes:
        node.configure(keep_results='"5s"')
    Clock(monkeypatch, consortium.root).set(cutoff + 1, nodes)
    # A result stays in memory for up to 30 s after its last reader.
    time.sleep(50)
    done = sec.publish(2, CATALOGUE, "--timeout", 15)
    expect(done.returncode == 0, done.stderr)
