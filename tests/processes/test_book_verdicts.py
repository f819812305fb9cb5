"""The one answer on whether a book counts."""

import json
import time
from typing import Any

import pytest
from codes import REFUSED
from consortium import PATIENCE, Consortium, Node, order, soon, utc
from releases import LAST_RELEASE
from steps import HOUR, call, everyone, restore
from test_night import Job

import tidewater


class Filed:
    """A book that a token which may only file has sent."""

    def __init__(self, node: Node, token: str, night: str, amount: str, revision: int = 1) -> None:
        path, book = f"/v1/sessions/{night}/submissions", f"cell,amount\nacme/fx,{amount}\n"
        status, text = call(node, token, "POST", f"{path}?revision={revision}", book)
        assert status == 200, text
        saved = json.loads(text)
        self.node, self.token = node, token
        self.path = f"{path}/{saved['version']}/verdict?id={saved['id']}"

    def answer(self, until: str = "result") -> dict[str, Any]:
        return dict(json.loads(call(self.node, self.token, "GET", f"{self.path}&until={until}")[1]))

    def comes_to(self, *verdict: str | None, until: str = "result") -> None:
        def said() -> tuple[object, ...]:
            return tuple(map(self.answer(until).get, ["verdict", "reason", "next"]))

        assert soon(lambda: said() == verdict, PATIENCE), self.answer(until)


def test_each_book_gets_its_verdict_also_after_a_lost_disk(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    token = alder.token("file").read_text().strip()
    consortium.open("monday", [alder])
    draft = Filed(alder, token, "monday", "111.00")
    draft.comes_to("pending", "receipt", "wait")
    consortium.open("monday", others)
    draft.comes_to("pending", "result", "stop", until="receipt")
    draft.comes_to("pending", "result", "wait")
    final = Filed(alder, token, "monday", "222.00", 2)
    final.comes_to("pending", "result", "wait")
    consortium.file("monday", others)
    consortium.finish("monday", nodes)
    final.comes_to("counted", None, "stop")
    draft.comes_to("not-counted", "corrected", "stop")
    assert draft.answer()["refusal"]["revision"] == 2

    consortium.open("tuesday", nodes)
    cancelled = Filed(alder, token, "tuesday", "333.00")
    cancelled.comes_to("pending", "result", "wait")
    everyone(nodes, "cancel", "tuesday")
    cancelled.comes_to("not-counted", "cancelled", "stop")

    restore(alder)
    final.comes_to("counted", None, "stop")
    draft.comes_to("unknown", "lost", "resend")
    cancelled.comes_to("not-counted", "cancelled", "stop")


def test_a_book_has_one_record(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    cutoff = time.time() + HOUR
    everyone(nodes, *order("night", cutoff, 120), *consortium.clearing)
    job = ["--token-file", alder.token("file"), "submit", utc("night-%F", cutoff)]
    for _ in range(2):
        alder.ok(*job, consortium.book("300.00"), "--key", "ab" * 16)
    records = tidewater.Client.from_folder(alder.folder)._line.ask("GET", "/v1/records")
    assert sum(record["kind"] == "notes" for record in records) == 1


@pytest.mark.parametrize("client", ["command", "python"])
def test_a_job_of_this_release_runs_before_the_switch(consortium: Consortium, client: str) -> None:
    consortium.binary = LAST_RELEASE
    alder, *others = nodes = consortium.found()
    consortium.open("monday", nodes)
    host, port = alder.endpoint()
    remote = Node(consortium.root / "host", "tidewater")
    options: list[object] = ["--session", "monday"]
    if client == "command":
        options += ["--url", f"http://{host}:{port}", "--token-file", alder.folder / "token"]
    node = remote if client == "command" else alder
    draft = Job(client, node, consortium.book("111.00"), *options)
    draft.awaits_the_result()
    final = Job(client, node, consortium.book("222.00"), *options, "--revision", 2)
    assert soon(lambda: "Revision 2" in alder.run("receipt", "monday").stdout, PATIENCE)
    consortium.file("monday", others)
    consortium.finish("monday", nodes)
    draft.ends(REFUSED, "taken")
    assert final.ends(0).saved("receipt.json")["statement"]["revision"] == 2
