"""A bank's policy, its two persons, its tokens' expiry, its audit log and what awaits it."""

import http.client
import json
import shutil
import ssl
import subprocess
import time
from datetime import timedelta
from pathlib import Path

import pytest
from clock import Clock
from codes import REFUSED, TIMEOUT, UNAVAILABLE, UNSOUND
from consortium import PATIENCE, Consortium, Node, each, order, soon, start, utc
from releases import NEXT, Package, stage, wait
from steps import call, paused

import tidewater

SUBJECT = (
    "/O=Alder, Inc./organizationIdentifier=LEI-1/postalCode=8001/street=Quay 1/title=Dr"
    "/GN=A+SN=B/serialNumber=7/CN=Anna/emailAddress=anna@alder.example"
)


def impose(node: Node, policy: str) -> None:
    node.kill()
    node.configure(policy=f"{{{policy}}}")
    start([node])


def token(node: Node, name: str, person: str, expires: str = "30d") -> list[object]:
    """Makes a person's token, and gives the option that uses it."""
    path = node.folder.with_suffix(f".{name}")
    options = ["--person", person, "--expires", expires, "--allow", "read,approve", "--out", path]
    node.ok("token", "new", name, *options)
    return ["--token-file", path]


def ask(node: Node, *arguments: object) -> str:
    """Runs a command that needs a second person, and gives its digest."""
    done = node.run("--json", *arguments)
    assert done.returncode == UNAVAILABLE, done
    digest: str = json.loads(done.stdout)["pending"]
    assert json.loads(done.stderr)["pending"] == digest
    return digest


def copy_of(node: Node) -> Path:
    node.kill()
    copy = node.folder.with_suffix(".copy")
    shutil.copytree(node.folder, copy, ignore=shutil.ignore_patterns("*.sock"))
    return copy


def restore(node: Node, copy: Path) -> None:
    node.kill()
    shutil.rmtree(node.folder)
    shutil.copytree(copy, node.folder)


def test_a_job_says_why_the_policy_keeps_its_book_back(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    impose(alder, 'disclose = ["groups"], token_days = 90')
    cells = [*consortium.clearing, "--disclose", "cells"]
    for command in (
        ["approve", "night-1", *cells, "--yes"],
        [*order("night", time.time() + 7200), *cells],
        ["token", "new", "job"],
        ["token", "new", "job", "--expires", "91d"],
    ):
        done = alder.run(*command)
        assert done.returncode == REFUSED and "[policy]" in done.stderr, done
    consortium.open("night-1", others, cells)
    assert soon(lambda: "policy forbids" in alder.ok("proposals"), PATIENCE)

    out = ["--out", consortium.root / "out", "--session", "night-1"]
    job = ["night", "night", consortium.book("300.00"), *out]
    before = alder.run(*job)
    consortium.file("night-1", others)
    consortium.finish("night-1", others)
    alder.ok("result", "night-1", "--wait")
    for done in (before, alder.run(*job)):
        assert done.returncode == REFUSED and "the level `cells`" in done.stderr, done
    consortium.night("night-2", [alder, *others])


def test_two_persons_are_needed_across_a_restart_and_a_restore(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    anna, laptop = token(alder, "anna", "anna"), token(alder, "laptop", "anna")
    ben, leaver = token(alder, "ben", "ben"), token(alder, "carl", "carl")
    impose(alder, "approvers = 2")
    approve = ["approve", "night-1", *consortium.clearing, "--yes"]
    digest = ask(alder, *anna, *approve)
    copy = copy_of(alder)
    start([alder])
    alder.ok("token", "revoke", "carl")
    restore(alder, copy)
    start([alder])
    for holder in (anna, laptop, leaver, ["--token-file", alder.folder / "token"]):
        assert alder.answer(*holder, "confirm", digest, "--yes").returncode == REFUSED
    assert not alder.session("night-1")
    assert digest in alder.ok(*ben, "confirm")
    assert "approve the session night-1" in alder.ok(*ben, "confirm", digest, "--yes")
    assert alder.session("night-1")
    alder.ok(*anna, *approve)
    done = [line for line in alder.json("audit") if line["status"] == 200]
    assert any(line["person"] == "ben" and "as anna asked" in line["detail"] for line in done)

    # A newcomer makes her own secret, so the owner never has it.
    dora = consortium.root / "dora.token"
    own = ["--digest", alder.ok("token", "secret", "--out", dora).strip()]
    digest = ask(alder, "token", "new", "dora", "--person", "dora", "--allow", "approve", *own)
    assert alder.run("--token-file", dora, "status").returncode == REFUSED
    alder.ok(*anna, "confirm", digest, "--yes")
    digest = ask(alder, *order("night", time.time() + 7200), *consortium.clearing)
    alder.ok("--token-file", dora, "confirm", digest, "--yes")
    assert alder.json("status")["orders"]

    # A token that is to be replaced works, in its file, until the new one is confirmed.
    renew = ["token", "new", "anna", "--person", "anna", "--revision", 2, "--out", anna[1]]
    digest = ask(alder, *renew)
    alder.ok(*anna, "status")
    assert ask(alder, *renew) == digest
    alder.ok(*ben, "confirm", digest, "--yes")
    assert alder.run(*anna, "status").returncode == REFUSED
    alder.ok(*renew)
    alder.ok(*anna, "status")
    assert not list(consortium.root.glob("*.anna-2"))

    # A repeat asks for no second token, and a later revision revives no old secret.
    job = ["token", "new", "job", "--out", path := consortium.root / "job.token"]
    digest = ask(alder, *job)
    assert ask(alder, *job) == digest
    alder.ok(*ben, "confirm", digest, "--yes")
    alder.ok(*job)
    alder.ok("--token-file", path, "status")
    alder.ok(*ben, "confirm", ask(alder, *job, "--revision", 2), "--yes")
    assert alder.run("--token-file", path, "status").returncode == REFUSED


def test_no_clock_or_backup_revives_what_has_expired(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    anna, ben = token(alder, "anna", "anna"), token(alder, "ben", "ben")
    brief, unused = token(alder, "brief", "carl", "1h"), token(alder, "unused", "dora", "1h")
    impose(alder, "approvers = 2")
    digest = ask(alder, *anna, "approve", "night-1", *consortium.clearing, "--yes")
    copy = copy_of(alder)
    clock.set(time.time() + 2 * 86400, nodes)
    assert "has expired" in alder.run(*brief, "status").stderr
    assert soon(lambda: alder.log.read_text().count("a token has expired") == 2, PATIENCE)
    assert alder.json("confirm") == []

    clock.set(time.time(), nodes)
    assert alder.answer(*ben, "confirm", digest, "--yes").returncode == REFUSED
    # The ledger has the endings once it has this later decision.
    alder.ok("token", "revoke", "anna")
    restore(alder, copy)
    start([alder])
    for holder in (brief, unused):
        assert alder.answer(*holder, "confirm", digest, "--yes").returncode == REFUSED
    assert [own["name"] for own in alder.json("token", "list")] == ["token", "ben"]


@pytest.mark.parametrize("days", [-40, 40])
def test_a_clock_that_was_wrong_for_a_while_ends_no_token(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, days: int
) -> None:
    alder, *_ = consortium.found()
    anna = token(alder, "anna", "anna")
    secret, clock = Path(str(anna[1])).read_text().strip(), Clock(monkeypatch, consortium.root)
    clock.set(time.time() + days * 86400, [alder])
    assert (call(alder, secret, "GET", "/v1/status")[0] == 200) == (days < 0)
    clock.move(time.time())

    def is_right() -> bool:
        call(alder, secret, "GET", "/v1/status")
        return "the clock's jump has lasted" in alder.log.read_text()

    assert soon(is_right, PATIENCE, 0.02)
    for _ in range(20):
        assert call(alder, secret, "GET", "/v1/status")[0] == 200


def test_a_confirmation_that_timed_out_cannot_be_rejected(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    anna, ben = token(alder, "anna", "anna"), token(alder, "ben", "ben")
    impose(alder, "approvers = 2")
    digest = ask(alder, *anna, "approve", "night-1", *consortium.clearing, "--yes")
    with paused(*others):

        def is_saved() -> bool:
            alder.run(*ben, "confirm", digest, "--yes", "--timeout", 3)
            return "the ledger has not answered" in (alder.folder / "audit.log").read_text()

        assert soon(is_saved, PATIENCE)
    assert alder.answer(*anna, "confirm", digest, "--reject").returncode == REFUSED
    assert alder.json("confirm") == []
    alder.ok(*ben, "confirm", digest, "--yes")


def test_refused_confirmations_leave_no_word_behind(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    anna, ben = token(alder, "anna", "anna"), token(alder, "ben", "ben")
    impose(alder, "approvers = 2")
    approve = [*anna, "approve", "night-1", *consortium.clearing, "--yes"]
    digest = ask(alder, *approve)
    later = ask(alder, *approve, "--revision", 2, "--disclose", "alerts")
    alder.ok(*ben, "confirm", later, "--yes")
    secret = Path(str(ben[1])).read_text().strip()
    for _ in range(5):
        path = f"/v1/confirmations/{digest}"
        statuses = each(lambda node, path=path: call(node, secret, "POST", path)[0], [alder] * 4)
        assert 409 in statuses and 200 not in statuses
    assert [own["digest"] for own in alder.json("confirm")] == [digest]
    alder.ok(*anna, "confirm", digest, "--reject")


def test_the_audit_log_says_what_was_confirmed_and_who_asked(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    anna = token(alder, "anna", "anna")
    impose(alder, "approvers = 2")
    digest = ask(alder, "token", "new", "third", "--allow", "approve", "--person", "dora")
    alder.ok(*anna, "confirm", digest, "--yes")
    detail = alder.json("audit")[-1]["detail"]
    assert "as owner asked" in detail and "may [approve], revision 1, for dora" in detail


def test_a_token_that_times_out_still_gives_its_secret(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    with paused(*others):
        with pytest.raises(TimeoutError) as late:
            tidewater.Client.from_folder(alder.folder).new_token("job", "read", timeout=5)
        done = alder.run("token", "new", "desk", "--allow", "read", "--timeout", 5)
    assert done.returncode == TIMEOUT
    for secret in vars(late.value)["token"], done.stdout.strip():
        assert soon(lambda own=secret: call(alder, own, "GET", "/v1/audit")[0] == 200, PATIENCE)


def test_the_audit_log_shows_a_cut_across_rotation_and_a_new_key(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    anna, log = token(alder, "anna", "anna"), alder.folder / "audit.log"
    log.rename(log.with_suffix(".log.1"))
    consortium.rotate(alder, nodes)
    alder.ok(*anna, "approve", "night-1", *consortium.clearing, "--yes")
    assert "anna (anna)" in alder.ok("audit")
    digest = alder.json("audit", "verify")["digest"]
    assert digest in alder.log.read_text()
    alder.ok(*anna, "audit", "verify", "--expect", digest)

    alder.kill()
    log.write_text("".join(log.read_text().splitlines(keepends=True)[:-1]))
    assert alder.run("audit", "verify").returncode == UNSOUND
    start([alder])
    alder.ok("cancel", "night-1")
    done = alder.run(*anna, "audit", "verify")
    assert done.returncode == UNSOUND and "are missing" in done.stderr, done
    with pytest.raises(tidewater.UnsoundError):
        tidewater.Client.from_folder(alder.folder).verify_audit()


def test_a_bank_approves_a_roster_with_no_file(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = nodes = consortium.found()
    dogwood.ok("rotate-key")
    path, *named = consortium.propose(dogwood, "--replace", dogwood.card)
    assert "NEW KEY: dogwood" in alder.ok("roster", "show", path)
    alder.ok("roster", "approve", path, *named)
    for node in (birch, dogwood):
        assert soon(lambda node=node: "NEW KEY: dogwood" in node.ok("proposals"), PATIENCE)
        # The new key is dogwood's own.
        assert not node.json("proposals")["warnings"]
    unasked = birch.run("roster", "approve", *named)
    assert unasked.returncode == 2 and "NEW KEY: dogwood" in unasked.stdout, unasked
    assert not birch.json("status")["handover"]
    birch.ok("roster", "approve", *named, "--yes")
    birch.ok("roster", "approve", *named, "--yes")
    dogwood.ok("roster", "approve", *named, "--yes")
    client = tidewater.Client.from_folder(cedar.folder)
    each(lambda node: node.ok("roster", "wait", *named), nodes)
    assert client.approve_roster(str(named[1]))["successor"] == named[1]


def test_proposals_has_standing_terms_and_publications(consortium: Consortium) -> None:
    alder, birch, cedar, dogwood = consortium.found()
    when = order("night", time.time() + 7200)
    for node in (alder, birch, cedar):
        node.ok(*when, "--publisher", "alder", *consortium.currency, *consortium.no_floor)
    assert soon(lambda: "They are in force" in dogwood.ok("proposals"), PATIENCE)
    (terms,) = dogwood.json("proposals")["orders"]
    assert (terms["prefix"], terms["approved_by"]) == ("night", ["alder", "birch", "cedar"])
    dogwood.ok(*when)
    assert soon(lambda: not dogwood.json("proposals")["orders"], PATIENCE)

    alder.answer("publish", "night", "--revision", 7, "--catalogue", consortium.catalogue)
    review = ["schedule", "review", "night", "--revision", "7"]
    assert soon(lambda: " ".join(review) in dogwood.ok("proposals"), PATIENCE)
    each(lambda node: node.ok(*review, "--yes"), [birch, cedar])
    assert soon(lambda: "Nothing awaits" in dogwood.ok("proposals"), PATIENCE)


def test_a_confirmed_publication_that_needs_reviews_is_done(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    when = order("night", time.time() + 7200)
    when += ["--publisher", "alder", *consortium.currency, *consortium.no_floor]
    each(lambda node: node.ok(*when), nodes)
    anna = token(alder, "anna", "anna")
    impose(alder, "approvers = 2")
    digest = ask(alder, "publish", "night", "--revision", 7, "--catalogue", consortium.catalogue)
    (waiting,) = alder.json("confirm")
    assert "acme" in waiting["details"] and "USD" not in waiting["details"], waiting
    confirmed = alder.answer(*anna, "confirm", digest, "--yes")
    assert confirmed.returncode == REFUSED and "needs reviews" in confirmed.stderr, confirmed
    assert alder.json("confirm") == []


def test_python_asks_and_confirms(consortium: Consortium) -> None:
    alder, birch, *_ = consortium.found()
    owner = tidewater.Client.from_folder(alder.folder)
    secret = owner.new_token("anna", "approve", person="anna", expires=timedelta(days=30))
    impose(alder, "approvers = 2")
    url = "http://{}:{}".format(*alder.endpoint())
    anna = tidewater.Client(url, secret)
    with pytest.raises(tidewater.UnconfirmedError) as asked:
        owner.new_token("ben", "approve", person="ben")
    assert [own["digest"] for own in anna.confirmations()] == [asked.value.digest]
    assert anna.confirm(asked.value.digest)["done"]
    ben = tidewater.Client(url, asked.value.token or "")

    consortium.open("night-1", [birch])
    assert soon(lambda: ben.proposals()["terms"], PATIENCE)
    (terms,) = ben.proposals()["terms"]
    assert terms["approved_by"] == ["birch"]
    with pytest.raises(tidewater.UnconfirmedError) as asked:
        ben.approve("night-1", proposal=terms["proposal"])
    anna.confirm(asked.value.digest)
    assert soon(lambda: not ben.proposals()["terms"], PATIENCE)
    assert owner.verify_audit()["last_line"] == owner.audit()[-1]["number"]


def test_an_upgrade_needs_two_persons_and_its_test_run_ignores_the_policy(
    consortium: Consortium, package: Package
) -> None:
    alder, *others = nodes = consortium.found()
    anna, ben = token(alder, "anna", "anna"), token(alder, "ben", "ben")
    impose(alder, "approvers = 2, disclose = [], programs = []")
    package.install(NEXT)
    stage(others)
    alder.ok(*anna, "confirm", ask(alder, "upgrade", "stage", NEXT), "--yes")
    approve = ["upgrade", "approve", NEXT, "--at", utc("%FT%TZ", time.time()), "--need", 4]
    others[0].ok(*approve)
    advice = " ".join(map(str, approve))
    assert soon(lambda: advice in alder.ok("proposals"), PATIENCE)
    alder.ok(*ben, "confirm", ask(alder, *anna, *approve), "--yes")
    # All four must pass the test run.
    others[1].ok(*approve)
    wait(nodes)
    ask(alder, "token", "new", "job")
    alder.ok("audit", "verify")


def test_the_command_and_python_show_a_client_certificate(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = Clock(monkeypatch, consortium.root)
    alder, *_ = consortium.found()
    staff, anna = alder.folder / "staff.pem", consortium.root / "anna.pem"
    make = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "2"]
    issued = ["-CA", staff, "-CAkey", staff, "-addext", "basicConstraints=CA:false"]
    for path, options in (
        (staff, ["-subj", "/CN=Staff"]),
        (anna, ["-subj", SUBJECT, *issued]),
    ):
        made = subprocess.run([*make, "-keyout", "-", *options], check=True, capture_output=True)
        path.touch(0o600)
        path.write_bytes(made.stdout)
    alder.configure(plain="false")
    impose(alder, 'client_ca = "staff.pem"')
    path = consortium.root / "anna.token"
    shown = ["openssl", "x509", "-in", anna, "-noout", "-subject", "-nameopt", "RFC2253,-esc_msb"]
    subject = subprocess.check_output(shown, text=True).strip().removeprefix("subject=")
    alder.ok("token", "new", "anna", "--subject", subject, "--out", path)
    other = ["--subject", subject.replace("Anna", "Ben"), "--out", path.with_suffix(".other")]
    alder.ok("token", "new", "ben", *other)
    url, ca = "https://{}:{}".format(*alder.endpoint()), alder.folder / "api.crt"
    remote = ["--url", url, "--ca", ca, "--token-file", path, "status"]
    assert alder.run(*remote).returncode == REFUSED
    alder.ok("--client-cert", anna, *remote)
    assert tidewater.Client(url, path.read_text(), ca=ca, client_cert=anna).status()
    bens = ["--url", url, "--ca", ca, "--token-file", other[-1], "--client-cert", anna, "status"]
    assert alder.run(*bens).returncode == REFUSED

    # A connection that is kept alive outlasts the certificate.
    context = ssl.create_default_context(cafile=ca)
    context.load_cert_chain(anna)
    kept = http.client.HTTPSConnection(*alder.endpoint(), context=context)

    def status() -> int:
        kept.request(
            "GET", "/v1/status", headers={"Authorization": f"Bearer {path.read_text().strip()}"}
        )
        answer = kept.getresponse()
        answer.read()
        return answer.status

    assert status() == 200
    clock.move(time.time() + 3 * 86400)
    assert soon(lambda: status() == 401, PATIENCE, 1)
