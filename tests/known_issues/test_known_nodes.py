"""One node, and what its operator sees."""

from consortium import (
    Consortium,
    soon,
)
from expected import expect, known_issue, racy_issue
from releases import Package, is_outdated
from test_outdated import switch_releases
from test_small_nodes import PRIVATE, overwhelm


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


@racy_issue("a node holds a result several times over while it joins the pieces")
def test_a_small_node_survives_a_result_with_private_outputs(consortium: Consortium) -> None:
    small, process = overwhelm(consortium, PRIVATE)
    expect(not soon(process.poll, 25), small.log.read_text()[-150:])
