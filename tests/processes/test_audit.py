"""The audit log."""

from consortium import CATALOGUE, PATIENCE, Consortium, Node, each, soon, start
from steps import call, paused


def test_the_audit_log_says_what_a_pending_decision_was(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    token = alder.token("approve").read_text().strip()
    clearing = {"catalogue": {"name": "catalogue.csv", "text": CATALOGUE}, "disclose": "cells"}
    request = {"name": "reveal-all", "program": {"clearing": clearing}}
    with paused(*others):
        assert call(alder, token, "POST", "/v1/sessions?wait_s=0", request)[0] == 503
    assert soon(lambda: "reveal-all" in str(others[0].json("status")["proposals"]), PATIENCE)
    assert "reveal-all" in (alder.folder / "audit.log").read_text()


def test_an_ending_is_audited_before_the_node_has_caught_up(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    alder.token("read")
    each(Node.kill, nodes)
    alder.start()

    def is_audited() -> bool:
        alder.run("token", "revoke", "weak", "--timeout", 1)
        return "DELETE /v1/tokens/weak" in (alder.folder / "audit.log").read_text()

    assert soon(is_audited, PATIENCE)


def test_no_request_succeeds_without_its_line(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    log = alder.folder / "audit.log"
    log.rename(log.with_suffix(".log.1"))
    for name, restarts in ("tuesday", False), ("wednesday", True):
        log.mkdir()
        assert alder.run("result", "monday", "--timeout", 2).returncode != 0
        alder.ok("approve", name, *consortium.clearing, "--yes")
        if restarts:
            alder.kill()
        log.rmdir()
        if restarts:
            start([alder])
        assert soon(lambda name=name: log.is_file() and name in log.read_text(), PATIENCE)
        assert "/v1/results/" not in log.read_text()
        alder.ok("result", "monday")
        log.rename(log.with_suffix(f".{name}"))
    alder.ok("audit", "verify")
