"""Members that pause again and again."""

import json
import signal
import subprocess
import time
from pathlib import Path

from consortium import Consortium
from expected import expect, known_issue, racing


def after_the_cut_off(scenario: str, out: Path) -> float:
    circuit = ["circuit", "--banks", "25", "--multiplications", "4000", "--layers", "40"]
    lab = ["tidewater", "lab", *circuit, "--scenario", scenario, "--out", str(out)]
    with racing():
        subprocess.run(lab, check=True, capture_output=True, timeout=120)
    return float(json.loads((out / "report.json").read_text())["after_cutoff_s"])


@known_issue("a layer waits for farther members while near ones are paused", race=True)
def test_a_pause_in_every_layer_adds_little(tmp_path: Path) -> None:
    calm, paused = (after_the_cut_off(name, tmp_path / name) for name in ["wan", "wan-pauses"])
    expect(paused < 1.2 * calm, f"it took {paused} s in place of {calm} s")


@known_issue("a node takes no change in the second after a stall", race=True)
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
