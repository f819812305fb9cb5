"""Tokens, keys, endings, and who can read what."""

import json
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from consortium import (
    CATALOGUE,
    PATIENCE,
    Consortium,
    order,
    soon,
    start,
    utc,
)
from expected import expect, known_issue, racy_issue
from steps import (
    DAY,
    HOUR,
    REFUSED,
    await_leaving,
    call,
    paused,
    running,
)
from test_recovery import rotate_and_erase

import tidewater


@racy_issue("an order is checked before it reaches the engine, and a `clear` is not")
def test_a_changed_order_does_not_outlive_a_later_clear(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.ok(*order("night", time.time() + 20 * HOUR), *consortium.clearing)
    changed = [*order("night", time.time() + 21 * HOUR), *consortium.clearing, "--revision", 2]
    with ExitStack() as jobs:
        with paused(alder):
            setting = jobs.enter_context(running(alder, *changed))
            time.sleep(3)
            clearing = jobs.enter_context(running(alder, "schedule", "clear", "night"))
            time.sleep(2)
        setting.wait(PATIENCE)
        expect(clearing.wait(PATIENCE) or not alder.json("status")["orders"], "the order stands")


@known_issue("the ledger keeps 1,024 of a bank's ended decisions")
def test_an_old_job_undoes_no_clear_after_many_later_endings(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.ok(*(job := [*order("night", time.time() + 20 * HOUR), *consortium.clearing]))
    alder.ok("schedule", "clear", "night")

    def make_and_end(number: int) -> None:
        alder.ok("token", "new", f"job-{number}", "--out", consortium.root / f"{number}.token")
        alder.ok("token", "revoke", f"job-{number}")

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(make_and_end, range(1030)))
    expect(alder.answer(*job).returncode == REFUSED, "the order stands again")


@known_issue("a token's digest has no salt")
def test_a_chosen_secret_has_no_digest_that_another_member_can_compute(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    pair = consortium.found()[:2]
    monkeypatch.setattr("secrets.token_hex", lambda _: "correct-horse-battery-staple-2030")
    with suppress(tidewater.InvalidError):
        for node in pair:
            tidewater.Client.from_folder(node.folder).new_token("analyst", "read")
        one, other = ((node.folder / "tokens.json").read_text() for node in pair)
        expect(one != other, "two banks keep the same digest")


@known_issue("a leaver that has restarted cannot ask the ledger about a token")
def test_a_backups_revoked_token_sees_no_leavers_status(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    token = alder.token()
    old = (alder.folder / "tokens.json").read_bytes()
    alder.ok("token", "revoke", "weak")
    consortium.replace(alder, "elm", nodes)
    await_leaving(alder)
    alder.kill()
    (alder.folder / "tokens.json").write_bytes(old)
    alder.start()
    alder.ok("status")
    expect(alder.run("--token-file", token, "status").returncode, "it sees the status")


@known_issue("`submit` takes its key only as an argument")
def test_a_books_key_can_be_kept_out_of_the_list_of_processes(consortium: Consortium) -> None:
    usage = consortium.adopt("alder").ok("submit", "--help")
    expect(re.search(r"--key-file|env: \w*KEY", usage), "it has only --key")


@known_issue("the lab saves every table with the default mode")
def test_a_trial_run_saves_private_tables_for_their_owner_alone(consortium: Consortium) -> None:
    (books := consortium.root / "books").mkdir()
    for number in range(4):
        consortium.write(f"books/bank-00{number}.csv", f"x\n{number}\n")
    source = "input x: integer in 0 .. 9\nprivate output own[bank]: integer = x\n"
    command = ["tidewater", "program", "run", consortium.write("own.tw", source), books, "--out"]
    subprocess.run([*command, consortium.root / "out"], umask=0o022, timeout=PATIENCE, check=True)
    table = next(consortium.root.glob("out/*/own.csv"))
    is_open = all(folder.stat().st_mode & 0o001 for folder in table.parents[:2])
    expect(not (is_open and table.stat().st_mode & 0o004), "every user can read them")


@known_issue("only the link is removed")
def test_a_retired_key_behind_a_link_is_erased_or_named(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    alder.kill()
    link = next((alder.folder / "keys").glob("*.key"))
    link.symlink_to(key := link.rename(consortium.root / "elsewhere.key"))
    start([alder])
    consortium.rotate(alder, nodes)

    def is_named() -> bool:
        return "retired" in alder.log.read_text() + alder.run("doctor").stdout

    assert soon(lambda: not link.is_symlink() or is_named(), PATIENCE)
    expect(not key.exists() or is_named(), "the key stays")


@racy_issue("past epochs keep their secrets")
def test_a_rotated_key_leaves_the_nodes_memory(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    seed = bytes.fromhex(next((alder.folder / "keys").glob("*.key")).read_text().strip()[-64:])
    assert alder.process
    process = Path(f"/proc/{alder.process.pid}")

    def is_in_memory() -> bool:
        regions = re.findall(r"(?m)^(\w+)-(\w+) rw-p", (process / "maps").read_text())
        with (process / "mem").open("rb", buffering=0) as memory:
            for low, high in ((int(low, 16), int(high, 16)) for low, high in regions):
                for at in range(low, high, 1 << 24):
                    with suppress(OSError):
                        if seed in os.pread(memory.fileno(), min((1 << 24) + 32, high - at), at):
                            return True
        return False

    assert is_in_memory()
    rotate_and_erase(consortium, alder, nodes)
    consortium.night("monday", nodes)
    expect(soon(lambda: not is_in_memory(), 15, 5), "the seed is still there")


@known_issue("a request's detail is logged only if it is answered with success")
def test_the_audit_log_says_what_a_pending_decision_was(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    token = alder.token("approve").read_text().strip()
    clearing = {"catalogue": {"name": "catalogue.csv", "text": CATALOGUE}, "disclose": "cells"}
    request = {"name": "reveal-all", "program": {"clearing": clearing}}
    with paused(*others):
        assert call(alder, token, "POST", "/v1/sessions?wait_s=0", request)[0] == 503
    assert soon(lambda: "reveal-all" in str(others[0].json("status")["proposals"]), PATIENCE)
    expect("reveal-all" in (alder.folder / "audit.log").read_text(), "no line names the session")


@known_issue("the day is looked for in the order that has been amended already")
def test_a_holidays_removal_can_be_repeated_after_a_timeout(consortium: Consortium) -> None:
    alder, *others = consortium.found()
    day = utc("%F", time.time() + 90 * DAY)
    alder.ok(*order("night", time.time() + HOUR), *consortium.clearing, "--holidays", day)
    removal = ["schedule", "holidays", "--remove", day]
    with paused(*others), running(alder, *removal):
        assert soon(lambda: day not in alder.ok("--json", "schedule", "show"), PATIENCE)
    done = alder.answer(*removal)
    expect(done.returncode == 0, done.stderr)


@known_issue("each start makes both sockets anew, for their owner alone")
def test_a_proxy_that_was_let_in_to_the_socket_stays_in_after_a_restart(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()
    (socket := alder.folder / "api.sock").chmod(0o660)
    alder.kill()
    start([alder])
    expect(socket.stat().st_mode & 0o060 == 0o060, "only the node's user can open api.sock")


@racy_issue("openings and submissions are public tables, and no discard removes the latter")
def test_a_discard_erases_the_salt_of_a_books_proof(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    alder.ok("receipt", "monday", "--proof", proof := consortium.root / "proof.json")
    salt = bytes.fromhex(json.loads(proof.read_text())["salt"])
    alder.kill()
    alder.configure(keep_results='"1s"')
    start([alder])
    assert soon(lambda: "no longer kept" in alder.run("result", "monday").stderr, PATIENCE, 1)
    time.sleep(10)
    alder.kill()
    files = [path for path in (alder.folder / "data").rglob("*") if path.is_file()]
    left = [path.name for path in files if salt in path.read_bytes()]
    expect(not left, f"it is still in {left}")


@known_issue("the mode of a client's token is not looked at")
def test_a_token_file_that_all_can_read_does_not_pass_unremarked(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    (token := alder.token("read")).chmod(0o644)
    done = alder.answer("--token-file", token, "results")
    expect(done.returncode or token.name in done.stderr, "it is taken without a word")
