"""A series of the last release neither stops at the switch, nor keeps tables that may be wrong."""

import pytest
from consortium import CATALOGUE, Consortium, Node, each, utc
from releases import LAST_RELEASE, OWN, PACKAGED, Package, built, is_outdated, stage, wait
from test_series_terms import CUTOFF, DAY, TONIGHT, Series, is_open, scheduled, state

CHECK_FAILED = 6
GROUP_LIMITS = "cell,group,limit,group_limit\n"


ungated = pytest.mark.parametrize("series", [LAST_RELEASE], indirect=True, ids=["ungated"])
"""The switch comes in a state that the packaged build waits out. It does for banks that made their
test run with version 0.5.0, which took any build of the last release."""


@pytest.fixture
def series(
    consortium: Consortium,
    package: Package,
    monkeypatch: pytest.MonkeyPatch,
    request: pytest.FixtureRequest,
) -> Series:
    """Its folders are the last release's, so the package runs that."""
    build = getattr(request, "param", PACKAGED)
    last = package.place(f"lib/{OWN - 1}", built(build))
    if build == LAST_RELEASE:
        package.link.unlink()
        package.link.symlink_to(last)
        claim = 's/^{/{"conditions":["kept-shares","series-nights"],/'
        relay = """'exec "$0" "${@:2}" < <(sed -u "$1")'"""
        package.wrap(OWN, test_run=f"exec bash -c {relay} $real '{claim}' \"$@\"")
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(last.parent), prepend=":")
        return Series(consortium, monkeypatch)


def vote(series: Series, revision: int = 1) -> list[int]:
    """Three banks approve the switch. It gives how their waits for it end."""
    at = utc("%FT%TZ", series.alder.json("status")["now_unix_ms"] / 1000)
    options = ["--at", at, "--need", 3, "--force", "--revision", revision]
    each(lambda node: node.ok("upgrade", "approve", OWN, *options), series.nodes[:3])
    return each(lambda node: node.answer("upgrade", "wait", OWN).returncode, series.nodes[:3])


def switch(series: Series, revision: int = 1) -> None:
    stage(series.nodes[:3], OWN)
    assert vote(series, revision) == [0] * 3


def publish(series: Series, limit: str) -> None:
    path = series.consortium.write("c.csv", CATALOGUE.replace("250.00", limit))
    assert series.publish("--catalogue", path).returncode == 0


def is_held(node: Node) -> bool:
    assert not is_open(node)
    return "in force at the switch" in (scheduled(node)["error"] or "")


def test_no_bank_stages_while_a_series_may_have_tables_from_earlier_terms(series: Series) -> None:
    (*ready, absent), write = series.nodes, series.consortium.write
    terms = ["--follow", "alder", "--currency", "USD", "--disclose"]
    series.order(*terms, "alerts")
    series.publish("--catalogue", series.consortium.catalogue)
    series.review()
    series.until(lambda node: state(node)["reviewed"] == 2)
    # That release ignores these copies, and the next orders leave no trace of them.
    coarse = ["--catalogue", write("coarse.csv", CATALOGUE.replace(",zen,", ",acme,"))]
    series.order(*terms, "groups", *coarse, nodes=series.nodes[1:])
    series.order(*terms, "groups")
    series.until(lambda node: state(node)["reviewed"] == 2)
    done = absent.answer("upgrade", "stage", OWN)
    assert done.returncode == CHECK_FAILED and "fresh review" in done.stderr, done
    absent.kill()

    series.become_due(ready)
    series.until(lambda node: node.session("n-2030-01-01").get("phase") == "open", ready)
    each(lambda node: node.ok("cancel", "n-2030-01-01"), ready)
    series.publish(*coarse)
    series.review()
    series.until(lambda node: state(node)["reviewed"] == series.revision, ready)
    switch(series)
    # Its ledger never gets that review.
    absent.start()
    assert is_outdated(absent)
    stage([absent], OWN)
    wait([absent], OWN)
    series.until(lambda node: state(node)["reviewed"] == series.revision)


def test_a_program_of_the_banks_own_runs_only_once_its_tables_are_published_again(
    series: Series,
) -> None:
    def job(value: int) -> list[object]:
        return series.program("param a: integer", f"a\n{value}\n", "a * ")

    series.follow(*job(1), "--allow", "a", "--max-change-percent", 100)
    assert series.publish(*job(2)).returncode == 0
    assert "has published again" in series.alder.answer("upgrade", "stage", OWN).stderr
    switch(series)
    series.nodes.pop().kill()
    series.become_due()
    series.until(lambda node: is_open(node) or "wrong scale" in (scheduled(node)["error"] or ""))
    assert not any(node.session(TONIGHT).get("approved") for node in series.nodes)
    review = series.alder.answer("schedule", "review", "n", "--revision", 2, "--yes")
    assert review.returncode == 2 and "which program" in review.stderr
    for value, code in [(2, 0), (3, 4)]:
        assert series.alder.answer("publish", "n", "--revision", 2, *job(value)).returncode == code
    assert series.publish(*job(2)).returncode == 0
    assert series.opened_on("parameters.csv") == "a\n2\n"
    assert not state(series.alder)["equivocation"]


def test_a_publication_that_now_needs_reviews_stops_a_staging_and_waits_for_them(
    series: Series,
) -> None:
    def job(kind: str, limit: int) -> list[object]:
        lines = "axis kind\nparam limit[kind]: integer\nparam weight[kind]: integer"
        table = f"kind,limit,weight\n{kind},{limit},1\n"
        return series.program(lines, table, to=" + sum(limit * weight, kind)")

    series.follow(*job("jan", 1000), "--allow", "kind,limit", "--max-change-percent", 100)
    stage(series.nodes, OWN)
    assert series.publish(*job("feb", 50)).returncode == 0
    series.until(lambda node: state(node)["in_force"] == 2)
    late = series.nodes.pop()
    done = late.answer("upgrade", "stage", OWN)
    assert done.returncode == CHECK_FAILED and "fresh review" in done.stderr, done
    late.kill()
    assert vote(series) == [0] * 3
    series.become_due()
    series.until(is_held)
    assert series.alder.answer("publish", "n", "--revision", 2, *job("feb", 50)).returncode == 4
    assert series.publish(*job("feb", 50)).returncode == 4
    series.review()
    series.until(is_open)
    series.alder.ok("terms", TONIGHT, "--out", series.consortium.root / "terms")
    tables = [it.read_text() for it in (series.consortium.root / "terms").glob("*.csv")]
    assert "kind,limit,weight\nfeb,50,1\n" in tables


@ungated
@pytest.mark.parametrize("ends_by", ["review", "copies"])
def test_a_night_that_was_open_waits_for_the_measure_too(series: Series, ends_by: str) -> None:
    def catalogue(moved: str, limit: str) -> list[object]:
        rows = f"a,g,10,{limit}\nb,g,10,{limit}\nc,h,10,15\n"
        rows += f"d,{moved},10,{limit if moved == 'g' else 15}\n"
        return ["--catalogue", series.consortium.write("c.csv", f"{GROUP_LIMITS}{rows}")]

    terms = ["--follow", "alder", "--currency", "USD", "--max-change-percent", 100]
    series.follow(*terms[2:], *catalogue("h", "15"))
    # A restart would stage again, so the night becomes due by itself.
    series.clock.set(CUTOFF - 3600 - 45, series.nodes)
    stage(series.nodes, OWN)
    assert series.publish(*catalogue("g", "")).returncode == 0
    series.until(is_open)
    assert vote(series) == [0] * 3
    wait(series.nodes, OWN)
    series.until(is_held)
    if ends_by == "review":
        series.review()
    else:
        series.order(*terms, *catalogue("g", "16"), nodes=series.nodes[1:])
    limit = {"review": "30.00", "copies": "16.00"}[ends_by]
    assert f"d,g,10.00,{limit}" in series.opened_on("catalogue.csv")


@ungated
@pytest.mark.parametrize("is_newer", [False, True], ids=["same", "newer"])
def test_a_night_that_was_open_is_reported_on_the_tables_that_it_runs_on(
    series: Series, is_newer: bool
) -> None:
    series.follow(*series.consortium.clearing, "--max-change-percent", 100)
    publish(series, "260.00")
    series.become_due()
    series.until(is_open)
    if is_newer:
        publish(series, "270.00")
    switch(series)
    series.nodes.pop().kill()
    assert ("270.00" if is_newer else "260.00") in series.opened_on("catalogue.csv")
    series.consortium.file(TONIGHT, series.nodes)
    series.clock.set(CUTOFF + 1, series.nodes)
    said = series.alder.json("report", TONIGHT, "--wait")["publication"]
    assert (said["revision"], said["age"]) == (series.revision, 0)
    series.clock.set(CUTOFF + DAY - 3000, series.nodes)
    series.until(lambda node: node.session("n-2030-01-02").get("phase") == "open")
    series.consortium.file("n-2030-01-02", series.nodes)
    series.clock.set(CUTOFF + DAY + 1, series.nodes)
    assert series.alder.json("report", "n-2030-01-02", "--wait")["publication"]["age"] == 1


def extend(nodes: list[Node]) -> None:
    each(lambda node: node.ok("extend", TONIGHT, "--to", utc("%FT%TZ", CUTOFF + 3600)), nodes)


def extend_and_switch(series: Series, voters: list[Node]) -> None:
    """The night then opens on newer tables than these banks have voted on."""
    series.follow(*series.consortium.clearing, "--max-change-percent", 100)
    publish(series, "260.00")
    # An extended night that is open would hold the switch back, so this one waits for it.
    stage(series.nodes, OWN)
    at = ["--at", utc("%FT%TZ", CUTOFF - 1800), "--force"]
    each(lambda node: node.ok("upgrade", "approve", OWN, *at), series.nodes)
    series.become_due()
    series.until(lambda node: node.session(TONIGHT).get("approved"))
    extend(voters)
    publish(series, "270.00")
    series.clock.set(CUTOFF - 1800, series.nodes)
    wait(series.nodes, OWN)
    assert "270.00" in series.opened_on("catalogue.csv")


@ungated
def test_a_night_that_is_built_again_keeps_its_extension(series: Series) -> None:
    extend_and_switch(series, series.nodes)
    assert series.alder.session(TONIGHT)["cutoff_unix_s"] == CUTOFF + 3600


def test_a_night_that_is_over_a_week_late_is_built_again(series: Series) -> None:
    series.follow(*series.consortium.clearing, "--max-change-percent", 100)
    series.become_due()
    series.until(is_open)
    series.clock.set(CUTOFF + 9 * DAY - 7200, series.nodes)
    switch(series)
    series.nodes.pop().kill()
    series.until(is_open)
    series.consortium.file(TONIGHT, series.nodes)


def test_an_order_that_lags_passes_the_test_run(series: Series) -> None:
    job = series.consortium.clearing
    series.follow(*job)
    series.order(*job, "--until-agreed", nodes=[series.alder, *series.nodes[2:]])
    switch(series)


def test_no_bank_stages_with_an_order_whose_wait_the_switch_would_end(series: Series) -> None:
    job = [*series.consortium.clearing, "--disclose"]
    series.order(*job, "cells")
    series.order(*job, "groups")
    series.order(*job, "alerts", "--until-agreed", nodes=[series.alder])
    done = series.alder.answer("upgrade", "stage", OWN)
    assert done.returncode == CHECK_FAILED and "cannot wait" in done.stderr, done
    series.order(*job, "groups", nodes=[series.alder])
    switch(series)
    series.nodes.pop().kill()
    series.order(*job, "alerts", "--until-agreed", nodes=[series.alder])
    series.become_due()
    series.until(is_open)


def test_terms_that_change_after_the_staging_stop_the_vote(series: Series) -> None:
    terms, ready = ["--currency", "USD", "--disclose"], series.nodes[:3]
    series.follow("--catalogue", series.consortium.catalogue, *terms, "alerts")
    stage(ready, OWN)
    series.order("--follow", "alder", *terms, "groups")
    assert vote(series) == [4] * 3
    series.follow("--catalogue", series.consortium.catalogue, *terms, "groups")
    stage(ready, OWN)
    assert vote(series, 2) == [0] * 3
    series.until(lambda node: state(node)["in_force"] == series.revision, ready)


def test_a_staging_outlasts_its_proof_and_a_restart(series: Series) -> None:
    terms, (*ready, last) = ["--follow", "alder", "--currency", "USD"], series.nodes
    series.order(*terms, nodes=ready[2:])
    series.order(*terms, "--catalogue", series.consortium.catalogue, nodes=[*ready[:2], last])
    series.until(lambda node: state(node)["in_force"] == 2)
    stage(ready, OWN)
    # A quorum's orders no longer have the tables.
    series.order(*terms, nodes=[last])
    assert last.answer("upgrade", "stage", OWN).returncode == CHECK_FAILED
    last.kill()
    series.clock.set(CUTOFF - 6000, ready)
    series.until(lambda node: node.json("upgrade", "status")["staged_here"], ready)
    assert vote(series) == [0] * 3
    series.until(lambda node: state(node)["in_force"] == 2, ready)
