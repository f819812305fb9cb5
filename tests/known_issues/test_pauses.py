"""Members that pause again and again."""

import signal
import subprocess
import time

from consortium import Consortium
from expected import expect, known_issue


@known_issue("a node takes no change in the second after a stall")
def test_a_node_that_runs_for_half_a_second_at_a_time_takes_a_book(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("night", nodes)
    assert alder.process
    alder.process.send_signal(signal.SIGSTOP)
    job = subprocess.Popen(alder.command("submit", "night", consortium.book("300.00")))
    for _ in range(6):
        alder.process.send_signal(signal.SIGSTOP)
        time.sleep(1.3)
        alder.process.send_signal(signal.SIGCONT)
        time.sleep(0.5)
    job.kill()
    job.wait()
    taken = alder.answer("receipt", "night")
    expect(taken.returncode == 0, f"the node has not taken the book: {taken.stderr}")
