"""The order of a bank's commands across a pause or a restart of its node."""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from http.client import HTTPConnection

from consortium import (
    CATALOGUE,
    PATIENCE,
    UNAVAILABLE,
    Consortium,
    Node,
    each,
    order,
    soon,
    start,
    utc,
)

from tidewater import Client


def during_a_pause(node: Node, *commands: list[object]) -> None:
    assert node.process
    node.process.send_signal(signal.SIGSTOP)
    jobs = []
    for command in commands:
        jobs.append(subprocess.Popen(node.command(*command)))
        time.sleep(3)
    node.process.send_signal(signal.SIGCONT)
    for job in jobs:
        job.wait(PATIENCE)


def test_an_order_does_not_outlast_the_clear_that_followed_it(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    set_order = [*order("nightly", time.time() + 7200), *consortium.clearing]
    alder.ok(*set_order)
    during_a_pause(alder, [*set_order, "--disclose", "alerts"], ["schedule", "clear", "nightly"])
    assert alder.json("schedule", "list") == []


def test_adopted_terms_do_not_outlast_the_cancel_that_followed(consortium: Consortium) -> None:
    alder, birch, *_ = consortium.found()
    consortium.open("night", [birch])
    adopt: list[object] = ["approve", "night", "--proposed-by", "birch", "--yes"]
    assert soon(lambda: alder.json("status")["proposals"], 60)
    alder.ok(*adopt)
    check = ["check", consortium.book("1.00"), "--session", "night"]
    alder.ok(*check)
    during_a_pause(alder, adopt, ["cancel", "night"])
    assert alder.answer(*check).returncode != 0


def test_nor_does_an_order_that_python_sets(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    assert alder.process
    client = Client.from_folder(alder.folder)
    catalogue = consortium.write("cells.csv", CATALOGUE)
    cutoff = utc("%H:%M UTC", time.time() + 7200)
    set_order = partial(client.set_schedule, "nightly", catalogue, cutoff=cutoff, lead_minutes=1)
    set_order()
    alder.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as jobs:
        jobs.submit(set_order, disclose="alerts")
        time.sleep(3)
        cleared = jobs.submit(client.clear_schedule, "nightly")
        time.sleep(3)
        alder.process.send_signal(signal.SIGCONT)
        cleared.result()
    assert client.schedules() == []


def test_a_command_that_reads_its_files_during_a_restart_is_no_retry(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()
    pipe = consortium.root / "slow.csv"
    os.mkfifo(pipe)
    with subprocess.Popen(alder.command("approve", "night", "--catalogue", pipe, "--yes")) as job:
        with pipe.open("w") as catalogue:
            alder.kill()
            start([alder])
            catalogue.write(CATALOGUE)
        assert job.wait(PATIENCE) == 0


def is_overruled(node: Node, method: str, path: str, body: object, later: list[object]) -> bool:
    """Whether the retry of a request is refused, if a command has come since its first try."""
    first_try = time.monotonic()
    time.sleep(1)
    node.ok(*later)
    token = (node.folder / "token").read_text().strip()
    with closing(HTTPConnection(*node.endpoint(), timeout=PATIENCE)) as line:
        while True:
            age_ms = round((time.monotonic() - first_try) * 1000)
            headers = {"Authorization": f"Bearer {token}", "Tidewater-Age-Ms": str(age_ms)}
            line.request(method, path, json.dumps(body) if body else None, headers)
            answer = line.getresponse()
            text = answer.read()
            if answer.status != 503:
                return b"overruled" in text


def seal_a_night_that_is_held(consortium: Consortium) -> list[Node]:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    consortium.file("night", nodes)
    for node in nodes:
        node.kill()
        node.configure(hold='["night"]')
    start(nodes)
    each(lambda node: node.answer("cutoff", "night"), nodes)
    assert soon(lambda: alder.session("night")["phase"] == "evaluating", PATIENCE)
    return nodes


def test_nor_does_a_vote_to_abandon_outlast_its_withdrawal(consortium: Consortium) -> None:
    alder, *_ = seal_a_night_that_is_held(consortium)
    path = "/v1/sessions/night/abandon"
    assert is_overruled(alder, "POST", path, None, ["abandon", "night", "--withdraw"])
    assert is_overruled(alder, "DELETE", path, None, ["abandon", "night"])


def test_nor_does_a_word_on_the_cut_off_outlast_a_cancel(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    assert soon(lambda: alder.session("night")["phase"] == "open", PATIENCE)
    assert is_overruled(alder, "POST", "/v1/sessions/night/cutoff", None, ["cancel", "night"])
    alder.ok("cutoff", "night")


def test_a_word_on_the_cut_off_lands_on_no_terms_that_were_approved_later(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()
    approve: list[object] = ["approve", "night", *consortium.clearing, "--yes"]
    alder.ok(*approve)
    path = "/v1/sessions/night/cutoff"
    assert not is_overruled(alder, "POST", path, None, approve)
    assert is_overruled(alder, "POST", path, None, [*approve, "--disclose", "alerts"])


def test_the_status_tells_a_bank_how_to_join_an_open_night(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    consortium.open("night", others)
    assert soon(lambda: alder.session("night"), PATIENCE)
    assert "night: to take part, approve it and then submit a book" in alder.ok("status")
    consortium.open("night", [alder])
    assert "to take part" not in alder.ok("status")


def test_a_dated_clear_or_change_of_holidays_undoes_no_later_word(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    set_order = [*order("nightly", time.time() + 7200), *consortium.clearing]
    alder.ok(*set_order)
    assert is_overruled(alder, "DELETE", "/v1/schedule", None, set_order)

    add: list[object] = ["schedule", "holidays", "--add", "2099-12-25"]
    alder.ok(*add)
    timetable = alder.json("schedule", "show")["timetable"]
    removal = {
        "timetable": {**timetable, "holidays": []},
        "program": {"order": "nightly"},
        "holidays_before": ["2099-12-25"],
    }
    assert is_overruled(alder, "PUT", "/v1/schedule", removal, add)
    assert alder.json("schedule", "show")["timetable"] == timetable


def test_a_vote_to_abandon_is_said_to_be_withdrawn_only_once_the_log_has_that(
    consortium: Consortium,
) -> None:
    alder, birch, *others = seal_a_night_that_is_held(consortium)
    each(Node.kill, others)
    alder.ok("abandon", "night")
    done = alder.run("abandon", "night", "--withdraw")
    assert done.returncode == UNAVAILABLE
    assert "vote to abandon may count" in done.stderr
    start(others)
    alder.ok("abandon", "night", "--withdraw")
    alder.kill()
    each(lambda node: node.ok("abandon", "night"), others)
    assert soon(lambda: birch.session("night")["abandoning"] == ["cedar", "dogwood"], PATIENCE)
