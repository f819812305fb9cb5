"""A series of the last release neither stops at the switch, nor keeps tables that may be wrong."""

import pytest
from consortium import CATALOGUE, Consortium, each, utc
from releases import LAST_RELEASE, OWN, Package, built, is_outdated, stage, wait
from test_series_terms import Series, state

CHECK_FAILED = 6


@pytest.fixture
def series(consortium: Consortium, package: Package, monkeypatch: pytest.MonkeyPatch) -> Series:
    """Its folders are the last release's, so the package runs that."""
    last = package.place(f"lib/{OWN - 1}", built(LAST_RELEASE))
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(last.parent), prepend=":")
        return Series(consortium, monkeypatch)


def switch(series: Series) -> None:
    ready = series.nodes[:3]
    stage(ready, OWN)
    at = utc("%FT%TZ", series.alder.json("status")["now_unix_ms"] / 1000)
    each(lambda node: node.ok("upgrade", "approve", OWN, "--at", at, "--need", 3, "--force"), ready)
    wait(ready, OWN)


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


def test_a_program_of_the_banks_own_keeps_its_tables(series: Series) -> None:
    def job(value: int) -> list[object]:
        return series.program("param a: integer", f"a\n{value}\n", "a * ")

    series.follow(*job(1), "--allow", "a", "--max-change-percent", 100)
    assert series.publish(*job(2)).returncode == 0
    switch(series)
    series.nodes.pop().kill()
    series.become_due()
    assert series.opened_on("parameters.csv") == "a\n2\n"
    review = series.alder.answer("schedule", "review", "n", "--revision", 2, "--yes")
    assert review.returncode == 2 and "which program" in review.stderr
    assert series.publish(*job(3)).returncode == 0
