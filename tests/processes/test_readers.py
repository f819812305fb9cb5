"""Readers and the filers' report, through the commands."""

import base64
import json
import re
import shutil
import subprocess
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import pytest
from codes import INVALID, REFUSED, TIMEOUT, UNAVAILABLE, UNSOUND
from consortium import PATIENCE, Consortium, Node, each, soon, start
from releases import LATER, NEXT, Package, approve, release_of, stage, wait
from steps import everyone, restore
from test_recovery import rotate_and_erase

PAGE = Path(__file__).parents[2] / "docs/guides/readers.md"
DRILL = """reader supervisor
input x: decimal(2) in 0 .. 1000
output drill.total: decimal(2) = sum(x, bank)
let alert = sum(x, bank) > 1000
output drill.position[bank]: decimal(2) = x when alert to supervisor
output shares.filed[bank]: integer = counted
private output shares.twice[bank]: decimal(2) = 2 * x
"""
Tamper = Callable[[str, bytes], bytes]


def listen(consortium: Consortium, node: Node, public: str | None = None) -> str:
    """Gives the node a listener, which is known as `public` if it is behind a relay."""
    own = consortium.free_address()
    node.kill()
    node.configure(filers=f'{{listen = "{own}", address = "{public or own}"}}')
    start([node])
    return f"http://{own}"


@contextmanager
def relayed(consortium: Consortium, node: Node, tamper: Tamper) -> Iterator[str]:
    """The node's listener, whose answers pass through a function with their paths."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    class Relay(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            headers = {"authorization": self.headers["authorization"]}
            try:
                answer = direct.open(urllib.request.Request(behind + self.path, headers=headers))
                status, body = 200, tamper(self.path, answer.read())
            except urllib.error.HTTPError as refusal:
                status, body = refusal.code, refusal.read()
            self.send_response(status)
            self.send_header("content-length", str(len(body)))
            self.send_header("connection", "close")
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer((consortium.host, 0), Relay) as server:
        public = f"{consortium.host}:{server.server_port}"
        behind = listen(consortium, node, public)
        Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://{public}"
        finally:
            server.shutdown()


def admit(consortium: Consortium, member: Node, **gets: str) -> tuple[list[Node], list[object]]:
    """Gives a reader of each name, and the option that lists them."""
    roster, readers = member.json("status")["roster"], [consortium.adopt(name) for name in gets]
    made = [it.json("reader", "init", it.folder.name, "--roster", roster) for it in readers]
    rows = "".join(f"{it['reader']},{it['key']},{gets[it['reader']]}\n" for it in made)
    return readers, ["--readers", consortium.write("readers.csv", "reader,key,gets\n" + rows)]


def fetch(consortium: Consortium, name: str, *via: str) -> list[object]:
    return ["reader", "fetch", name, "--out", consortium.root / "out", *(f"--via={v}" for v in via)]


def nets(acme: str) -> str:
    return f"cell,net\nacme/fx,{acme}\nzen/fx,0.00\n"


def test_the_supervisors_page_works_and_no_changed_folder_verifies(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    page = PAGE.read_text().replace("FINGERPRINT", alder.json("status")["roster"])
    for node in (alder, birch):
        address = f"https://filers.{node.folder.name}.example:7402"
        page = page.replace(address, listen(consortium, node))
    init, approval, read = re.findall(r"```sh\n(.*?)\n```", page, re.DOTALL)

    def shell(script: str) -> str:
        command = ["bash", "-euc", script]
        return subprocess.check_output(command, cwd=consortium.root, text=True, timeout=PATIENCE)

    shell(init)
    for node in nodes:
        summary = shell(f"export TIDEWATER_FOLDER={node.folder}\n{approval} --yes")
    key = (consortium.root / "sup.csv").read_text().split(",")[-1].strip()
    assert f'"supervisor", with the key {key}' in summary and "one holder" in summary
    consortium.file("monday", nodes)
    consortium.finish("monday", nodes)
    assert "nets.csv matches" in shell(read)
    out, banks = consortium.root / "monday", consortium.root / "banks"
    assert (out / "nets.csv").read_text() == nets("1200.00")
    assert (out / "group_nets.csv").read_text() == "group,net\nacme,1200.00\nzen,0.00\n"
    assert all(path.stat().st_mode & 0o077 == 0 for path in [out, *out.iterdir()])
    alder.ok("result", "monday", "--out", banks)
    assert (out / "groups.csv").read_text() == (banks / "groups.csv").read_text()
    assert not (banks / "nets.csv").exists()

    auditor, copy = consortium.adopt("auditor"), consortium.root / "copy"
    audit = ["verify", copy, "--roster", consortium.root / "roster.json"]
    proof = json.loads((out / "private.json").read_text())
    part = base64.b64decode(proof["part"])
    few = proof["annex"] | {"signatures": proof["annex"]["signatures"][:1]}
    changes: Sequence[dict[str, object]] = [
        {"part": base64.b64encode(part[:-1] + bytes([part[-1] ^ 1])).decode()},
        {"stream_keys": proof["stream_keys"][::-1]},
        {"annex": few},
        {"annex": None},
    ]
    for name, text in [
        ("nets.csv", nets("1200.01")),
        ("cells.csv", "cell,alert\nacme/fx,0\nzen/fx,0\n"),
        ("more.csv", nets("1.00")),
        *(("private.json", json.dumps(proof | change)) for change in changes),
    ]:
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(out, copy)
        auditor.ok(*audit)
        (copy / name).write_text(text)
        assert auditor.run(*audit).returncode == UNSOUND, (name, text)
    (copy / "private.json").unlink()
    assert auditor.run(*audit).returncode == UNSOUND


def test_a_reader_gets_only_its_own_and_is_told_why_it_gets_nothing(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    via, out = listen(consortium, alder), consortium.root / "out"
    (supervisor, press), readers = admit(consortium, alder, supervisor="", press="public")
    job = ["--program", consortium.write("drill.tw", DRILL), "--allow-unaggregated"]
    refused = alder.run("approve", "drill", *job, "--yes")
    assert refused.returncode == INVALID and "--readers" in refused.stderr
    consortium.open("drill", nodes, [*job, *readers])
    assert supervisor.run(*fetch(consortium, "drill", via)).returncode == UNAVAILABLE
    consortium.file("drill", nodes, consortium.write("x.csv", "x\n251.00\n"))
    consortium.finish("drill", nodes)

    facts = supervisor.json(*fetch(consortium, "drill", via))
    assert (facts["own_outputs"], facts["false_dealers"]) == (["drill.position"], [])
    assert (out / "drill_.csv").read_text().startswith("bank,position\nalder,251.00\n")
    assert (out / "shares.csv").read_text().startswith("bank,filed\nalder,1\n")
    supervisor.ok("verify", out)

    # Another night's files take the place of these.
    consortium.night("plain", nodes, [*consortium.clearing, *readers])
    supervisor.ok(*fetch(consortium, "plain", via))
    supervisor.ok("verify", out)
    assert press.json(*fetch(consortium, "drill", via))["tables"] == [
        "contributors",
        "drill",
        "shares",
    ]
    press.ok("verify", out)

    consortium.night("unread", nodes)
    consortium.open("off", nodes, [*consortium.clearing, *readers])
    each(lambda node: node.ok("cancel", "off"), nodes)
    for name, words in [("unread", "no reader's"), ("off", "cancelled")]:
        refused = supervisor.answer(*fetch(consortium, name, via))
        assert refused.returncode == REFUSED and words in refused.stderr, refused
    late = supervisor.run(*fetch(consortium, "never", via), "--wait", "--timeout", 1)
    assert late.returncode == TIMEOUT

    terms = consortium.root / "terms"
    alder.ok("terms", "drill", "--out", terms)
    again = ["--program", terms / "program.tw", "--readers", terms / "readers.csv"]
    assert alder.json("terms", "drill", *again)["differences"] == []
    (removed,) = alder.json("terms", "unread", "--against", "plain")["differences"]
    assert (removed["what"], removed["count"]) == ("reader removed", 2)
    for bank in range(4):
        (terms / f"bank-00{bank}.csv").write_text(f"x\n{bank}00.00\n")
    dry = alder.json("program", "dry-run", terms / "program.tw", terms)
    assert [row["position"] for row in dry["drill_"]["rows"]] == [None] * 4


def test_a_lying_listener_fools_no_reader(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    seen: dict[str, bytes] = {}
    lies: dict[str, bytes] = {}

    def tamper(path: str, body: bytes) -> bytes:
        seen[path] = body
        return lies.get(path, body)

    honest, out = listen(consortium, birch), consortium.root / "out"
    with relayed(consortium, alder, tamper) as liar:
        (reader,), readers = admit(consortium, alder, supervisor="nets")
        for name, amount in [("old", "100.00"), ("new", "300.00")]:
            consortium.night(name, nodes, [*consortium.clearing, *readers], consortium.book(amount))
            reader.ok(*fetch(consortium, name, liar))
        old, new = "/v1/results/old", "/v1/results/new"
        signed, earlier = json.loads(seen[new]), json.loads(seen[old])
        statement = signed["annex"]["statement"] | {"parts": []}

        def with_annex(annex: object) -> dict[str, bytes]:
            return {new: json.dumps(signed | {"annex": annex}).encode()}

        for lie in [
            {path.replace(old, new): body for path, body in seen.items() if old in path},
            {f"{new}/outcome": seen[f"{old}/outcome"]},
            {f"{new}/part": seen[f"{old}/part"]},
            {f"{new}/part": seen[f"{old}/part"]} | with_annex(earlier["annex"]),
            with_annex(None),
            with_annex(signed["annex"] | {"statement": statement}),
        ]:
            lies = lie
            shutil.rmtree(out, ignore_errors=True)
            assert reader.answer("--json", *fetch(consortium, "new", liar)).returncode == UNSOUND, (
                lie
            )
            assert not out.exists()
        reader.ok(*fetch(consortium, "new", liar, honest), "--wait")
    assert (out / "nets.csv").read_text() == nets("1200.00")


def test_an_old_part_is_read_after_an_upgrade_and_a_change_of_roster(
    consortium: Consortium, package: Package
) -> None:
    *ready, dogwood = nodes = consortium.found()
    via = listen(consortium, dogwood)
    (reader,), readers = admit(consortium, dogwood, supervisor="nets")
    dogwood.kill()
    consortium.night("monday", ready, [*consortium.clearing, *readers])
    for release in [NEXT, LATER]:
        package.install(release)
        stage(ready, release)
        approve(ready, "--need", 3, release=release)
        wait(ready, release)
        if release == NEXT:
            dogwood.start()
            stage([dogwood])
            wait([dogwood])
            ready = nodes
    *_, newcomer = consortium.replace(nodes[0], "elm", nodes)

    reader.ok(*fetch(consortium, "monday", via), "--wait")
    assert (consortium.root / "out/nets.csv").read_text() == nets("900.00")
    assert release_of(reader) == LATER
    reader.ok("verify", consortium.root / "out")
    shutil.rmtree(consortium.root / "out")
    reader.ok(*fetch(consortium, "monday", listen(consortium, newcomer)), "--wait")
    assert (consortium.root / "out/nets.csv").read_text() == nets("900.00")


def test_a_newcomer_without_a_copy_sends_a_reader_to_the_others(consortium: Consortium) -> None:
    nodes = consortium.found()
    (reader,), readers = admit(consortium, nodes[0], supervisor="nets")
    consortium.night("monday", nodes, [*consortium.clearing, *readers])
    *_, newcomer = members = consortium.replace(nodes[0], "elm", nodes)
    via = listen(consortium, newcomer)

    def has_caught_up() -> bool:
        asked = reader.run(*fetch(consortium, "monday", via))
        if asked.returncode == UNAVAILABLE:
            assert "is catching up" in asked.stderr or "before it joined" in asked.stderr, asked
            return False
        assert asked.returncode == REFUSED and "add an older one" in asked.stderr, asked
        return True

    assert soon(has_caught_up, PATIENCE, 4)
    consortium.night("tuesday", members, [*consortium.clearing, *readers])
    reader.ok(*fetch(consortium, "tuesday", via))
    refused = reader.answer(*fetch(consortium, "monday", via))
    assert refused.returncode == REFUSED and "joined after" in refused.stderr


def test_a_filer_files_only_for_the_readers_that_it_allows(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    (fund,), register, file = consortium.admit_filers(1, alder)
    _, readers = admit(consortium, alder, supervisor="nets", press="public", impostor="public")
    header, supervisor, press, impostor = Path(str(readers[1])).read_text().splitlines()

    def listing(*rows: str) -> list[object]:
        return ["--readers", consortium.write("list.csv", "\n".join([header, *rows, ""]))]

    consortium.open("night-1", nodes, [*consortium.clearing, *register, *listing(press)])
    fund.ok(*file, "--session", "night-1")
    consortium.open("night-2", nodes, [*consortium.clearing, *register, *readers])
    other_key = impostor.replace("impostor", "supervisor").replace("public", "nets")
    blank = supervisor.removesuffix("nets")
    for rows in [[other_key], [blank], [blank + "group-nets"]]:
        fund.ok("filer", "allow", *listing(*rows))
        refused = fund.answer(*file, "--session", "night-2")
        assert refused.returncode == UNSOUND and "filer allow" in refused.stderr, refused
    fund.ok("filer", "allow", *readers)
    fund.ok(*file, "--session", "night-2")
    fund.ok("filer", "allow", *listing())
    assert fund.answer(*file, "--session", "night-2", "--replace").returncode == UNSOUND


def test_a_reader_of_the_groups_nets_gets_no_cells(consortium: Consortium) -> None:
    alder, birch, *_ = nodes = consortium.found()
    via, (reader,), readers = listen(consortium, birch), *admit(consortium, alder, sup="group-nets")
    (fund,), register, file = consortium.admit_filers(1, alder)
    consortium.open("night-1", nodes, [*consortium.clearing, *register, *readers])
    refused = fund.answer(*file, "--session", "night-1")
    assert refused.returncode == UNSOUND and "the groups' exact nets" in refused.stderr, refused
    fund.ok("filer", "allow", *readers)
    fund.ok(*file, "--session", "night-1")
    consortium.file("night-1", nodes)
    consortium.finish("night-1", nodes)
    reader.ok(*fetch(consortium, "night-1", via), "--wait")
    out = consortium.root / "out"
    assert (out / "group_nets.csv").read_text() == "group,net\nacme,1311.00\nzen,0.00\n"
    assert not (out / "nets.csv").exists()
    reader.ok("verify", out)


def test_a_filers_report_joins_its_book_and_no_request_depends_on_that(
    consortium: Consortium,
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    (*funds, absent), register, (*submit, _, _, url) = consortium.admit_filers(3, alder)
    books = [consortium.book("111.00"), consortium.write("zen.csv", "cell,amount\nzen/fx,-25.00\n")]
    job = [*consortium.clearing, *register]
    for name, level in [("night-1", "alerts"), ("night-2", "none"), ("night-3", "public")]:
        consortium.open(name, nodes, [*job, "--filer-report", level])
        for fund, book in zip(funds, books if level == "alerts" else books[:1], strict=False):
            fund.ok(*submit, book, "--via", url, "--session", name)
        assert funds[0].run("filer", "report", name, "--via", url).returncode == UNAVAILABLE
        consortium.file(name, nodes)
        consortium.finish(name, nodes)

    out = consortium.root / "report.csv"
    asked: list[dict[str, bytes]] = []

    def note(path: str, body: bytes) -> bytes:
        asked[-1][path] = body
        return body

    with relayed(consortium, birch, note) as via:
        for fund, book in zip(funds, books, strict=True):
            asked.append({})
            report = ["filer", "report", "night-1", "--via", via, "--wait", "--book", book]
            breaches = fund.json(*report, "--out", out)["breaches"]
            assert breaches == {"groups": 1, "cells": 1, "own": 2 * (book is books[0])}
    assert asked[0].keys() == asked[1].keys()
    assert asked[0]["/v1/seats/night-1/report"] == asked[1]["/v1/seats/night-1/report"]
    assert out.read_text().splitlines() == [
        "level,group,cell,breach,concentrated,limit,own,use_percent,net,share_percent,net_hidden",
        "group,zen,,0,1,250.00,-25.00,10.0,,,not-disclosed",
        "cell,zen,zen/fx,0,,250.00,-25.00,10.0,,,not-disclosed",
        "group,acme,,1,0,1000.00,0.00,0.0,,,not-disclosed",
        "cell,acme,acme/fx,1,,1000.00,0.00,0.0,,,not-disclosed",
    ]
    # The relay is gone, and the folder has the report.
    assert "zen/fx" in funds[1].ok(*report)
    assert funds[0].run(*report).returncode == UNSOUND

    public = funds[0].json("filer", "report", "night-3", "--via", url, "--book", books[0])
    assert list(public["tables"]) == ["cells", "groups"]
    assert (public["rows"][0]["net"], public["rows"][0]["share_percent"]) == ("1311.00", "8.5")
    for filer, name in [(absent, "night-1"), (funds[0], "night-2")]:
        refused = filer.answer("filer", "report", name, "--via", url)
        assert refused.returncode == REFUSED and "no report" in refused.stderr, refused


def test_a_reader_is_told_that_its_part_is_lost(consortium: Consortium) -> None:
    alder, *leavers = nodes = consortium.found()
    (reader,), listed = admit(consortium, alder, supervisor="")
    job = ["--program", consortium.write("drill.tw", DRILL), "--allow-unaggregated", *listed]
    consortium.night("monday", nodes, job, consortium.write("x.csv", "x\n300.00\n"))
    reader.ok(*fetch(consortium, "monday", listen(consortium, alder)), "--wait")
    for leaver, name in zip(leavers, ["elm", "fir", "gum"], strict=True):
        nodes = consortium.replace(leaver, name, nodes)
        leaver.kill()
    # The node can then open no copy, and the reader is shown none.
    rotate_and_erase(consortium, alder, nodes)
    alder.lose_disk()
    with relayed(consortium, alder, lambda path, body: b"0" if "copies" in path else body) as via:
        alder.ok("recover", "--key", alder.folder / "keys" / "recovery.secret")
        lost = reader.run(*fetch(consortium, "monday", via), "--wait", "--timeout", 60)
    assert lost.returncode == REFUSED and "any more" in lost.stderr, lost


@pytest.mark.parametrize("has_lost_disk", [False, True])
def test_a_reader_is_told_that_its_first_night_is_cancelled(
    consortium: Consortium, has_lost_disk: bool
) -> None:
    alder, *_ = nodes = consortium.found()
    via = listen(consortium, alder)
    (reader,), readers = admit(consortium, alder, supervisor="nets")
    consortium.open("monday", nodes, [*consortium.clearing, *readers])
    everyone(nodes, "watch", "monday", "--until", "open")
    everyone(nodes, "cancel", "monday")
    if has_lost_disk:
        restore(alder)
    done = reader.run(*fetch(consortium, "monday", via), "--wait", "--timeout", 15)
    assert (done.returncode, "cancelled" in done.stderr) == (REFUSED, True), done
