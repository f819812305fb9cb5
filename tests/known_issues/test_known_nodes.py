"""One node, and what its operator sees."""

from consortium import (
    Consortium,
)
from expected import expect, known_issue
from releases import Package, is_outdated
from test_outdated import switch_releases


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
