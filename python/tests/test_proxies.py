"""Whatever stands between a client and its node, both clients believe only the node."""

import json
import re
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from datetime import UTC, datetime
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest

from tidewater import Client, TidewaterError, UnavailableError

Answer = tuple[int, str, bytes]
MAINTENANCE = [
    (200, "text/html", b"Maintenance"),
    (200, "", b""),
    (200, "application/json", b'{"status": "maintenance"}'),
    (202, "application/json", b"[]"),
]


def forward(folder: Path, path: str, headers: dict[str, str]) -> Answer:
    with closing(HTTPConnection((folder / "endpoint").read_text().strip(), timeout=60)) as node:
        node.request("GET", path, None, headers)
        reply = node.getresponse()
        return reply.status, reply.headers["Content-Type"], reply.read()


@contextmanager
def proxy(answer: Callable[[str, dict[str, str]], Answer]) -> Iterator[str]:
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def reply(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, kind, body = answer(self.path, dict(self.headers.items()))
            self.send_response(status)
            if kind:
                self.send_header("Content-Type", kind)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = do_PUT = do_DELETE = reply

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def command(folder: Path, url: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    words = ["tidewater", "--folder", folder, "--url", url, *arguments]
    return subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize("answer", MAINTENANCE)
def test_no_command_takes_a_proxys_page_for_success(folders: list[Path], answer: Answer) -> None:
    with proxy(lambda *_: answer) as url:
        for words in [
            "token revoke x",
            "token new x",
            "cancel night",
            "cutoff night",
            "abandon night --withdraw",
            "schedule clear night",
            "roster withdraw",
            "status",
            "results",
        ]:
            done = command(folders[0], url, *words.split())
            assert (done.returncode, done.stdout) == (1, ""), done
            assert "not that of a Tidewater node" in done.stderr


@pytest.mark.parametrize("answer", MAINTENANCE)
def test_no_call_takes_a_proxys_page_for_success(answer: Answer, tmp_path: Path) -> None:
    book, report = tmp_path / "book.csv", tmp_path / "report.csv"
    book.write_text("cell,amount\nx,1\n")
    with proxy(lambda *_: answer) as url:
        node = Client(url, "token")
        calls: list[Callable[[], object]] = [
            lambda: node.revoke_token("x"),
            lambda: node.new_token("x"),
            lambda: node.cancel("night"),
            lambda: node.cut_off("night"),
            lambda: node.extend("night", datetime(2099, 1, 1, tzinfo=UTC)),
            lambda: node.abandon("night", withdraw=True),
            lambda: node.clear_schedule("night"),
            lambda: node.schedule("night"),
            lambda: node.submit("night", book, timeout=60),
            lambda: node.result("night", timeout=60),
            lambda: node.save_report("night", report),
            node.results,
            node.status,
        ]
        for call in calls:
            with pytest.raises(TidewaterError, match="not a Tidewater node's") as failure:
                call()
            assert not isinstance(failure.value, UnavailableError)
    assert not report.exists()


@pytest.mark.parametrize("status", [429, 503])
@pytest.mark.parametrize("code", ["ServiceUnavailable", "forbidden", 7])
def test_a_gateways_refusal_in_our_form_is_waited_out(
    folders: list[Path], status: int, code: object
) -> None:
    asked = 0

    def answer(path: str, headers: dict[str, str]) -> Answer:
        nonlocal asked
        asked += 1
        refusal = json.dumps({"code": code, "message": "come again"}).encode()
        return (
            (status, "application/json", refusal)
            if asked % 3
            else forward(folders[0], path, headers)
        )

    with proxy(answer) as url:
        assert Client(url, (folders[0] / "token").read_text()).status()["bank"] == "alder"
        assert command(folders[0], url, "status").returncode == 0
    assert asked >= 6


def test_the_answers_that_are_expected_are_those_that_the_node_describes(
    folders: list[Path],
) -> None:
    from tidewater._answers import FIELDS, FILES, LISTS, NOTHING

    description = json.loads(forward(folders[0], "/v1/openapi.json", {})[2])

    def required(schema: dict[str, Any]) -> set[str]:
        if "$ref" in schema:
            return required(description["components"]["schemas"][schema["$ref"].split("/")[-1]])
        parts = [*schema.get("oneOf", []), *schema.get("allOf", [])]
        return set(schema.get("required", [])).union(*map(required, parts))

    used = set()
    for path, operations in description["paths"].items():
        for method, operation in operations.items():
            request, answers = f"{method.upper()} {path}", operation["responses"]
            assert ("204" in answers) == bool(re.fullmatch(NOTHING, request)), request
            for pattern in (it for it in [*FILES, *FIELDS, LISTS] if re.fullmatch(it, request)):
                used.add(pattern)
                [(kind, content)] = answers["200"]["content"].items()
                # Generators know a workbook only as bytes.
                is_workbook = (kind, path[-5:]) == ("application/octet-stream", ".xlsx")
                assert is_workbook or kind == FILES.get(pattern, "application/json"), request
                assert FIELDS.get(pattern, set()) <= required(content["schema"]), request
                assert (content["schema"].get("type") == "array") == (pattern == LISTS), request
    assert used == {*FILES, *FIELDS, LISTS}


def test_no_figure_is_in_the_address_that_a_proxy_logs(folders: list[Path], tmp_path: Path) -> None:
    paths: list[str] = []

    def log(path: str, _: dict[str, str]) -> Answer:
        paths.append(path)
        return 400, "application/json", b'{"code": "invalid", "message": "logged"}'

    layout, book = tmp_path / "layout.txt", [("a", 1)]
    layout.write_text("gross = 731946..7319460\n")
    with proxy(log) as url:
        node = Client(url, "token")
        calls: list[Callable[[], object]] = [
            lambda: node.check("night", book, expect_net="731946.28"),
            lambda: node.check("night", book, layout=layout),
            lambda: node.submit("night", book, expect_gross=731946),
            lambda: node.new_layout(book, layout, currency="USD", gross=(731946, 7319460)),
        ]
        for call in calls:
            with pytest.raises(TidewaterError):
                call()
        (file := tmp_path / "book.csv").write_text("cell,amount\na,1\n")
        for option in ["--expect-net=731946.28", f"--layout={layout}"]:
            for words in (["submit", "night"], ["check", "--session=night"]):
                assert "logged" in command(folders[0], url, *words, file, option).stderr
    assert {"check", "submissions", "layout"} <= set(re.split("[/? ]", " ".join(paths)))
    assert not any("731946" in path for path in paths)


def test_a_busy_node_is_not_asked_again_after_the_timeout() -> None:
    asked: list[str] = []

    def busy(path: str, _: dict[str, str]) -> Answer:
        asked.append(path)
        return 503, "application/json", b'{"code": "unavailable", "message": "catching up"}'

    with proxy(busy) as url, pytest.raises(UnavailableError):
        Client(url, "token").wait("monday", timeout=0)
    assert len(asked) == 1


def test_a_review_names_the_tables_and_the_terms_that_it_has_read() -> None:
    asked: list[str] = []

    def answer(path: str, _: dict[str, str]) -> Answer:
        asked.append(path)
        if "/review" in path:
            return 204, "", b""
        read = {"publication": {"digest": "d1"}, "terms": "t1", "files": {}, "differences": []}
        return 200, "application/json", json.dumps(read).encode()

    with proxy(answer) as url:
        Client(url, "token").review("n", 1, timeout=5)
    assert "/review?digest=d1&terms=t1" in asked[-1]
