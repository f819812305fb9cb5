"""The order of a bank's commands across a pause or a restart of its node."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from consortium import CATALOGUE, PATIENCE, Consortium, Node, order, soon, start, utc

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
    assert soon(lambda: alder.run(*adopt).returncode == 0, 60)
    during_a_pause(alder, adopt, ["cancel", "night"])
    assert alder.answer("check", consortium.book("1.00"), "--session", "night").returncode != 0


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
