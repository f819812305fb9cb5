"""A client that a generator makes from the node's own description."""

import importlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, build_opener

import pytest


def url(folder: Path) -> str:
    return "http://" + (folder / "endpoint").read_text().strip()


def schemas(value: object) -> Iterator[dict[str, Any]]:
    if isinstance(value, dict):
        yield value
        value = list(value.values())
    if isinstance(value, list):
        for part in value:
            yield from schemas(part)


def test_a_generated_client_runs_a_night(
    folders: list[Path], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with build_opener(ProxyHandler({})).open(url(folders[0]) + "/v1/openapi.json") as answer:
        description = answer.read()
    objects = [own for own in schemas(json.loads(description)) if own.get("type") == "object"]
    assert all(own.keys() & {"properties", "additionalProperties"} for own in objects)
    (tmp_path / "api.json").write_bytes(description)
    options = ["--path", "api.json", "--meta", "none", "--output-path", "made", "--fail-on-warning"]
    subprocess.run(["openapi-python-client", "generate", *options], cwd=tmp_path, check=True)
    monkeypatch.syspath_prepend(tmp_path)
    made, models = importlib.import_module("made"), importlib.import_module("made.models")

    def call(folder: Path, operation: str, **arguments: object) -> Any:
        token = (folder / "token").read_text().strip()
        with made.AuthenticatedClient(
            url(folder), token, httpx_args={"trust_env": False}
        ) as client:
            endpoint = importlib.import_module(f"made.api.default.{operation}")
            answer = endpoint.sync_detailed(client=client, **arguments)
        assert answer.status_code < 300, answer.content
        return answer.parsed

    catalogue = models.TextFile(name="c.csv", text="cell,group,limit\nx,g,1\n")
    clearing = models.Clearing(catalogue=catalogue, disclose=models.Disclosure.CELLS)
    program = models.ClearingProgram(clearing)
    book = models.FilesBook([models.TextFile(name="b.csv", text="cell,amount\nx,0.25\n")])
    for folder in folders:
        call(folder, "approve", body=models.SessionRequest("made", program))
    for folder in folders:
        submitted = call(folder, "submit", name="made", body=book)
        assert submitted.book.totals[0].net == "0.25"
        accepted = call(folder, "submission", name="made", version=submitted.version, wait_s=60)
        assert accepted.receipt.statement.session == "made"
    for folder in folders[:3]:
        call(folder, "cut_off", name="made")
    call(folders[0], "progress", name="made", until=models.Milestone.DELIVERED, wait_s=120)

    assert call(folders[0], "tables", name="made")["cells"].rows[0]["net"] == "1.00"
    assert call(folders[0], "report", name="made", show=models.Show.ALL).rows[0].own == "0.25"
    assert call(folders[0], "evidence", name="made").proposal.job.params["limit"] == ["100"]
    for operation in ("overview", "columns", "outcome", "certificate", "private", "proof"):
        assert call(folders[0], operation, name="made")
    for operation in ("status", "results", "rosters", "audit"):
        assert call(folders[0], operation)
