"""One node, and what its operator sees."""

import os
import re
import shutil
import subprocess
import time

import pytest
from consortium import (
    PATIENCE,
    Consortium,
    Node,
    each,
    soon,
    start,
    utc,
)
from expected import expect, known_issue, racy_issue
from relay import relayed
from releases import shim
from steps import (
    INVALID,
    REFUSED,
    await_caught_up,
    call,
    everyone,
    program,
    secret_of,
)
from test_kept import await_kept, keep


@racy_issue("a fetched result is decoded whole, twice at once, whatever memory the node has")
def test_a_node_that_cannot_afford_a_job_survives_its_result(consortium: Consortium) -> None:
    *others, small = consortium.found()
    small.kill()
    with small.log.open("a") as log:
        command = ["prlimit", f"--data={512 << 20}", *small.command("node")]
        small.process = process = subprocess.Popen(command, stdout=log, stderr=log)
    small.ready()
    source = "input x: field\naxis lane = 3_500_000\n"
    source += "output out.value[lane]: field = sum(x) * 123456789 + index(lane)\n"
    book = consortium.write("x.csv", "x\n5123456789\n")
    consortium.open("wide", others, program(consortium, source))
    consortium.file("wide", others, book)
    each(lambda node: node.answer("cutoff", "wide"), others)
    assert soon(lambda: process.poll() or "wide" in small.run("results").stdout, PATIENCE, 1)
    expect(not soon(process.poll, 25), small.log.read_text()[-150:])


@racy_issue("a handshake's timeouts do not grow")
def test_a_link_comes_up_over_a_round_trip_of_seven_seconds(consortium: Consortium) -> None:
    with relayed(consortium) as relay:
        alder, birch, *_ = consortium.found()

        def is_up() -> bool:
            return bool(birch.json("status")["peers"][0]["up"])

        alder.kill()
        assert soon(lambda: not is_up(), PATIENCE)
        relay.delays = {link: 3.5 for link in relay.links if "alder" in link}
        alder.start()
        expect(soon(is_up, 90, 1), "the bank is shut out")


@racy_issue("the status is published only once a turn is durable, and nothing looks at its age")
def test_a_node_whose_disk_hangs_is_not_ready(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("LD_PRELOAD", str(shim(consortium.root)))
    monkeypatch.setenv("HUNG", str(hung := consortium.root / "hung"))
    alder, *others = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", others)
    time.sleep(3)
    assert await_caught_up(alder)
    hung.symlink_to("/alder/data/")
    consortium.finish("monday", others)
    expect(soon(lambda: call(alder, "", "GET", "/readyz")[0] != 200, 30, 1), "it is still ready")


@known_issue("the status names only the endings of a standing order's nights")
def test_the_pages_status_names_a_last_night_that_was_cancelled(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    consortium.night("monday", nodes)
    consortium.open("tuesday", nodes)
    consortium.file("tuesday", [alder])
    everyone(others, "cancel", "tuesday")
    assert alder.answer("result", "tuesday", "--wait").returncode == REFUSED
    assert soon(lambda: not alder.session("tuesday"), PATIENCE)
    expect("tuesday" in alder.ok("--json", "status"), "the page can show only monday")


def metric(node: Node, name: str) -> list[str]:
    return re.findall(rf"(?m)^{name}\S* (\S+)", call(node, secret_of(node), "GET", "/metrics")[1])


@known_issue("the metrics take a query for a night")
def test_a_query_raises_no_alert_and_ends_none(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    keep(consortium, "monday", nodes)
    consortium.finish("monday", nodes)
    consortium.night("tuesday", others)
    assert soon(lambda: metric(alder, "tidewater_last_result_counted") == ["0"], PATIENCE)
    await_kept(nodes, ["monday"])
    source = "axis cell\nkept cell_net[cell]: decimal(2)\noutput net: decimal(2) = sum(cell_net)\n"
    consortium.open("now", nodes, job := [*program(consortium, source), "--read", "monday"])
    everyone(nodes, "result", "now", "--wait")
    consortium.open("later", nodes, [*job, "--cutoff", utc("%FT%TZ", time.time() + 900)])
    alder.ok("watch", "later", "--until", "open")
    counted = metric(alder, "tidewater_last_result_counted")
    filed = metric(alder, "tidewater_session_own_filed")
    expect("0" in counted and "0" not in filed, f"counted is {counted}, and own_filed {filed}")


@known_issue("only the API's certificate is watched")
def test_the_expiry_of_the_filers_certificate_has_a_metric(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.kill()
    making = "openssl req -x509 -newkey rsa:2048 -nodes -days 1 -keyout filers.key -out filers.crt"
    name = ["-subj", "/CN=filers", "-addext", f"subjectAltName=IP:{consortium.host}"]
    subprocess.run([*making.split(), *name], cwd=alder.folder, check=True)
    pair = '{certificate = "filers.crt", key = "filers.key"}'
    alder.configure(filers=f'{{listen = "{consortium.free_address()}", tls = {pair}}}')
    start([alder])
    assert metric(alder, "tidewater_")
    expect(soon(lambda: metric(alder, r"\w*certificate_expiry"), 3), "no metric has it")


@known_issue("every error of the folder is called invalid")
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
    expect(done.returncode not in (INVALID, REFUSED), done.stderr)


@known_issue("`init` compares its options with files that later steps change")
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
    expect(done.returncode == 0, done.stderr)
