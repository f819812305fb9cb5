"""One node, and what its operator sees."""

import time

import pytest
from consortium import (
    Consortium,
    soon,
)
from expected import expect, known_issue, racy_issue
from releases import Package, is_outdated, shim
from steps import (
    await_caught_up,
    call,
)
from test_outdated import switch_releases
from test_small_nodes import overwhelm


@racy_issue("the status is published only once a turn is durable, and nothing looks at its age")
def test_a_node_whose_disk_hangs_is_not_ready(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("LD_PRELOAD", str(shim(consortium.root)))
    monkeypatch.setenv("HUNG", str(hung := consortium.root / "hung"))
    alder, *others = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", others)
    time.sleep(3)
    assert await_caught_up(alder)
    hung.symlink_to("/alder/data/")
    consortium.finish("monday", others)
    expect(soon(lambda: call(alder, "", "GET", "/readyz")[0] != 200, 30, 1), "it is still ready")


@known_issue("an outdated node that has restarted has no ledger to ask about a token")
def test_an_outdated_node_serves_its_results_to_a_token_after_a_restart(
    consortium: Consortium, package: Package
) -> None:
    *others, dogwood = nodes = consortium.found()
    token = dogwood.token("read")
    consortium.night("monday", nodes)
    switch_releases(package, others)
    assert is_outdated(dogwood)
    dogwood.kill()
    dogwood.start()
    assert is_outdated(dogwood)
    done = dogwood.run("--token-file", token, "result", "monday")
    expect(done.returncode == 0, done.stderr)


@racy_issue("the engine decodes a whole outcome to take the pads off one bank's rows")
def test_a_small_node_survives_a_result_with_private_outputs(consortium: Consortium) -> None:
    output = "private output out.value[bank, lane]: field = x + index(lane)\n"
    small, process = overwhelm(consortium, output)
    expect(not soon(process.poll, 25), small.log.read_text()[-150:])
