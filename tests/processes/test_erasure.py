"""Markers are planted, and sought in every folder, log, metric and error after each erasure."""

import base64
import uuid
from contextlib import suppress
from pathlib import Path

from consortium import PATIENCE, Consortium, Node, soon, start
from steps import call, everyone, program, secret_of
from test_recovery import key_of, private_rows, rotate_and_erase, salt_in

PRIVATE = """input x: integer in 0 .. 100000000000
output all.total: integer = sum(x, bank)
private output own.thrice[bank]: integer = 3 * x
"""
Marker = list[bytes]


def figure(text: str) -> Marker:
    """A figure as it is written, as the store encodes it, and as a plain integer."""
    units = int(text.replace(".", ""))
    *low, high = ((2 * units >> at) & 0x7F for at in range(0, units.bit_length() + 1, 7))
    stored = bytes([*(byte | 0x80 for byte in low), high])
    return [text.encode(), str(units).encode(), stored, units.to_bytes(8, "little")]


def secret(digits: str) -> Marker:
    raw = bytes.fromhex(digits)
    return [digits.encode(), raw, base64.b64encode(raw)]


class Search:
    def __init__(self, nodes: list[Node]) -> None:
        self.nodes = nodes
        self.errors = ""

    def run(self, node: Node, status: int, *arguments: object) -> None:
        done = node.answer(*arguments)
        assert done.returncode == status, done
        self.errors += done.stderr

    def places(self, marker: Marker) -> set[str]:
        texts = [("errors", self.errors.encode())]
        for node in self.nodes:
            for page in ["/metrics", "/v1/status", "/v1/audit"]:
                texts.append((page, call(node, secret_of(node), "GET", page)[1].encode()))
            for path in [node.log, *node.folder.rglob("*")]:
                # It is no file, or has just been erased.
                with suppress(OSError):
                    place = Path(*path.relative_to(node.folder.parent).parts[:2])
                    texts.append((str(place), path.read_bytes()))
        return {place for place, text in texts if any(form in text for form in marker)}

    def await_erased(self, **markers: Marker) -> None:
        def left() -> dict[str, set[str]]:
            return {name: at for name, it in markers.items() if (at := self.places(it))}

        assert soon(lambda: not left(), PATIENCE / 2, 1), left()


def test_no_marker_outlasts_its_erasure(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    search, on_disk = Search(nodes), {"alder/data"}
    token, key = alder.token("file"), uuid.uuid4().hex

    def file(night: str, book: Path, status: int = 0, revision: int = 1) -> None:
        options = ["--key", key, "--revision", revision]
        search.run(alder, status, "--token-file", token, "submit", night, book, *options)

    def salt(night: str) -> Marker:
        alder.ok("receipt", night, "--proof", proof := consortium.root / "proof.json")
        return secret(salt_in(proof))

    draft, counted, cancelled, late = "918273645.19", "827364519.28", "736451928.37", "645192837.46"
    consortium.open("monday", nodes)
    file("monday", consortium.write("bad.csv", f"cell,amount\nacme/fx,{late}x\n"), status=2)
    file("monday", consortium.book(draft).rename(consortium.root / "draft.csv"))
    first_salt = salt("monday")
    assert search.places(figure(draft)) == search.places(first_salt) == on_disk
    file("monday", consortium.book(counted).rename(consortium.root / "book.csv"), revision=2)
    consortium.file("monday", others)
    consortium.finish("monday", nodes)
    file("monday", consortium.book(late).rename(consortium.root / "late.csv"), 4, revision=3)
    search.await_erased(draft=figure(draft), refused=figure(late))

    consortium.open("tuesday", nodes)
    file("tuesday", consortium.book(cancelled).rename(consortium.root / "book.csv"))
    assert search.places(figure(cancelled)) == on_disk
    everyone(nodes[:3], "cancel", "tuesday")
    search.await_erased(cancelled=figure(cancelled))

    consortium.open("private", nodes, program(consortium, PRIVATE))
    file("private", consortium.write("own.csv", "x\n51928374655\n"))
    assert search.places(figure("51928374655")) == on_disk
    consortium.file("private", others, consortium.write("x.csv", "x\n5\n"))
    consortium.finish("private", nodes)
    output = str(3 * 51928374655)
    assert output in (private_rows(alder, "private") or "")
    search.await_erased(book=figure("51928374655"))

    seed = secret(next((alder.folder / "keys").glob("*.key")).read_text().strip()[-64:])
    assert search.places(seed) == {"alder/keys"}
    rotate_and_erase(consortium, alder, nodes)
    search.await_erased(retired_key=seed)

    search.run(alder, 0, "recover", "--key", key_of(alder))
    kept = {"book": figure(counted), "salt": salt("monday"), "output": figure(output)}
    assert {name: search.places(it) for name, it in kept.items()} == dict.fromkeys(kept, on_disk)
    alder.kill()
    alder.configure(keep_results='"1s"')
    start([alder])
    search.await_erased(
        **kept,
        drafts_salt=first_salt,
        books_key=secret(key),
        token=[token.read_bytes().strip()],
        recovery_key=[key_of(alder).read_bytes().split()[-1]],
    )
    assert search.places([secret_of(alder).encode()]) == {"alder/token"}


def test_a_leaver_erases_what_it_has_recovered(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    search, draft, counted = Search([alder]), "918273645.19", "827364519.28"
    consortium.open("monday", nodes)
    for revision, amount in enumerate([draft, counted], 1):
        book = consortium.book(amount).rename(consortium.root / "book.csv")
        alder.ok("submit", "monday", book, "--revision", revision)
    alder.lose_disk()
    consortium.file("monday", others)
    consortium.finish("monday", others)
    consortium.replace(alder, "elm", others)
    alder.start()
    alder.ok("result", "monday", "--wait")
    alder.ok("recover", "--key", key_of(alder))
    assert soon(lambda: search.places(figure(counted)) == {"alder/data"}, PATIENCE)
    search.await_erased(draft=figure(draft))
    alder.kill()
    alder.configure(keep_results='"1s"')
    alder.start()
    assert soon(lambda: "no longer kept" in alder.run("result", "monday").stderr, PATIENCE)
    search.await_erased(book=figure(counted))
