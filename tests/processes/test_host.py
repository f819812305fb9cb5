"""A node on a host that has other users."""

import json
import os
import subprocess
import uuid

import pytest
from codes import INVALID, REFUSED
from consortium import PATIENCE, Consortium, soon, start
from test_recovery import key_of

import tidewater

NOBODY = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
def test_what_root_writes_in_a_banks_folder_is_its_owners(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.kill()
    for path in alder.folder, *alder.folder.rglob("*"):
        os.chown(path, NOBODY, NOBODY)
    alder.ok("rotate-key")
    keys = list((alder.folder / "keys").glob("*.key"))
    assert [it.stat().st_uid for it in (*keys, alder.folder / "card.json")] == [NOBODY] * 3
    assert "chown" not in alder.run("doctor").stdout
    os.chown(keys[0], 0, 0)
    assert f"chown {NOBODY}" in alder.run("doctor").stdout


def test_a_group_that_is_let_into_the_folder_gets_only_the_tokens_socket(
    consortium: Consortium,
) -> None:
    alder, *_ = consortium.found()

    def modes() -> list[int]:
        return [(alder.folder / it).stat().st_mode & 0o777 for it in ("api.sock", "admin.sock")]

    assert modes() == [0o600, 0o600]
    alder.kill()
    alder.folder.chmod(0o710)
    start([alder])
    assert modes() == [0o660, 0o600]


def test_a_books_key_and_totals_can_be_kept_out_of_the_list_of_processes(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    job = ["--token-file", alder.token("file"), "submit", "monday", consortium.book("37.00")]
    for total in "TIDEWATER_EXPECT_NET", "TIDEWATER_EXPECT_GROSS":
        monkeypatch.setenv(total, "38.00")
        assert alder.answer(*job).returncode == INVALID
        monkeypatch.setenv(total, "37.00")
    monkeypatch.setenv("TIDEWATER_BOOK_KEY", key := str(uuid.uuid4()))
    alder.ok(*job)
    alder.ok(*job)
    assert key not in alder.ok("submit", "--help")
    other = alder.answer(*job[:-1], consortium.write("other.csv", "cell,amount\nzen/fx,37.00\n"))
    assert other.returncode == REFUSED, other
    monkeypatch.delenv("TIDEWATER_BOOK_KEY")
    keyless = alder.answer(*job)
    assert keyless.returncode == 1 and "may count" in keyless.stderr, keyless


def test_a_trial_run_saves_private_tables_for_their_owner_alone(consortium: Consortium) -> None:
    (books := consortium.root / "books").mkdir()
    for number in range(4):
        consortium.write(f"books/bank-00{number}.csv", f"x\n{number}\n")
    source = "input x: integer in 0 .. 9\nprivate output own[bank]: integer = x\n"
    command = ["tidewater", "program", "run", consortium.write("own.tw", source), books, "--out"]
    words = [str(word) for word in (*command, consortium.root / "out")]
    subprocess.run(words, umask=0o022, timeout=PATIENCE, check=True)
    modes = [it.stat().st_mode & 0o777 for it in consortium.root.glob("out/*/own.csv")]
    assert modes == [0o600] * 4


def test_a_recovery_key_or_a_token_that_all_can_read_is_refused(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    uses = {key_of(alder): ["recover", "--key"], alder.token("read"): ["status", "--token-file"]}
    for secret, use in uses.items():
        secret.chmod(0o644)
        done = alder.answer(*use, secret)
        assert done.returncode == INVALID and "chmod 600" in done.stderr
    piped = alder.command("recover", "--key", "/dev/stdin")
    subprocess.run(piped, input=key_of(alder).read_bytes(), timeout=PATIENCE, check=True)


@pytest.mark.parametrize("is_symbolic", [True, False])
def test_a_retired_key_behind_a_link_is_erased_or_named(
    consortium: Consortium, is_symbolic: bool
) -> None:
    alder, *_ = nodes = consortium.found()
    alder.kill()
    link = next((alder.folder / "keys").glob("*.key"))
    key = link.rename(consortium.root / "elsewhere.key")
    (link.symlink_to if is_symbolic else link.hardlink_to)(key)
    start([alder])
    consortium.rotate(alder, nodes)
    if is_symbolic:
        assert soon(lambda: not key.exists() and not link.is_symlink(), PATIENCE)
    else:
        assert soon(lambda: "another hard link" in alder.log.read_text(), PATIENCE)


def test_a_chosen_secret_is_listed_under_a_salt_that_no_other_member_has(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, _ = pair = consortium.found()[:2]
    secret = "correct-horse-battery-staple-2030"
    monkeypatch.setattr("secrets.token_hex", lambda _: secret)
    for node in *pair, alder:
        tidewater.Client.from_folder(node.folder).new_token("analyst", "read")
    own, other = (json.loads((node.folder / "tokens.json").read_text()) for node in pair)
    (token := consortium.write("analyst", f"tw1_{secret}")).chmod(0o600)
    alder.ok("--token-file", token, "results")
    assert own["tokens"][0].pop("salt") != other["tokens"][0]["salt"]
    (alder.folder / "tokens.json").write_text(json.dumps(own))
    assert "does not list" in alder.answer("--token-file", token, "results").stderr
