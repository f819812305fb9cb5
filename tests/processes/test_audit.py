"""The audit log."""

from consortium import CATALOGUE, PATIENCE, Consortium, soon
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
