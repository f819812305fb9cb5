"""Two commands on one thing that wait through a pause of the node."""

import signal
import subprocess
import time

from consortium import PATIENCE, Consortium, Node, order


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
    alder.ok(*adopt)
    during_a_pause(alder, adopt, ["cancel", "night"])
    assert alder.answer("check", consortium.book("1.00"), "--session", "night").returncode != 0
