"""Secret keys and the programs that ship, on real nodes."""

import hashlib
import json
import re
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import pytest
from clock import Clock
from codes import INVALID
from consortium import PATIENCE, Consortium, each, order, soon, utc
from steps import call, restore, secret_of
from test_readers import admit, listen
from test_recovery import key_of

from tidewater import Client, InvalidError, RefusedError, mix

ROOT = Path(__file__).parents[2]
PROGRAMS = ROOT / "crates" / "program" / "programs"
MATCHING = """reader supervisor
axis party secret 4
input amount[party]: integer in 0 .. 1000
private output parties.total[bank, party]: integer = matched(amount, party)
output hits.number[bank, party]: integer = (matched(1, party) >= 2) * key(party) to supervisor
"""
BOOKS = [
    "Client,amount\nZenith Ltd,4\nn/a,99\nAcme-77,7\n",
    "party,amount\nACME 77,600\nOrbital,1\n",
    "party,amount\nquasar,20\norbital,2\n",
    "party,amount\n",
]
KEYS = re.compile(rb"(?i)zenith|acme.?77|orbital|quasar")
LABELLED = "bank,party,total\nalder,Zenith Ltd,4\nalder,Acme-77,607\n"


def test_a_bank_and_a_reader_label_their_rows_and_no_node_keeps_a_key(
    consortium: Consortium,
) -> None:
    alder, birch, *_ = nodes = consortium.found()
    via = listen(consortium, birch)
    (supervisor,), readers = admit(consortium, alder, supervisor="")
    terms = ["--program", consortium.write("own.tw", MATCHING), *readers]
    consortium.open("monday", nodes, [*terms, "--allow-unaggregated"])
    books = [consortium.write(f"{at}.csv", text) for at, text in enumerate(BOOKS)]
    own, out = [books[0], "--column", "party=Client"], consortium.root / "out"
    long = consortium.write(
        "long.csv", "party,amount\n" + "".join(f"quasar{n},1\n" for n in "12345")
    )
    refused = alder.answer("submit", "monday", long)
    assert refused.returncode == INVALID and "more than 4 keys" in refused.stderr, refused
    alder.ok("submit", "monday", books[2])
    assert "line 3 is NOT matched" in alder.ok("correct", "monday", *own)
    for node, book in zip(nodes[1:], books[1:], strict=True):
        node.ok("submit", "monday", book)
    consortium.finish("monday", nodes)
    # The result outlasts the roster whose fingerprint is in its keys' numbers.
    consortium.rotate(nodes[3], nodes)

    said = alder.ok("result", "monday")
    assert "--book" in said and "for keys that were blank" in said and "catalogue" not in said
    assert alder.ok("result", "monday", "--table", "parties").startswith("bank,secret position,")
    assert alder.ok("result", "latest", "--table", "parties", "--book", *own) == LABELLED
    draft = alder.answer("result", "monday", "--table", "parties", "--book", books[2])
    assert draft.returncode == INVALID and "other keys" in draft.stderr, draft
    alder.ok("result", "monday", "--out", out, "--book", *own)
    assert (out / "parties.csv").read_text() == LABELLED
    assert "parties.csv matches" in alder.ok("verify", out)
    rows = birch.json("result", "monday", "--book", books[1])["parties"]["rows"]
    assert [(row["party"], row["total"]) for row in rows] == [("ACME 77", "607"), ("Orbital", "3")]

    client = Client.from_folder(birch.folder)
    table = client.result("monday", book=books[1])["parties"].rows
    assert [(row["party"], row["total"]) for row in table] == [("ACME 77", 607), ("Orbital", 3)]
    client.save_result("monday", saved := consortium.root / "saved", book=books[1])
    assert "birch,Orbital,3\n" in (saved / "parties.csv").read_text()
    with pytest.raises(InvalidError, match="other keys"):
        client.result("monday", book=books[2])

    told = consortium.root / "told"
    supervisor.ok("reader", "fetch", "monday", "--out", told, "--via", via, "--wait")
    register = consortium.write("register.csv", "party,city\nacme77,Oslo\nZenith Ltd,Bern\n")
    named = supervisor.ok("reader", "label", told, register).splitlines()[1:]
    hits = ["alder,acme77", "birch,", "birch,acme77", "cedar,"]
    assert sorted(row.rpartition(",")[0] for row in named) == hits

    for node in nodes:
        status, metrics = call(node, secret_of(node), "GET", "/metrics")
        assert status == 200 and not KEYS.search(metrics.encode())
        node.kill()
        for file in [node.log, *node.folder.rglob("*")]:
            assert not (file.is_file() and KEYS.search(file.read_bytes())), file


def test_the_daily_job_labels_its_rows(consortium: Consortium) -> None:
    nodes = consortium.found()
    source = (PROGRAMS / "mules.tw").read_text().replace("secret 1000", "secret 3")
    consortium.open("flags-1", nodes, ["--program", consortium.write("mules.tw", source)])

    books = sorted((PROGRAMS / "samples" / "mules").iterdir())
    jobs = [(book, consortium.root / book.stem) for book in books]
    for node, book in zip(nodes, books, strict=True):
        node.ok("submit", "flags-1", book)
    consortium.finish("flags-1", nodes)
    nodes[0].ok("night", "flags", jobs[0][0], "--out", jobs[0][1], "--session", "flags-1")
    client = Client.from_folder(nodes[1].folder)
    client.night("flags", jobs[1][0], out=jobs[1][1], session="flags-1")
    for book, out in jobs[:2]:
        first = book.read_text().splitlines()[1]
        assert (out / "mules.csv").read_text().splitlines()[1].endswith(first)

    # A book with other keys comes too late, and must not label the rows of the one that counted.
    other, out = jobs[2]
    with pytest.warns(match="have no labels"), pytest.raises(RefusedError):
        client.night("flags", other, out=out, session="flags-1", revision=2)
    assert "secret position" in (out / "mules.csv").read_text().splitlines()[0]


# For each of its four banks, the last column of its own table.
SAMPLES = {
    "large-clients": ("parties", ["100", "01", "10", "00"]),
    "invoices": ("invoices", ["10", "11", "0", "10"]),
    "mules": ("mules", ["10", "10", "01", "00"]),
    "gridlock": ("own", ["1", "1", "2", "0"]),
    "contagion": ("own", ["1", "1", "1", "0"]),
}


@pytest.mark.parametrize("name", SAMPLES)
def test_a_sample_is_exact_beside_a_liar_an_absent_bank_and_a_restart(
    consortium: Consortium, name: str
) -> None:
    """Of seven banks, the fifth is too late, the sixth lies, and the last files zeros."""
    books = consortium.root / "books"
    shutil.copytree(PROGRAMS / "samples" / name, books)
    (first,) = books.glob("bank-000*")
    copy = shutil.copytree if first.is_dir() else shutil.copy
    for bank in (4, 5, 6):
        copy(first, books / f"bank-00{bank}{first.suffix}")
    for file in books.glob("bank-006*/*.csv") if first.is_dir() else [books / "bank-006.csv"]:
        header = file.read_text().splitlines()[0]
        is_single = file.stem in ("balance", "position")
        file.write_text(f"{header}\n" + is_single * (re.sub(r"\w+", "0", header) + "\n"))
    how = "out-of-range" if name == "mules" else "one-cent-over"
    faults = [
        {"bank": 4, "kind": "late", "when": "output"},
        {"bank": 5, "kind": "lying", "how": how},
        {"bank": 1, "kind": "restarted", "when": "evaluation"},
    ]
    source = re.sub(r"secret \d+", "secret 5", (PROGRAMS / f"{name}.tw").read_text())
    source = re.sub(r"repeat \d+", "repeat 4", source)
    out, scenario = (
        consortium.root / "out",
        consortium.write("s.json", json.dumps({"faults": faults})),
    )
    run = ["run", consortium.write("own.tw", source), books, "--out", out, "--scenario", scenario]
    subprocess.run(["tidewater", "program", *map(str, run)], timeout=PATIENCE, check=True)
    assert all(it["fired"] for it in json.loads((out / "report.json").read_text())["faults"])
    table, wanted = SAMPLES[name]
    for bank, own in enumerate(wanted):
        rows = (out / f"bank-00{bank}" / f"{table}.csv").read_text().splitlines()[1:]
        assert "".join(row.rpartition(",")[2] for row in rows) == own


def test_anonymous_reports_reach_everyone_and_a_liar_spoils_only_its_own(
    consortium: Consortium,
) -> None:
    nodes = consortium.found()
    consortium.open("tips", nodes, ["--program", PROGRAMS / "reports.tw"])
    clients = [Client.from_folder(node.folder) for node in nodes]
    seeds = [node.folder.with_suffix(".seed") for node in nodes]
    texts = [["Same", "Same", "d", 'Müller, "Zürich"\n1,234'], ["x" * 259, "Same"], []]
    for own, cause in [(["x" * 260], "too long"), (["x"] * 11, "more reports")]:
        with pytest.raises(InvalidError, match=cause):
            mix.submit(clients[0], "tips", own, seed=seeds[0])
    for client, own, seed in [*zip(clients, texts, seeds, strict=False)] * 2:
        mix.submit(client, "tips", own, seed=seed)
    tags = consortium.write("tags.csv", "report,tag\n0,5\n1,5\n2,0\n3,9\n")
    words = f"report,word,text\n0,0,65\n1,0,66\n2,0,67\n3,0,{2**60}\n3,1,27\n"
    salt = consortium.write("salt.csv", "grain,salt\n0,1\n1,2\n2,3\n")
    nodes[3].ok("submit", "tips", tags, consortium.write("words.csv", words), salt)
    consortium.finish("tips", nodes)
    wanted = [*sorted(text for own in texts for text in own), "\N{REPLACEMENT CHARACTER}" * 2]
    assert mix.read(clients[0], "tips", seed=seeds[0]) == wanted
    assert not seeds[0].exists() and seeds[1].stat().st_mode & 0o077 == 0


def test_no_keys_number_stays_on_a_stack_after_the_night(consortium: Consortium) -> None:
    nodes, keys = consortium.found(), [f"INV{nth}Q" for nth in range(40)]
    rows = "".join(f"{key},{1234567 + 977 * nth}.13\n" for nth, key in enumerate(keys))
    book = consortium.write("book.csv", f"invoice,amount\n{rows}")
    consortium.open("k-1", nodes, ["--program", PROGRAMS / "invoices.tw"])
    each(lambda node: node.ok("submit", "k-1", book), nodes)
    consortium.finish("k-1", nodes)
    each(lambda node: node.json("result", "k-1", "--book", book), nodes)
    start = b"tidewater 1 key" + bytes.fromhex(nodes[0].json("status")["roster"])

    def spellings(key: str) -> list[bytes]:
        """As a word, and as the codec writes it."""
        framed = b"".join(len(it).to_bytes(4) + it.encode() for it in ("k-1", key))
        number = 1 + int.from_bytes(hashlib.sha256(start + framed).digest()[:16]) % (2**60 - 2)
        return [
            number.to_bytes(8, "little"),
            bytes(2 * number >> 7 * nth & 127 | 128 for nth in range(7)),
        ]

    def stacks(pid: int) -> Iterator[bytes]:
        with Path(f"/proc/{pid}/mem").open("rb", 0) as memory:
            for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
                low, high = (int(end, 16) for end in line.split()[0].split("-"))
                if line.split()[1].startswith("rw") and 2040 <= (high - low) >> 10 <= 2060:
                    # Its thread may have ended meanwhile.
                    with suppress(OSError):
                        memory.seek(low)
                        yield memory.read(high - low)

    def are_gone() -> bool:
        seen = b"".join(
            stack for node in nodes if node.process for stack in stacks(node.process.pid)
        )
        assert seen
        return not any(spelling in seen for key in keys for spelling in spellings(key))

    assert soon(are_gone, 20, 2)


def test_only_the_seed_proves_who_wrote_an_anonymous_report(consortium: Consortium) -> None:
    nodes = consortium.found()
    source = nodes[0].ok("program", "example", "reports")
    consortium.open("tips", nodes, ["--program", consortium.write("reports.tw", source)])
    unsalted = consortium.write("unsalted.tw", re.sub(r"(?m)^.*grain.*$", "", source))
    consortium.open("old", nodes, ["--program", unsalted])
    with pytest.raises(InvalidError, match="no input `salt`"):
        mix.submit(Client.from_folder(nodes[0].folder), "old", [], seed=consortium.root / "seed")
    each(lambda node: node.ok("cancel", "old"), nodes)
    texts, seeds = [["One dealer front-runs the fixing."], [], [], []], []
    for node, own in zip(nodes, texts, strict=True):
        mix.submit(Client.from_folder(node.folder), "tips", own, seed=node.folder / "seed")
        seeds.append((node.folder / "seed").read_bytes())
    consortium.finish("tips", nodes)

    def is_proven(bank: int, tables: Sequence[str]) -> bool:
        node, proof = nodes[bank], consortium.root / f"proof-{bank}.json"
        node.ok("receipt", "tips", "--proof", proof)
        books = [f"--book={consortium.write(f'{n}.csv', it)}" for n, it in enumerate(tables)]
        return (
            node.run("verify", proof, "--roster", node.folder / "roster.json", *books).returncode
            == 0
        )

    # The result gives the tags and the words away, also those of a bank that had no report.
    for bank in 0, 1:
        book, guess = (mix.encode(texts[bank], "tips", seed) for seed in (seeds[bank], b"guess"))
        assert is_proven(bank, book)
        assert not is_proven(bank, book[:2]) and not is_proven(bank, [*book[:2], *guess[2:]])


def test_a_published_series_labels_by_its_layout_also_after_a_lost_disk(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, noon = Clock(monkeypatch, consortium.root), (time.time() // 86400 + 1.5) * 86400
    clock.move(noon - 3600)
    alder, *_ = nodes = consortium.found()
    source = (PROGRAMS / "invoices.tw").read_text().replace("secret 1000", "secret 3")
    source = "param floor: integer\n" + source.replace("!= 0", "> floor")
    job = ["--program", consortium.write("own.tw", source)]
    job += ["--table", consortium.write("floor.csv", "floor\n10\n")]
    book = consortium.write("book.csv", "Seller,No,amount\nZenith,INV-7,90.50\nOrbital,8,5.00\n")
    layout, options = consortium.root / "layout.txt", ["--column", "invoice=Seller+No"]
    options += ["--currency", "USD", "--gross", "10..900"]
    alder.ok("layout", "new", book, *job, *options, "--out", layout)
    assert not KEYS.search(layout.read_bytes())
    due = order("invoices", noon, lead_minutes=120, layout=layout)
    each(lambda node: node.ok(*due, *job, "--cold", "--publisher", "alder"), nodes)
    consortium.file(name := utc("invoices-%F", noon), nodes, book)
    clock.move(noon + 60)
    each(lambda node: node.ok("result", name, "--wait"), nodes)
    wanted = "bank,invoice,twice\nalder,Zenith|INV-7,1\nalder,Orbital|8,0\n"
    assert alder.ok("result", name, "--table", "invoices", "--book", book) == wanted
    restore(alder)
    alder.ok("recover", "--key", key_of(alder))
    assert alder.ok("result", name, "--wait", "--table", "invoices", "--book", book) == wanted
