"""One order and one verdict, although members crash, or are restored in turn."""

import time
from collections.abc import Iterator, Sequence
from contextlib import closing
from http.client import HTTPConnection

import pytest
from consortium import PATIENCE, Consortium, Node, each, soon, start
from relay import Relay, relayed

import tidewater

SUM = "input x: field\noutput out.value: field = sum(x, bank)\n"


@pytest.fixture
def relay(consortium: Consortium) -> Iterator[Relay]:
    with relayed(consortium) as relay:
        yield relay


def is_active(node: Node) -> bool:
    done = node.run("--json", "status")
    return '"active"' in done.stdout or '"caught-up"' in done.stdout


def verdict(node: Node, night: str) -> str | None:
    done = node.run("result", night)
    if done.returncode == 0:
        return "result"
    return next((word for word in ("abandoned", "cancelled") if word in done.stderr), None)


def one_verdict(nodes: Sequence[Node], night: str) -> str | None:
    assert soon(lambda: all(verdict(node, night) for node in nodes), PATIENCE)
    (only,) = {verdict(node, night) for node in nodes}
    return only


@pytest.mark.parametrize("cancels", [False, True])
@pytest.mark.long
def test_restores_in_turn_do_not_split_the_order(
    consortium: Consortium, relay: Relay, cancels: bool
) -> None:
    """Alder is cut off with a vote. Two others meet it in turn, and then forget that they have."""
    alder, birch, cedar, dogwood = nodes = consortium.found()
    rest = [birch, cedar, dogwood]
    consortium.open("night", nodes)
    consortium.file("night", nodes)
    if cancels:
        each(lambda node: node.ok("cancel", "night"), [birch, cedar])

    def is_idle() -> bool:
        before = [node.json("status")["round"] for node in nodes]
        time.sleep(3)
        return before == [node.json("status")["round"] for node in nodes]

    assert soon(is_idle, PATIENCE)
    for node in (birch, cedar):
        node.back_up()
        start([node])
    relay.only(rest)
    if cancels:
        alder.run("cancel", "night", "--timeout", 1)
    else:
        alder.ok("correct", "night", consortium.book("777.00"), "--no-wait")

    def has_had_its_way() -> bool:
        if cancels:
            return verdict(alder, "night") == "cancelled"
        return "Revision 2 of the book for night counts" in alder.run("receipt", "night").stdout

    for node in (birch, cedar) * 12:
        relay.only((alder, node))
        time.sleep(5)
        relay.only()
        node.lose_disk()
        relay.only(rest)
        node.start()
        has_caught_up = node.answer("status", "--wait", "--timeout", 45).returncode == 0
        if has_had_its_way() or not has_caught_up:
            break
    was_told = has_had_its_way()
    each(lambda node: node.run("cutoff", "night", "--timeout", 20), rest)
    soon(lambda: verdict(dogwood, "night"), 20)
    relay.only(nodes)

    ending = one_verdict(nodes, "night")
    assert ending == "result" or cancels
    assert has_had_its_way() or not was_told
    assert all(node.json("status")["liars"] == [] for node in nodes)


@pytest.mark.parametrize("has_run_before", [False, True])
@pytest.mark.long
def test_restored_signers_do_not_give_one_night_two_verdicts(
    consortium: Consortium, relay: Relay, has_run_before: bool
) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    rest = [birch, cedar, dogwood]
    job, book = ["--program", consortium.write("sum.tw", SUM)], consortium.write("x.csv", "x\n5\n")
    if has_run_before:
        consortium.night("before", nodes, job, book)
    consortium.open("night", nodes, job)
    consortium.file("night", nodes, book)

    def restart(node: Node, holds: bool, beside: Sequence[Node]) -> None:
        node.kill()
        node.configure(hold='["night"]' if holds else "[]")
        relay.only(*((node, peer) for peer in beside))
        node.start()
        assert soon(lambda: is_active(node), PATIENCE)
        time.sleep(1.5)
        relay.only()

    # Three hold the night at its seal, so that the test can choose who computes when.
    for node in rest:
        restart(node, True, nodes)
    relay.only(nodes)
    each(lambda node: node.ok("cutoff", "night"), nodes)
    assert soon(lambda: all(it.session("night")["phase"] == "evaluating" for it in nodes), PATIENCE)
    # A node needs three shares. Dogwood gives its own to each in turn, and never has three itself.
    restart(dogwood, False, (alder, cedar))
    restart(dogwood, True, (birch, cedar))
    for signer, other in ((birch, cedar), (cedar, birch)):
        signer.back_up()
        restart(signer, False, (other, dogwood))
        restart(dogwood, False, (signer, other))
        restart(dogwood, True, (signer, other))
        relay.only((alder, signer))
        assert soon(lambda it=signer: it.session("night")["phase"] == "certifying", PATIENCE)
        time.sleep(3)
        relay.only()
        signer.lose_disk()
        restart(signer, True, (other, dogwood))
    relay.only(rest)
    each(lambda node: node.run("abandon", "night", "--timeout", 20), rest)
    soon(lambda: verdict(dogwood, "night"), 5)
    relay.only(nodes)
    for node in rest:
        node.kill()
        node.configure(hold="[]")
    start(rest)

    one_verdict(nodes, "night")
    consortium.night("next", nodes, job, book)
    assert all(node.json("status")["liars"] == [] for node in nodes)


def test_a_night_can_be_ended_whose_last_hops_crash_every_node(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    job, book = ["--program", consortium.write("sum.tw", SUM)], consortium.write("x.csv", "x\n5\n")
    for away in (alder, dogwood):
        away.kill()
        consortium.night(away.folder.name, [it for it in nodes if it is not away], job, book)
        start([away])
    consortium.open("night", nodes, job)
    consortium.file("night", nodes, book)

    def restart(node: Node, holds: bool) -> None:
        node.kill()
        node.configure(hold='["night"]' if holds else "[]")
        node.start()
        assert soon(lambda: is_active(node), PATIENCE)
        assert holds or soon(lambda: node.session("night")["phase"] == "evaluating", PATIENCE)

    each(lambda node: restart(node, True), nodes)
    each(lambda node: node.ok("cutoff", "night"), nodes)
    # They crash in pairs, so that no three are ever in the last hops at once.
    for pair in (nodes[:2], nodes[2:]):
        for holds in (False, False, False, True):
            each(lambda node, holds=holds: restart(node, holds), pair)

    alder.ok("abandon", "night")
    restart(alder, True)
    alder.ok("abandon", "night")
    tidewater.Client.from_folder(birch.folder).abandon("night")
    with closing(HTTPConnection(*cedar.endpoint())) as line:
        token = {"Authorization": f"Bearer {(cedar.folder / 'token').read_text().strip()}"}
        line.request("POST", "/v1/sessions/night/abandon", headers=token)
        assert line.getresponse().status == 204

    assert one_verdict(nodes, "night") == "abandoned"
    consortium.night("next", nodes)
