"""A node with too little memory for what the others have certified."""

import subprocess

import pytest
from codes import INVALID, UNAVAILABLE
from consortium import PATIENCE, Consortium, Node, each, soon, start
from steps import program

PUBLIC = "output out.value[lane]: field = sum(x) * 123456789 + index(lane)\n"
PRIVATE = "private output out.value[bank, lane]: field = x + index(lane)\n"


def restart(node: Node, mib: int) -> "subprocess.Popen[bytes]":
    node.kill()
    with node.log.open("a") as log:
        command = ["prlimit", f"--data={mib << 20}", *node.command("node")]
        node.process = process = subprocess.Popen(command, stdout=log, stderr=log)
    return process


def overwhelm(
    consortium: Consortium, output: str, mib: int = 512
) -> tuple[Node, "subprocess.Popen[bytes]"]:
    """Gives a small node once it has a result with this wide output, or has died of it."""
    *others, small = consortium.found()
    process = restart(small, mib)
    small.ready()
    source = "input x: field\naxis lane = 3_500_000\n" + output
    book = consortium.write("x.csv", "x\n5123456789\n")
    consortium.open("wide", others, program(consortium, source))
    consortium.file("wide", others, book)
    each(lambda node: node.answer("cutoff", "wide"), others)
    assert soon(lambda: process.poll() or "wide" in small.run("results").stdout, PATIENCE, 1)
    return small, process


@pytest.mark.parametrize(
    ("output", "mib"), [(PUBLIC, 512), (PRIVATE, 1024)], ids=["public", "private"]
)
def test_a_node_that_cannot_afford_a_job_survives_its_result(
    consortium: Consortium, output: str, mib: int
) -> None:
    small, process = overwhelm(consortium, output, mib)
    assert not soon(process.poll, 25), small.log.read_text()[-150:]
    refused = small.answer("result", "wide")
    assert refused.returncode == INVALID and "MiB of memory" in refused.stderr


def test_a_small_node_survives_a_result_with_private_outputs(consortium: Consortium) -> None:
    small, process = overwhelm(consortium, PRIVATE)
    assert not soon(process.poll, 25), small.log.read_text()[-150:]
    refused = small.answer("result", "wide")
    assert refused.returncode == INVALID and "too little memory" in refused.stderr, refused
    consortium.night("later", consortium.nodes[:3])
    small.ok("result", "later", "--wait")
    small.kill()
    small.start()
    contributors = ["result", "wide", "--table", "contributors"]
    assert soon(lambda: small.run(*contributors).returncode == 0, PATIENCE, 1)


def test_a_small_node_calls_no_result_lost_that_its_peers_have(consortium: Consortium) -> None:
    small, _ = overwhelm(consortium, PRIVATE)
    others = consortium.nodes[:3]
    status = small.json("status")
    assert (status["lost_results"], status.get("too_large_results")) == ([], ["wide"])
    # Nobody can tell it again how long that result is.
    each(Node.kill, others)
    restart(small, 512)
    refused = small.answer("result", "wide")
    assert refused.returncode == INVALID and "too little memory" in refused.stderr, refused

    small.kill()
    small.start()
    assert soon(lambda: small.run("results").returncode == 0, PATIENCE)
    contributors = ["result", "wide", "--table", "contributors"]
    unknown = small.run(*contributors)
    assert unknown.returncode == UNAVAILABLE and "fetching" in unknown.stderr, unknown
    start(others)
    assert small.answer(*contributors).returncode == 0
    assert soon(lambda: not small.json("status")["too_large_results"], PATIENCE)
