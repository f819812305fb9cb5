"""A node that is killed between the commits of one step."""

import signal
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import pytest
from codes import REFUSED
from consortium import PATIENCE, Consortium, Node, soon, start
from releases import shim
from steps import running, warnings
from test_discards import is_discarded
from test_recovery import positions
from test_restores import discard_all


@pytest.fixture(autouse=True)
def preload(consortium: Consortium, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("LD_PRELOAD", str(shim(consortium.root)))


def restart_mortal(node: Node) -> None:
    node.kill()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("KILL_AFTER", str(node.folder.with_suffix(".fault")))
        node.start()


@contextmanager
def killed_after(node: Node, key: str) -> Iterator[None]:
    """Waits for such a node to die of a commit with this key."""
    node.folder.with_suffix(".fault").symlink_to(key)
    yield
    assert node.process and node.process.wait(PATIENCE) == -signal.SIGKILL


def crash_in(node: Node, key: str, *command: object) -> None:
    with ExitStack() as stack, killed_after(node, key):
        stack.enter_context(running(node, *command))
    start([node])


def test_a_restart_while_a_node_catches_up_undoes_no_discard(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    discard_all(alder, "monday")
    alder.lose_disk()
    alder.log.write_text("")
    with killed_after(alder, "archive/listing"):
        restart_mortal(alder)
    start([alder])
    assert soon(lambda: is_discarded(alder, "monday"), PATIENCE / 3)
    assert alder.log.read_text().count("delivered a certified result") == 1


def test_a_saved_book_has_its_note_and_its_positions(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    restart_mortal(alder)
    alder.ready()
    consortium.open("monday", nodes)
    book = consortium.write("own.csv", "cell,amount\nacme/fx,321.00\nodd,7.00\n")
    crash_in(alder, "secret/figures", "submit", "monday", book, "--unknown", "set-aside")
    assert soon(lambda: "alder" in alder.session("monday")["filed"], PATIENCE)
    consortium.file("monday", others)
    consortium.finish("monday", nodes)
    assert warnings(alder, "monday") == ["set-aside"]
    assert ("acme", "acme/fx", "321.00") in positions(alder, "monday")


def test_a_crash_in_an_approval_drops_no_book(consortium: Consortium) -> None:
    alder, birch, *others = consortium.found()
    restart_mortal(alder)
    alder.ready()
    consortium.open("monday", [birch, alder])
    alder.ok("submit", "monday", consortium.book("111.00"), "--no-wait")
    # No earlier decision is then on its way to the ledger.
    alder.token("read")
    approve = ["approve", "monday", *consortium.clearing, "--yes", "--revision"]
    crash_in(alder, "archive/pending-decisions", *approve, 2)
    assert alder.answer(*approve, 1).returncode == REFUSED
    consortium.open("monday", others)
    consortium.file("monday", others)
    assert soon(lambda: "alder" in alder.session("monday")["filed"], PATIENCE / 3)
