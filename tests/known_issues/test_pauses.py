"""Members that pause in turn while a deep program is evaluated."""

import json
import subprocess
from pathlib import Path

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
