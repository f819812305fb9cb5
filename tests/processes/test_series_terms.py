"""A series runs on the terms and tables that the banks meant, whatever changes around it."""

import json
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import pytest
from clock import Clock
from consortium import (
    CATALOGUE,
    LAYOUT,
    PATIENCE,
    Consortium,
    Done,
    Node,
    each,
    order,
    soon,
    start,
)
from steps import DAY
from test_recovery import recover, wipe

import tidewater

CUTOFF = 1_893_499_200
"""Noon on the day of `TONIGHT`."""
TONIGHT = "n-2030-01-01"
FLOOR = "--concentrated-above"
OWN = (
    "axis cell\n{}\ninput amount[cell]: decimal(2) gross 1_000_000.00\n"
    "output alert[cell]: integer = sum({}amount, bank) > 5{}\n"
)


class Series:
    """Four banks, two hours before a cut-off. Alder publishes."""

    def __init__(self, consortium: Consortium, monkeypatch: pytest.MonkeyPatch) -> None:
        self.consortium, self.clock = consortium, Clock(monkeypatch, consortium.root)
        self.clock.move(CUTOFF - 7200)
        self.nodes, self.revision = consortium.found(), 0
        self.alder = self.nodes[0]
        # What an order with a publisher says of the floor, where it may say anything.
        self.floor = consortium.no_floor

    def command(self, *terms: object, cutoff: int = CUTOFF, layout: Path = LAYOUT) -> list[object]:
        self.revision += 1
        words = set(map(str, terms))
        if words & {"--follow", "--publisher"} and not words & {"--program", "cells", FLOOR}:
            terms = (*terms, *self.floor)
        return [*order("n", cutoff, 60, layout), *terms, "--revision", self.revision]

    def order(self, *terms: object, nodes: Sequence[Node] = (), **options: Any) -> str:
        command = self.command(*terms, **options)
        return [node.ok(*command) for node in nodes or self.nodes][-1]

    def publish(self, *job: object) -> Done:
        self.revision += 1
        return self.alder.answer("publish", "n", "--revision", self.revision, *job)

    def review(self) -> None:
        review = ["schedule", "review", "n", "--revision", self.revision, "--yes"]
        each(lambda node: node.ok(*review), self.nodes[:2])

    def follow(self, *terms: object) -> None:
        self.order("--follow", "alder", *terms)
        self.until(lambda node: state(node)["in_force"] == self.revision)

    def until(self, holds: Callable[[Node], object], nodes: Sequence[Node] = ()) -> None:
        assert soon(lambda: all(map(holds, nodes or self.nodes)), PATIENCE)

    def become_due(self, nodes: Sequence[Node] = ()) -> None:
        self.clock.set(CUTOFF - 3000, nodes or self.nodes)

    def opened_on(self, file: str) -> str:
        self.until(is_open)
        self.alder.ok("terms", TONIGHT, "--out", self.consortium.root / "terms")
        return (self.consortium.root / "terms" / file).read_text()

    def program(self, line: str, table: str, factor: str = "", to: str = "") -> list[object]:
        write = self.consortium.write
        tables = ["--table", write("own.csv", table), "--table", write("cells.csv", "cell\nc\n")]
        return ["--program", write("own.tw", OWN.format(line, factor, to)), *tables]


@pytest.fixture
def series(consortium: Consortium, monkeypatch: pytest.MonkeyPatch) -> Series:
    return Series(consortium, monkeypatch)


def state(node: Node) -> Any:
    node.ready()
    return tidewater.Client.from_folder(node.folder).series("n")


def scheduled(node: Node) -> Any:
    return node.json("status")["scheduled"]


def is_open(node: Node) -> bool:
    session = node.session(TONIGHT)
    return bool(session.get("phase") == "open" and session["approved"])


def test_until_agreed_ends_once_the_new_terms_have_had_their_quorum(series: Series) -> None:
    (alder, *others), job = series.nodes, [*series.consortium.clearing, "--disclose"]
    series.order(*job, "cells")
    series.order(*job, "alerts", "--until-agreed")
    series.order(*job, "cells", nodes=others)
    series.become_due()
    series.until(is_open, others)
    series.until(lambda it: is_open(it) or scheduled(it)["error"], [alder])
    assert not is_open(alder) and "on other terms" in scheduled(alder)["error"]


def large(series: Series, new_groups: int) -> list[object]:
    """A night takes 508 MiB of disk, and 1,128 with 2,000 new groups."""
    rows = (f"c{at},g{at % 200 if at < 20_000 else at},1\n" for at in range(20_000 + new_groups))
    return ["--catalogue", series.consortium.write("l.csv", "cell,group,limit\n" + "".join(rows))]


def test_a_publication_that_the_nodes_cannot_afford_stops_no_night(series: Series) -> None:
    each(lambda node: node.configure(disk_mib="1000"), series.nodes)
    series.clock.set(CUTOFF - 7000, series.nodes)
    series.follow(*large(series, 0), "--currency", "USD", "--allow", "limits,cells")
    refused = series.publish(*large(series, 2000))
    assert refused.returncode == 4 and "more disk or memory" in refused.stderr
    review = series.alder.answer("schedule", "review", "n", "--revision", series.revision, "--yes")
    assert review.returncode == 2 and "MiB of disk" in review.stderr
    series.become_due()
    assert series.opened_on("catalogue.csv").count("\n") == 20_001


def test_a_due_night_that_outgrows_the_nodes_takes_the_next_tables(series: Series) -> None:
    series.follow(*large(series, 0), "--currency", "USD", "--allow", "limits,cells")
    assert series.publish(*large(series, 2000)).returncode == 0
    each(lambda node: node.configure(disk_mib="1000"), series.nodes)
    series.become_due()
    series.until(lambda node: "MiB of disk" in (scheduled(node)["error"] or ""))
    assert series.publish(*large(series, 1)).returncode == 0
    assert series.opened_on("catalogue.csv").count("\n") == 20_002


def test_a_night_that_was_open_takes_the_tables_for_its_new_members(series: Series) -> None:
    def weights() -> list[object]:
        rows = "".join(f"{node.folder.name},1\n" for node in series.nodes)
        return series.program("param weight[bank]: integer", "bank,weight\n" + rows, "weight * ")

    series.become_due()
    series.follow(*weights(), "--allow-unaggregated")
    series.until(is_open)
    series.nodes = series.consortium.replace(series.nodes[3], "elm", series.nodes)
    series.order("--allow-unaggregated", nodes=series.nodes[3:])
    assert series.publish(*weights()).returncode == 4
    series.review()
    assert "weight" in series.opened_on("program.tw")


def test_tables_that_await_reviews_outlast_every_disk(series: Series) -> None:
    series.follow(*series.consortium.clearing)
    for limit in ("251", "252"):
        today = series.consortium.write("today.csv", CATALOGUE.replace("250", limit))
        assert series.publish("--catalogue", today).returncode == 4
    read = ["schedule", "review", "n", "--revision", series.revision - 1, "--preview"]
    each(lambda node: node.ok(*read), series.nodes)
    # Each order follows its bank's word that it has the tables.
    series.order()
    for node in series.nodes:
        node.lose_disk()
        node.start()
        series.until(lambda it: it.json("status")["readiness"] == "caught-up", [node])
    assert "251" in series.alder.ok(*read)


def test_a_bank_confirms_the_summary_of_the_tables_that_it_gives(series: Series) -> None:
    series.follow(*series.consortium.clearing)
    today = series.consortium.write("today.csv", CATALOGUE + "acme/ir,Acme,1\n")
    terms = ["--follow", "alder", "--catalogue", today, "--allow-lookalikes"]
    done = series.nodes[1].answer(*series.command(*terms))
    assert "amount[cell: 3]" in done.stdout and "look alike" in done.stderr


@pytest.mark.parametrize("allowed", [False, True])
def test_a_publisher_adds_a_group_that_looks_like_another_only_if_the_terms_allow(
    series: Series, allowed: bool
) -> None:
    series.follow(*series.consortium.clearing, *["--allow-lookalikes"] * allowed)
    today = series.consortium.write("today.csv", CATALOGUE + "acme/ir,Acme,1\n")
    done = series.publish("--catalogue", today)
    assert ("look alike" in done.stderr and done.returncode == 2) != allowed, done
    if not allowed:
        order = series.alder.answer(*series.command("--follow", "alder", "--catalogue", today))
        assert order.returncode == 2 and "--allow-lookalikes" in order.stderr, order


def test_a_program_with_another_parameter_comes_with_its_tables(series: Series) -> None:
    series.follow(*series.program("param a: integer", "a\n1\n", "a * "))
    new = series.program("param a: integer\nparam b: integer", "a,b\n1,7\n", "a * b * ")
    series.follow(*new, "--until-agreed")
    series.become_due()
    assert series.opened_on("parameters.csv") == "a,b\n1,7\n"


def test_a_publisher_needs_no_readers_key(series: Series) -> None:
    consortium, pin = series.consortium, ["--roster", series.alder.json("status")["roster"]]
    series.alder.configure(filers=f'{{listen = "{(listener := consortium.free_address())}"}}')
    series.clock.set(CUTOFF - 7000, series.nodes)
    sec, sup = consortium.adopt("sec"), consortium.adopt("sup")
    card = consortium.write("sec.json", sec.ok("publisher", "init", "sec", *pin))
    key = sup.json("reader", "init", "sup", *pin)["key"]
    readers = consortium.write("readers.csv", f"reader,key\nsup,{key}\n")
    job = series.program("param a: integer\nreader sup", "a\n3\n", "a * ", " to sup")
    series.order(*job[:2], "--publisher", card, "--readers", readers)
    done = sec.answer("publish", "n", "--revision", 1, *job, "--via", f"http://{listener}")
    assert done.returncode == 4, done
    series.review()
    series.become_due()
    assert series.opened_on("parameters.csv") == "a\n3\n"


def test_an_order_that_keeps_its_job_stays_cold(series: Series) -> None:
    series.order(*series.consortium.clearing, "--cold")
    series.order(nodes=[series.alder])
    assert state(series.alder)["differing"] == []


def test_no_order_widens_the_level_unless_it_names_one(series: Series) -> None:
    catalogue, birch = series.consortium.catalogue, series.nodes[1]
    series.follow(*series.consortium.clearing, "--disclose", "alerts")
    for job in (["--currency", "USD"], ["--catalogue", catalogue]):
        assert "groups.net" not in series.order("--publisher", "alder", *job, nodes=[birch])
        assert state(birch)["differing"] == []
    for revision, file in enumerate([None, catalogue], 100):
        terms: dict[str, Any] = {"cutoff": "12:00 UTC", "publisher": "alder", "currency": "USD"}
        client = tidewater.Client.from_folder(birch.folder)
        client.set_schedule("n", file, revision=revision, lead_minutes=1, **terms)
        assert state(birch)["differing"] == []
    series.revision = 200
    assert "groups.net" not in series.order("--follow", "alder", "--keep", "1d", nodes=[birch])
    assert "groups.net" in series.order("--follow", "alder", "--disclose", "groups", nodes=[birch])


def test_a_floor_stays_through_orders_and_publications_until_one_names_another(
    series: Series,
) -> None:
    catalogue, birch = series.consortium.catalogue, series.nodes[1]
    series.floor = []
    series.follow(*series.consortium.clearing, "--concentrated-above", "250.5")
    for job in ([], ["--currency", "USD"], ["--disclose", "groups"], ["--catalogue", catalogue]):
        assert "above 250.50 in size" in series.order("--follow", "alder", *job, nodes=[birch])
        assert state(birch)["differing"] == []
    assert series.publish("--catalogue", catalogue).returncode == 0
    series.become_due()
    assert "let notable_above = 250.50" in series.opened_on("program.tw")

    lifted = series.order("--follow", "alder", "--concentrated-above", "none", nodes=[birch])
    assert "which groups are held" in lifted
    cells = series.command("--follow", "alder", "--disclose", "cells", "--concentrated-above", 5)
    refused = birch.answer(*cells)
    assert refused.returncode == 2 and "leave out --concentrated-above" in refused.stderr


def test_new_terms_with_a_publisher_or_many_groups_state_a_floor(series: Series) -> None:
    consortium, (alder, birch, *_) = series.consortium, series.nodes
    series.floor = []

    def is_asked(node: Node, *command: object) -> bool:
        done = node.answer(*command)
        assert done.returncode in (0, 2), done
        return "need --concentrated-above" in done.stderr

    for groups in (4096, 4097):
        rows = "".join(f"c{group},g{group},1\n" for group in range(groups))
        long = ["--catalogue", consortium.write("long.csv", "cell,group,limit\n" + rows)]
        assert is_asked(alder, "approve", f"of-{groups}", *long, "--yes") == (groups > 4096)
    assert not is_asked(alder, "approve", "cells", *long, "--disclose", "cells", "--yes")
    long += consortium.currency
    assert is_asked(alder, *series.command(*long))
    series.order(*long, "--keep", "1d", FLOOR, "none")
    # Those are now the terms in force, so they may be given again as before.
    assert not is_asked(birch, *series.command(*long, "--keep", "1d"))
    assert is_asked(birch, *series.command("--follow", "alder"))

    # The floor alone leaves the series its other terms, and its tables.
    command = series.command("--follow", "alder", FLOOR, 7)
    for node in [*series.nodes, birch]:
        summary = node.ok(*command)
        assert "above 7.00 in size" in summary and "amount[cell: 4097]" in summary
    series.until(lambda node: state(node)["in_force"] == series.revision)
    series.become_due()
    assert "\nkeep " in series.opened_on("program.tw")


def test_a_followers_first_order_can_be_repeated(series: Series) -> None:
    command = series.command("--follow", "alder", "--currency", "USD")
    for _ in range(2):
        series.nodes[1].ok(*command)
    assert series.nodes[1].answer(*command, "--holidays", "2030-12-25").returncode == 4


def test_a_bank_keeps_its_old_layout_until_a_new_currency_is_agreed(series: Series) -> None:
    consortium = series.consortium
    series.order(*consortium.clearing)
    euros = consortium.write("euros.txt", LAYOUT.read_text().replace("USD", "EUR"))
    new = ["--catalogue", consortium.catalogue, "--currency", "EUR", "--until-agreed"]
    for _ in range(2):
        series.order(*new, layout=euros, nodes=series.nodes[:2])
    assert "USD" not in series.alder.json("schedule", "show")["layout"]
    series.become_due()
    series.until(is_open)
    assert series.alder.answer("submit", TONIGHT, consortium.book("5000.00")).returncode == 2
    consortium.file(TONIGHT, series.nodes)


def test_a_bank_that_was_down_is_told_of_older_tables(series: Series) -> None:
    *others, absent = series.nodes
    series.follow(*series.consortium.clearing)
    today = series.consortium.write("today.csv", CATALOGUE.replace("250", "5"))
    assert series.publish("--catalogue", today).returncode == 4
    absent.kill()
    series.become_due(others)
    series.consortium.file(TONIGHT, others)
    series.clock.set(CUTOFF + 1, others)
    series.alder.ok("result", TONIGHT, "--wait")
    start([absent])
    # It notes that before anybody asks, since the ledger forgets it.
    client = tidewater.Client.from_folder(absent.folder)
    absent.ok("status", "--wait")
    assert soon(lambda: b'"notes"' in client._line.fetch("GET", "/v1/records"), 60)
    assert "revision 1" in absent.ok("result", TONIGHT, "--wait")
    assert "older-tables" in json.dumps(absent.json("report", TONIGHT))


def test_a_later_cut_off_does_not_announce_a_night_that_has_run(series: Series) -> None:
    series.order(*series.consortium.clearing)
    series.become_due()
    series.consortium.file(TONIGHT, series.nodes)
    series.clock.set(CUTOFF + 1, series.nodes)
    series.alder.ok("result", TONIGHT, "--wait")
    said = series.order(cutoff=CUTOFF + 7200, nodes=[series.alder])
    assert "takes effect with n-2030-01-02" in said
    assert scheduled(series.alder)["name"] == "n-2030-01-02"


def test_a_new_list_of_holidays_opens_no_night_on_a_past_one(series: Series) -> None:
    *others, forgetful = series.nodes
    series.become_due()
    series.order(*series.consortium.clearing, "--holidays", "2030-01-01", nodes=others)
    series.order(*series.consortium.clearing, nodes=[forgetful])
    series.until(lambda node: node.json("status")["proposals"], others)
    series.clock.set(CUTOFF + 600, series.nodes)
    series.until(lambda node: node.json("status")["proposals"], others)
    # Each command returns once its order has attended to the nights that others wait with.
    series.order("--holidays", "2031-01-01", nodes=others)
    for node in others:
        assert not node.session(TONIGHT) and not scheduled(node)["missing"]


@pytest.mark.parametrize("days", [-400, 30])
def test_a_wrong_clock_leaves_no_mark_on_an_order(
    series: Series, monkeypatch: pytest.MonkeyPatch, days: int
) -> None:
    alder = series.alder
    with monkeypatch.context() as patch:
        (folder := series.consortium.root / "wrong").mkdir()
        Clock(patch, folder).set(CUTOFF + days * DAY - 3000, [alder])
    series.until(lambda it: it.json("status")["margin"] == 1, [alder])
    series.order(*series.consortium.clearing)
    assert alder.json("status")["sessions"] == []
    series.clock.set(CUTOFF + 600, series.nodes)
    assert (scheduled(alder)["missing"] or {}).get("name") == TONIGHT


def test_an_order_takes_nothing_from_one_that_the_disk_has_lost(series: Series) -> None:
    alder, consortium = series.alder, series.consortium
    series.order(*consortium.clearing)
    wipe(alder)
    bare = [*order("n", CUTOFF, 60, None), *consortium.clearing, "--revision", 9, "--timeout", 5]
    for more in ([], ["--layout", LAYOUT, "--disclose", "alerts", "--until-agreed"]):
        done = alder.run(*bare, *more)
        assert done.returncode == 3 and "tidewater recover" in done.stderr, done
    recover(alder)
    assert alder.json(*bare[:-2])["has_layout"]


def test_python_refuses_a_new_currency_that_comes_with_no_job(series: Series) -> None:
    series.order(*series.consortium.clearing)
    client = tidewater.Client.from_folder(series.alder.folder)
    with pytest.raises(tidewater.InvalidError, match="other terms"):
        client.set_schedule("n", cutoff="12:00 UTC", currency="EUR", revision=2)


def test_an_open_night_keeps_its_layout_when_the_order_is_cleared(series: Series) -> None:
    alder, book = series.alder, series.consortium.book
    series.order(*series.consortium.clearing)
    series.become_due()
    series.until(is_open)
    alder.ok("schedule", "clear")
    series.become_due([alder])
    assert alder.answer("submit", TONIGHT, book("30000")).returncode == 2
    alder.ok("submit", TONIGHT, book("300.00"))
    assert alder.json("schedule", "list") == []


def test_an_old_job_of_a_publisher_that_is_named_again_undoes_nothing(series: Series) -> None:
    series.follow(*series.consortium.clearing)
    old = ["publish", "n", "--revision", 2, "--catalogue", series.consortium.catalogue]
    for _ in range(2):
        assert series.publish(*old[-2:]).returncode == 0
    for publisher in ("birch", "alder"):
        series.order("--follow", publisher)
    series.until(lambda node: not state(node)["differing"])
    assert series.alder.answer(*old).returncode == 4
    assert state(series.alder)["publications"] == []
    assert series.publish(*old[-2:]).returncode == 0


def test_a_series_is_shown_once_its_last_result_is_discarded(series: Series) -> None:
    alder = series.alder
    series.follow(*series.consortium.clearing)
    series.become_due()
    series.consortium.file(TONIGHT, series.nodes)
    series.clock.set(CUTOFF + 1, series.nodes)
    alder.ok("result", TONIGHT, "--wait")
    alder.configure(keep_results='"1s"')
    for _ in range(2):
        # The second start leaves nothing of the result in memory.
        series.clock.set(CUTOFF + 600, series.nodes)
        series.until(lambda node: node.run("result", TONIGHT).returncode == 4, [alder])
    assert state(alder)["in_force"] == 1


@pytest.mark.parametrize("is_kept", [False, True])
def test_a_publishers_waiting_file_undoes_no_later_one(series: Series, is_kept: bool) -> None:
    (alder, *others), job = series.nodes, series.consortium.clearing
    series.follow(*job, "--max-change-percent", 100)
    new = ["--follow", "alder", "--max-change-percent", 90, "--until-agreed"]
    series.revision = 10
    series.order(*job, *new, nodes=[alder])
    today = series.consortium.write("today.csv", CATALOGUE.replace("250", "251"))
    alder.ok("publish", "n", "--revision", 2, "--catalogue", today)
    if is_kept:
        series.order("--until-agreed", nodes=[alder])
    series.order(*new, nodes=others)
    assert state(others[-1])["publications"][-1]["revision"] == 2
    series.become_due()
    assert "251" in series.opened_on("catalogue.csv")


def test_a_review_compares_nothing_with_limits_in_another_currency(series: Series) -> None:
    series.follow(*series.consortium.clearing)
    euros = series.consortium.write("euros.txt", LAYOUT.read_text().replace("USD", "EUR"))
    series.order("--follow", "alder", "--disclose", "groups", "--currency", "EUR", layout=euros)
    read = series.nodes[-1].json("schedule", "review", "n", "--revision", 1, "--preview")
    assert read["compared_with"] is None and read["differences"]


def test_a_bank_is_told_that_it_cannot_remove_a_publishers_holiday(series: Series) -> None:
    series.follow(*series.consortium.clearing)
    days = series.consortium.write("days.txt", "2030-06-01\n")
    series.publish("--catalogue", series.consortium.catalogue, "--holidays-file", days)
    series.review()
    series.until(lambda node: state(node)["holidays"])
    done = series.alder.answer("schedule", "holidays", "--remove", "2030-06-01")
    assert done.returncode == 2 and "publisher's" in done.stderr
