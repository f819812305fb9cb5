"""One node's own troubles."""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from consortium import Consortium, order, soon, utc
from expected import expect
from releases import shim
from steps import HOUR, await_caught_up, call, paused

from tidewater import Client, UnavailableError


def test_submit_keeps_its_timeout_when_the_node_hangs(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    assert alder.process
    alder.process.send_signal(signal.SIGSTOP)
    submit = alder.command("submit", "monday", consortium.book("1.00"), "--timeout", 3)
    with subprocess.Popen(submit) as job:
        ended = soon(lambda: job.poll() is not None, 40)
        job.kill()
    expect(ended, "a timeout of 3 s has not ended the command after 40 s")

    began = time.monotonic()
    with pytest.raises(UnavailableError):
        Client.from_folder(alder.folder).submit("monday", consortium.book("1.00"), timeout=3)
    assert time.monotonic() - began < 40


def test_submit_gives_a_node_that_hangs_only_10_s_more(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    assert alder.process
    alder.process.send_signal(signal.SIGSTOP)
    began = time.monotonic()
    assert alder.run("submit", "monday", consortium.book("1.00"), "--timeout", 3).returncode == 3
    expect(time.monotonic() - began < 20, "a timeout of 3 s took over 20 s")


def test_both_nodes_with_one_key_are_told(consortium: Consortium) -> None:
    dogwood = consortium.found()[-1]
    twin = consortium.adopt("twin")
    shutil.copytree(dogwood.folder, twin.folder, ignore=shutil.ignore_patterns("data", "*.sock"))
    address = f'"{consortium.free_address()}"'
    twin.configure(listen=address, api=address)
    twin.start()

    def untold() -> list[str]:
        return [n.folder.name for n in [dogwood, twin] if not n.json("status")["twin_seen_by"]]

    expect(soon(lambda: not untold(), 100), f"not told: {untold()}")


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
    status = alder.json("status")
    assert status["readiness"] == "active" and "check its disk" in status["stall"]["reason"]
    assert "check its disk" in alder.run("doctor").stdout
    hung.unlink()
    assert await_caught_up(alder)
    assert call(alder, "", "GET", "/readyz")[0] == 200


def test_pythons_night_keeps_its_timeout_when_the_node_hangs(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    alder.ok(*order("n", cutoff := time.time() + 6 * HOUR, 60), *consortium.clearing)
    night, book = Client.from_folder(alder.folder).night, consortium.book("300.00")
    name, out = utc("n-%F", cutoff), consortium.root / "out"
    with ThreadPoolExecutor() as pool:
        job = pool.submit(night, "n", book, out=out, session=name, timeout=8)
        time.sleep(2)
        with paused(alder):
            assert isinstance(job.exception(100), UnavailableError | TimeoutError)
