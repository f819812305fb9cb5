"""What the last release does at the switch to this one."""

from consortium import PATIENCE, Consortium, soon
from expected import expect, racy_issue
from relay import relayed
from releases import OWN, PACKAGED, Package, approve, is_outdated, release_of, stage, wait
from steps import paused
from test_kept import await_kept, keep
from test_staging_readiness import found_on_the_last_release


@racy_issue("release 5 leaves no dealing from which a late member could get its kept shares")
def test_a_kept_night_outlasts_the_switch_with_one_bank_slow_and_one_dead(
    consortium: Consortium, package: Package
) -> None:
    with relayed(consortium) as relay:
        *quorum, slow = found_on_the_last_release(consortium, package, PACKAGED)
        alder, birch, dead = quorum
        with paused(slow):
            keep(consortium, "monday", quorum)
            consortium.finish("monday", quorum)
            await_kept(quorum, ["monday"])
            stage(quorum, OWN)
            relay.delays = dict.fromkeys(relay.links, 0.05)
            approve(quorum, "--need", 3, release=OWN)
            assert soon(lambda: all(release_of(node) == OWN for node in quorum), PATIENCE, 0.01)
            dead.kill()
        assert is_outdated(slow)
        stage([slow], OWN)
        wait([alder, birch, slow], OWN)
        expect(soon(lambda: alder.json("kept")[0]["state"] == "kept", 30), "it does not cross")
