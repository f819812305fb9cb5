"""The first build of the last release has no gate, so no node that runs it votes for the switch."""

from codes import UNSOUND
from consortium import PATIENCE, Consortium, soon, start
from releases import LAST_RELEASE, OWN, PACKAGED, Package, stage
from test_staging_readiness import found_on_the_last_release


def test_the_first_build_cannot_stage_although_nothing_is_kept_yet(
    consortium: Consortium, package: Package
) -> None:
    """It could keep a night after its test run, when the next release has no more say."""
    alder, *_ = found_on_the_last_release(consortium, package, LAST_RELEASE)
    refused = alder.answer("upgrade", "stage", OWN)
    assert refused.returncode == UNSOUND and "version 0.5.1" in refused.stderr, refused
    assert not alder.json("upgrade", "status")["staged_here"]

    alder.kill()
    package.go_back_to(PACKAGED)
    start([alder])
    stage([alder], OWN)


def test_a_node_that_goes_back_to_the_first_build_is_unstaged(
    consortium: Consortium, package: Package
) -> None:
    alder, *_ = found_on_the_last_release(consortium, package)
    stage([alder], OWN)
    alder.kill()
    package.go_back_to(LAST_RELEASE)
    start([alder])
    assert soon(lambda: not (alder.folder / "staged.json").exists(), PATIENCE)
    assert "version 0.5.1" in alder.log.read_text()
