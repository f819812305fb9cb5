"""An operator's commands that meet a passing fault, or run again."""

import os
import shutil

import pytest
from codes import INVALID, REFUSED
from consortium import (
    Consortium,
    start,
)


def test_an_outage_of_the_secret_store_makes_no_roster_invalid(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.kill()
    store = next((alder.folder / "keys").glob("*.key")).rename(consortium.root / "store")
    alder.configure(key_command=f'"cat {store}"')
    start([alder])
    store.write_text(f"{store.read_text()}tidewater-secret-key-1-{os.urandom(32).hex()}\n")
    alder.ok("rotate-key")
    roster = consortium.propose(alder, "--replace", alder.card)
    store.unlink()
    done = alder.run("roster", "approve", *roster, "--timeout", 60)
    assert done.returncode not in (INVALID, REFUSED), done.stderr


@pytest.mark.parametrize("changed", ["address", "recovery key"])
def test_init_can_be_repeated_after_a_documented_change(
    consortium: Consortium, changed: str
) -> None:
    alder, birch, *_ = consortium.found()
    public, at = alder.folder / "keys" / "recovery.pub", "{}:{}".format(*alder.endpoint())
    init = ["init", "--name", "alder", "--address", at, "--listen", at, "--api", at, "--plain"]
    init += ["--recovery", public.read_text().split()[-1]]
    alder.ok(*init)
    if changed == "address":
        alder.ok("rotate-key", "--address", consortium.free_address())
    else:
        shutil.copy(birch.folder / "keys" / "recovery.pub", public)
    done = alder.run(*init)
    assert done.returncode == 0, done.stderr
