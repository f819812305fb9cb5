"""An order is what its bank was shown, and its nights disclose only what the bank agreed to."""

import os
import pty
import subprocess
import time
import warnings
from pathlib import Path
from typing import Any

import pytest
from codes import INVALID, REFUSED
from consortium import LAYOUT, PATIENCE, Consortium, Node, each, order, soon, utc
from releases import LAST_RELEASE, OWN, Package, switch_to
from steps import HOUR, call, everyone, open_by_order, secret_of
from test_control import ask, impose, token
from test_recovery import recover, wipe
from test_series_terms import CUTOFF, FLOOR, TONIGHT, Series, is_open, series, state

from tidewater import CatalogueWarning, Client

__all__ = ["series"]

OPTION = "--allow-unaggregated"
AMOUNTS = "axis cell\ninput amount[cell]: decimal(2) gross 1_000_000.00\n"
FOLLOW = ("--follow", "alder")


def program(consortium: Consortium, source: str, *tables: str) -> list[object]:
    files = [consortium.write(f"table-{at}.csv", table) for at, table in enumerate(tables)]
    options = [word for file in files for word in ("--table", file)]
    return ["--program", consortium.write("own.tw", source), *options]


def refusal(node: Node, *command: object) -> str:
    done = node.answer(*command)
    assert done.returncode == INVALID, done
    return done.stderr


def next_night(node: Node, prefix: str = "n") -> Any:
    return node.json("schedule", "show", prefix)["next"]


def test_no_table_and_no_missing_night_hides_an_output(series: Series) -> None:
    listed = AMOUNTS + "param flag[cell]: integer\noutput o[bank, cell]: decimal(2) = amount * "
    large = "axis group\nkept position[bank, group]: decimal(2)\n"
    large += "output o[bank, group]: decimal(2) = select(abs(position) > 10000, position, 0)"
    for source, tables, more in [
        (listed + "(1 - flag)", [], FOLLOW),
        (listed + "flag", ["cell,flag\na,0\n"], FOLLOW),
        (large, [], ("--read-last", 1, "--of", "other")),
    ]:
        job = program(series.consortium, source, *tables)
        assert OPTION in refusal(series.alder, *series.command(*job, *more)), source


def test_each_night_is_judged_on_what_it_reads_and_consent_outlasts_the_disk(
    series: Series,
) -> None:
    consortium, nodes, alder = series.consortium, series.nodes, series.alder
    query = "kept net: integer\noutput o: integer = net\n"
    reading = [*program(consortium, query), "--read-last", 1, "--of", "day"]
    series.order(*reading, nodes=nodes[:1])
    series.order(*reading, OPTION, nodes=nodes[1:])
    # The array that passed for a total turns out to be one bank's figure.
    keeper = "input x: integer in 0 .. 9\nkeep for 1 day\nkeep net: integer = x[bank = 2]\n"
    keeping = ["--program", consortium.write("day.tw", keeper + "output o: integer = sum(x)\n")]
    everyone(nodes, *order("day", CUTOFF - 600, 600, None), *keeping)
    everyone(nodes, "watch", "day-2030-01-01", "--until", "open")
    wipe(nodes[3])
    recover(nodes[3])

    series.become_due()
    series.until(lambda node: node.session(TONIGHT).get("approved"), nodes[1:])
    series.until(lambda node: OPTION in str(node.json("status")), [alder])
    assert not alder.session(TONIGHT).get("approved")
    assert OPTION in alder.json("schedule", "show", "n")["error"]

    series.order(*reading, OPTION, nodes=[alder])
    series.until(is_open)


def test_a_query_needs_consent_for_an_array_that_names_a_peer(series: Series) -> None:
    consortium, alder = series.consortium, series.alder
    query = [*program(consortium, "kept y: integer\noutput o: integer = y\n"), "--read-last", 1]
    series.order(*query, "--of", "day", nodes=[alder])
    keeper = "input x: integer in 0 .. 9\ninput owes[peer]: integer in 0 .. 9\nkeep for 1 day\n"
    keeper += "keep y: integer = sum(x * (owes[peer = 2] == 0))\noutput o: integer = sum(x)\n"
    keeping = [
        *order("day", CUTOFF - 600, 600, None),
        "--program",
        consortium.write("k.tw", keeper),
    ]
    assert OPTION in refusal(alder, *keeping)
    everyone(series.nodes, *keeping, OPTION)
    everyone(series.nodes, "watch", "day-2030-01-01", "--until", "open")

    assert OPTION in refusal(
        alder, "approve", "q", *query[:-2], "--read", "day-2030-01-01", "--yes"
    )
    series.become_due()
    series.until(lambda node: OPTION in str(node.json("status")), [alder])
    assert not alder.session(TONIGHT).get("approved")


def test_an_order_of_the_last_release_runs_on_only_if_it_needs_no_consent(
    consortium: Consortium, package: Package
) -> None:
    package.go_back_to(LAST_RELEASE)
    alder, birch, *_ = nodes = consortium.found()
    source = AMOUNTS + "output o[cell]: decimal(2) = sum(select(index(bank) == 0, amount, 0), bank)"
    cutoff, layout = (
        time.time() + HOUR,
        consortium.write("own.txt", "gross = 10..999\ntotals = none\n"),
    )
    picking = [*order("own", cutoff, 120, layout), *program(consortium, source, "cell\na\n")]
    everyone(nodes, *picking)
    everyone(nodes, "watch", night := utc("own-%F", cutoff), "--until", "open")
    clearing = open_by_order(consortium, nodes)

    switch_to(OWN, nodes)
    assert soon(lambda: alder.session(clearing).get("phase") == "open", PATIENCE)
    assert OPTION in alder.ok("status") and OPTION in alder.ok("schedule", "show", "own")
    book = consortium.write("book.csv", "cell,amount\na,300.00\n")
    refused = alder.answer("submit", night, book)
    assert refused.returncode != 0 and OPTION in refused.stderr, refused
    assert alder.json("schedule", "show", "night")["error"] is None
    consortium.file(clearing, [alder])

    # Neither mending the order nor clearing it lets the book in. An approval by hand does.
    total = [
        "--program",
        consortium.write("total.tw", AMOUNTS + "output o: decimal(2) = sum(amount)"),
    ]
    mended = [*order("own", cutoff, 120, layout), *total, *picking[-2:]]
    for command in ([*mended, "--revision", 2], ["schedule", "clear", "own", "--revision", 2]):
        birch.ok(*command)
        assert OPTION in birch.answer("submit", night, book, "--layout", layout).stderr
    birch.ok("approve", night, "--proposed-by", "birch", OPTION, "--yes")
    birch.ok("submit", night, book, "--layout", layout)

    assert alder.answer(*picking, OPTION).returncode == REFUSED
    alder.ok(*picking, OPTION, "--revision", 2)
    alder.ok("schedule", "holidays", "own", "--add", "2099-01-01")
    # The night that is open keeps the consent that it had.
    alder.ok(*mended, "--revision", 3)
    alder.ok("submit", night, book)


def test_a_banks_own_order_does_not_decide_which_text_a_catalogue_gets(
    consortium: Consortium,
) -> None:
    alder, birch, *_ = consortium.found()
    cutoff, groups = time.time() + 20 * HOUR, range(200_000)
    short = alder.json("approve", "a", *consortium.clearing, "--preview")["source"]
    job = {
        "source": short,
        "axes": {"cell": [f"c{at}" for at in groups], "group": [f"g{at}" for at in groups]},
        "maps": {"group_of": list(groups)},
        "params": {"limit": [100] * len(groups)},
    }
    # As release 6 made it, which had no long text.
    request = {
        "timetable": {"prefix": "n", "cutoff": utc("%T UTC", cutoff)},
        "program": {"job": job},
        "layout": LAYOUT.read_text(),
    }
    alder.ready()
    status, answer = call(alder, secret_of(alder), "PUT", "/v1/schedule", request)
    assert status == 200, answer

    rows = "".join(f"c{at},g{at},1.00\n" for at in groups)
    terms = ["--catalogue", consortium.write("long.csv", "cell,group,limit\n" + rows)]
    terms += [*consortium.currency, *consortium.no_floor]
    previews = each(
        lambda it: it.json("approve", "n-2099-01-01", *terms, "--preview"), [alder, birch]
    )
    assert previews[0]["source"] == previews[1]["source"] != short


def test_a_series_has_its_warnings_before_its_tables_and_in_its_review(series: Series) -> None:
    source = AMOUNTS + "output o[cell]: decimal(2) = max(amount, bank)\n"
    command = series.command(*program(series.consortium, source), *FOLLOW)
    for node in series.nodes:
        done = node.answer(*command)
        assert done.returncode == 0 and "may not be aggregated" in done.stderr, done
    series.until(lambda node: state(node)["agreed"])
    assert series.publish(*program(series.consortium, source, "cell\na\n")).returncode == REFUSED
    review = series.alder.answer("schedule", "review", "n", "--revision", series.revision, "--yes")
    assert review.returncode == 0 and "may not be aggregated" in review.stderr, review
    assert "without its values" in review.stdout and "group" not in review.stdout, review


def test_an_order_is_set_only_on_the_terms_that_were_shown(series: Series) -> None:
    *others, late = series.nodes
    clearing = series.consortium.clearing

    def move_to(level: str) -> None:
        series.order(*clearing, "--disclose", level, nodes=others)
        series.until(lambda node: level in shown_to(node), [late])

    def shown_to(node: Node) -> str:
        text = node.run(*joining).stdout
        return "cells" if "cells.net" in text else "groups" if "groups.net" in text else "alerts"

    joining = order("n", CUTOFF, 60)[:-1]
    move_to("groups")
    keyboard, terminal = pty.openpty()
    with subprocess.Popen(
        late.command(*joining), stdin=terminal, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
    ) as asking:
        assert asking.stderr
        asked = b""
        while b"[y/N]" not in asked:
            asked += asking.stderr.read(1) or pytest.fail(asked.decode())
        move_to("cells")
        os.write(keyboard, b"y\nn\n")
        assert b"[y/N]" in asking.stderr.read()
    os.close(keyboard)
    os.close(terminal)
    assert asking.returncode != 0 and late.json("schedule", "list") == []


def test_python_warns_of_the_terms_that_it_sets(series: Series) -> None:
    *others, late = series.nodes

    def move_to(name: str) -> None:
        source = f"input x: integer in 0 .. 9\noutput {name}: integer = max(x, bank)\n"
        series.order(*program(series.consortium, source), nodes=others)
        series.until(lambda node: name in node.run(*order("n", CUTOFF)[:-1]).stdout, [late])

    def show(message: object, *_: object) -> None:
        if "largest" in str(message):
            move_to("greatest")
        seen.append(str(message))

    move_to("largest")
    seen: list[str] = []
    with warnings.catch_warnings():
        warnings.simplefilter("always", CatalogueWarning)
        warnings.showwarning = show
        given = Client.from_folder(late.folder).set_schedule("n", cutoff="12:00 UTC")
    assert "greatest" in given["next"]["source"] and "greatest" in seen[-1], seen


def test_a_confirmation_shows_and_binds_what_the_order_inherits(series: Series) -> None:
    consortium, alder = series.consortium, series.alder
    anna, ben, carl = (token(alder, name, name) for name in ("anna", "ben", "carl"))
    catalogue = ["--catalogue", consortium.catalogue]
    alder.ok(*order("n", CUTOFF), *consortium.clearing)
    impose(alder, "approvers = 2")
    digest = ask(alder, *anna, *order("n", CUTOFF, layout=None), *catalogue, "--revision", 5)
    shown = alder.json(*carl, "confirm", digest, "--preview")
    assert next_night(alder)["proposal"] in shown["details"] and "USD" in shown["layout"]

    layout = consortium.write("eur.txt", LAYOUT.read_text().replace("USD", "EUR"))
    euros = [*order("n", CUTOFF, layout=layout), *catalogue, "--currency", "EUR", "--revision", 2]
    alder.ok(*carl, "confirm", ask(alder, *ben, *euros), "--yes")
    assert alder.answer(*carl, "confirm", digest, "--yes").returncode == REFUSED
    alder.ok(*ben, *euros)
    assert alder.json("schedule", "show")["revision"] == 2


def test_a_change_of_one_option_leaves_the_others_alone_or_is_refused(series: Series) -> None:
    alder, whole = series.alder, [*FOLLOW, *series.consortium.currency, FLOOR, 1000]
    rights = ["--allow", "limits,cells", "--max-change-percent", 30]
    alder.ok(*series.command(*whole, *rights, "--keep", "2d"))

    assert "--keep" in refusal(alder, *series.command(*whole, *rights))
    floor = series.command(*FOLLOW, FLOOR, 2000)
    for _ in range(2):
        done = alder.answer(*floor)
        assert done.returncode == 0 and "--keep" in done.stderr, done
    present = alder.json("schedule", "show")
    assert "keep for" in present["next"]["source"] and "2000" in present["next"]["source"]
    timetable = present["timetable"]
    assert (sorted(timetable["allow"]), timetable["max_change_percent"]) == (
        ["cells", "limits"],
        30,
    )

    anew = [*whole, "--disclose", "groups"]
    assert "--max-change-percent 30" in refusal(alder, *series.command(*anew))
    alder.ok(*series.command(*anew, *rights))
    assert "keep for" not in next_night(alder)["source"]

    later = series.command(*anew, *rights, "--until-agreed", cutoff=CUTOFF + 1800)
    assert "--cutoff" in refusal(alder, *later)


def test_a_night_that_is_approved_by_hand_has_its_series_terms(series: Series) -> None:
    alder, clearing = series.alder, series.consortium.clearing
    series.order(*clearing, FLOOR, 1234, "--disclose", "alerts", "--keep", "1d")
    rerun = ["approve", "n-2029-12-31-rerun", "--preview"]
    by_catalogue = alder.json(*rerun, *clearing)["source"]
    assert "1234" in by_catalogue and "groups.net" not in by_catalogue
    assert alder.json(*rerun)["source"] == next_night(alder)["source"]
    preview = Client.from_folder(alder.folder).preview("n-2029-12-31")
    assert preview["source"] == next_night(alder)["source"]
    assert "--catalogue" in refusal(alder, *rerun, "--disclose", "cells")
    assert "series" in refusal(alder, "approve", "monday", "--yes")

    # One bank has moved on, and keeps to the terms in force until the others have.
    series.order(*clearing, "--disclose", "cells", "--cold", "--until-agreed", nodes=[alder])
    given = each(lambda node: node.json("approve", "n-2029-12-31", "--yes"), series.nodes)
    assert len({it["proposal"] for it in given}) == 1
    alder.ok("watch", "n-2029-12-31", "--until", "open")


def test_python_refuses_a_keyword_that_it_would_drop(tmp_path: Path) -> None:
    (source := tmp_path / "own.tw").write_text("input x: integer in 0 .. 9")
    client: Any = Client("http://127.0.0.1:1", "token")
    with pytest.raises(TypeError, match="cut_off"):
        client.approve("a", program=source, cut_off=1)
    with pytest.raises(TypeError, match="keep"):
        client.publish("a", source, revision=1, keep="7d")
    with pytest.raises(TypeError, match="allow_unaggregated"):
        client.approve("a", program=source, allow_unaggregated="no")
