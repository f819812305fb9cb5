"""What a bank's daily job is told, and what it saves."""

import http.client
import http.server
import json
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest
from clock import Clock, before_noon
from codes import INVALID, REFUSED, TIMEOUT, UNAVAILABLE
from consortium import BANKS, LAYOUT, PATIENCE, Consortium, Node, each, order, soon, start, utc
from relay import relayed
from releases import shim
from steps import DAY, HOUR, await_leaving, call, everyone, rows, running, secret_of
from test_recovery import key_of, recover, rotate_and_erase, wipe

import tidewater


def daily_job(consortium: Consortium, *more: object) -> list[object]:
    return ["night", "night", consortium.book("300.00"), "--out", consortium.root / "out", *more]


@pytest.mark.parametrize("event", ["lost disk", "cleared order", "leaving"])
def test_the_job_of_a_book_that_counted_never_exits_4(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, event: str
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, *others = nodes = consortium.found()
    everyone(nodes, *order("night", noon, 120), *consortium.clearing)
    consortium.file(night := utc("night-%F", noon), others)
    with running(alder, *(job := daily_job(consortium))):
        assert soon((consortium.root / "out" / "receipt.json").exists, PATIENCE)
    clock.set(noon + 1, nodes)
    alder.ok(*job)

    def in_python(timeout: float) -> tidewater.Night:
        client, out = tidewater.Client.from_folder(alder.folder), consortium.root / "out"
        return client.night(
            "night", consortium.book("300.00"), out=out, session=night, timeout=timeout
        )

    if event == "lost disk":
        wipe(alder)
        shutil.rmtree(consortium.root / "out")
        alder.ok("result", night, "--wait")
        job += ["--session", night, "--layout", LAYOUT]
    elif event == "cleared order":
        alder.ok("schedule", "clear")
    else:
        consortium.replace(alder, "elm", nodes)
        await_leaving(alder)
        job += ["--session", night]
    if event == "lost disk":
        assert soon(lambda: "recover" in alder.run(*job, "--timeout", 2).stderr, PATIENCE)
        assert alder.run(*job, "--timeout", 2).returncode in (UNAVAILABLE, TIMEOUT)
        with pytest.raises((tidewater.NotYetError, TimeoutError)):
            in_python(2)
        recover(alder)
    elif event == "cleared order":
        done = alder.answer(*job)
        assert done.returncode == INVALID and night in done.stderr, done
        job += ["--session", night]
    alder.ok(*job)
    assert in_python(PATIENCE).session == night


def test_a_counted_books_job_succeeds_after_a_crash_and_a_new_key(consortium: Consortium) -> None:
    with relayed(consortium) as relay:
        alder, *others = nodes = consortium.found()
        consortium.open("monday", nodes)
        consortium.file("monday", others)
        # The others then accept the book well before its own node hears of that.
        relay.delays = {(sender, "alder"): 2.5 for sender in BANKS}
        alder.ok("submit", "monday", book := consortium.book("111.00"), "--no-wait")
        assert soon(lambda: "alder" in others[0].session("monday")["filed"], PATIENCE, 0.02)
        alder.kill()
        relay.delays = {}
        consortium.finish("monday", others)
        roster = consortium.rotate(others[0], others)
        alder.start()
        alder.ok("roster", "wait", roster)
        assert {"bank": "alder", "status": "counted"} in rows(alder, "monday", "contributors")
        assert alder.json("submit", "monday", book)["receipt"] is None
        out = consortium.root / "out"
        alder.ok("night", "night", book, "--session", "monday", "--out", out)
        alder.ok("verify", out)
        filed = tidewater.Client.from_folder(alder.folder).night(
            "night", book, out=out, session="monday"
        )
        assert "outcome" in filed.submission.receipt["statement"]
        assert not (out / "receipt.json").exists()
        alder.ok("receipt", "monday", "--out", out / "receipt.json")
        alder.ok("verify", out)


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_book_whose_job_exited_4_does_not_count(
    consortium: Consortium, is_restored: bool
) -> None:
    alder, birch, *passers = consortium.found()
    setting = [*order("night", cutoff := time.time() + 25), *consortium.clearing]
    everyone(passers, *setting)
    everyone(passers, "cancel", night := utc("night-%F", cutoff))
    everyone([alder, birch], *setting)
    if is_restored:
        alder.run(*daily_job(consortium, "--session", night, "--timeout", 5))
        alder.back_up()
        start([alder])
    done = alder.answer(*daily_job(consortium, "--session", night))
    assert done.returncode == REFUSED, done
    if is_restored:
        alder.lose_disk()
        start([alder])
    everyone(passers, "approve", night, "--proposed-by", "alder", "--revision", 2, "--yes")
    consortium.file(night, passers)
    assert not soon(lambda: "alder" in birch.session(night).get("filed", ["alder"]), 5)
    consortium.file(night, [birch])
    everyone([birch, *passers], "cutoff", night, "--revision", 2)
    assert {"bank": "alder", "status": "absent"} in rows(birch, night, "contributors")


def test_a_keyed_repeat_is_not_taken_after_a_new_key_and_a_lost_disk(
    consortium: Consortium,
) -> None:
    alder, *others = nodes = consortium.found()
    token, book = alder.token("file").read_text().strip(), consortium.book("111.00").read_text()

    def send(key: str = "5a") -> tuple[int, str]:
        path = "/v1/sessions/monday/submissions"
        return call(alder, token, "POST", path, book, Idempotency_Key=key * 16)

    consortium.open("monday", nodes)
    assert soon(lambda: send()[0] == 200, PATIENCE)
    assert soon(lambda: alder.run("receipt", "monday").returncode == 0, PATIENCE)
    consortium.file("monday", others)
    consortium.finish("monday", nodes)
    rotate_and_erase(consortium, alder, nodes)
    wipe(alder)
    recover(alder)
    assert soon(lambda: send()[0] != 503, PATIENCE)
    assert send()[0] == 200
    assert '"taken"' in send("6b")[1], "another key lets nobody guess"


@pytest.mark.parametrize("command", ["result", "night"])
def test_no_file_of_another_night_stays_in_the_folder(consortium: Consortium, command: str) -> None:
    alder, *others = nodes = consortium.found()
    out = consortium.root / "out"
    consortium.open("night-1", nodes)
    consortium.file("night-1", others)
    with running(alder, *daily_job(consortium, "--session", "night-1", "--layout", LAYOUT)) as job:
        assert soon((out / "receipt.json").exists, PATIENCE)
        consortium.finish("night-1", nodes)
        assert job.wait(PATIENCE) == 0
    first = (report := out / "report.json").read_text()
    consortium.night("night-2", nodes)
    if command == "result":
        alder.ok("result", "night-2", "--out", out)
    else:
        alder.run("night", "night", consortium.root / "none.csv", "--session=night-2", "--out", out)
    assert not report.exists() or report.read_text() != first, "the report of night-1 stays"


def test_a_crash_in_a_correction_leaves_one_of_the_two_books(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *others = consortium.found()
    alder.kill()
    monkeypatch.setenv("LD_PRELOAD", str(shim(consortium.root)))
    monkeypatch.setenv("HUNG", str(hung := consortium.root / "hung"))
    start([alder])
    consortium.open("monday", [alder])
    alder.ok("submit", "monday", consortium.book("111.00"), "--no-wait")
    time.sleep(2)
    hung.symlink_to("/engine")
    with running(alder, "correct", "monday", consortium.book("222.00"), "--no-wait") as job:
        assert not soon(lambda: job.poll() is not None, 4)
    alder.kill()
    hung.unlink()
    start([alder])
    consortium.open("monday", others)
    consortium.file("monday", others)
    assert soon(lambda: "alder" in alder.session("monday")["filed"], PATIENCE), (
        "neither book is dealt"
    )


def test_a_correction_without_a_receipt_refuses_no_job(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    book, out = consortium.book("300.00"), consortium.root / "out"
    job = daily_job(consortium, "--session", "monday")
    consortium.open("monday", nodes)
    consortium.file("monday", nodes, book)
    each(Node.kill, others)
    correction = alder.run("correct", "monday", consortium.book("400.00"), "--timeout", 1)
    assert correction.returncode == TIMEOUT, correction
    assert soon(lambda: alder.json("receipt", "monday")["later"], PATIENCE)
    assert alder.run(*job, "--timeout", 2).returncode in (TIMEOUT, UNAVAILABLE)
    client = tidewater.Client.from_folder(alder.folder)
    with pytest.raises((TimeoutError, tidewater.UnavailableError)):
        client.night("night", book, out=out, session="monday", timeout=2)
    with running(alder, *job) as rerun:
        alder.kill()
        start(others)
        consortium.finish("monday", others)
        alder.start()
        assert rerun.wait(PATIENCE) == 0


@pytest.mark.parametrize("by", ["command", "python"])
def test_a_job_ends_with_its_receipt_beside_the_last_nights_job(
    consortium: Consortium, by: str
) -> None:
    alder, *others = nodes = consortium.found()
    book, out = consortium.book("300.00"), consortium.root / "out"
    consortium.night("monday", nodes)
    consortium.open("tuesday", nodes)
    client = tidewater.Client.from_folder(alder.folder)
    jobs: dict[str, Callable[[], object]] = {
        "command": lambda: alder.ok(*daily_job(consortium, "--session", "tuesday")),
        "python": lambda: client.night("night", book, out=out, session="tuesday", timeout=PATIENCE),
    }
    with ThreadPoolExecutor() as pool:
        job = pool.submit(jobs[by])
        assert soon((out / "receipt.json").exists, PATIENCE)
        alder.ok("result", "monday", "--out", out)
        assert not (out / "receipt.json").exists()
        consortium.file("tuesday", others)
        consortium.finish("tuesday", nodes)
        job.result()
    assert "tuesday" in (out / "receipt.json").read_text()


def test_a_leaver_repeats_its_counted_book_after_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, book=(book := consortium.book("300.00")))
    consortium.replace(alder, "elm", nodes)
    await_leaving(alder)
    key_of(alder)
    alder.lose_disk()
    alder.start()
    await_leaving(alder)
    recover(alder)
    alder.ok("submit", "monday", book)
    assert alder.answer("submit", "monday", consortium.book("301.00")).returncode == REFUSED


def test_no_job_denies_a_counted_book_once_its_result_is_discarded(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, book=(book := consortium.book("300.00")))
    alder.kill()
    alder.configure(keep_results='"1s"')
    start([alder])
    assert soon(lambda: "no longer kept" in alder.run("result", "monday").stderr, PATIENCE)
    for job in (["submit", "monday", book], daily_job(consortium, "--session", "monday")):
        done = alder.answer(*job)
        assert (done.returncode, "may count" in done.stderr) == (1, True), done
        assert alder.answer(*job, "--revision", 2).returncode == REFUSED
    client = tidewater.Client.from_folder(alder.folder)
    with pytest.raises(tidewater.TidewaterError) as doubt:
        client.night("night", book, out=consortium.root / "out", session="monday")
    assert doubt.type is tidewater.TidewaterError


@contextmanager
def proxy(node: Node, before: Callable[[str, str], object]) -> Iterator[str]:
    """Gives an address of the node's. It passes each request on that `before` does not answer."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if answer := before(self.command, self.path):
                status = 404 if "code" in answer else 200
                kind, content = "application/json", json.dumps(answer).encode()
            else:
                with closing(http.client.HTTPConnection(*node.endpoint())) as line:
                    line.request(self.command, self.path, body, dict(self.headers))
                    reply = line.getresponse()
                    status, kind, content = (
                        reply.status,
                        reply.headers["Content-Type"],
                        reply.read(),
                    )
            self.send_response(status)
            self.send_header("Content-Type", kind)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        def do_GET(self) -> None:
            self.do_POST()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_a_book_that_is_lost_again_and_again_keeps_its_timeout(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.open("monday", nodes)
    book = consortium.book("300.00")
    lost = dict.fromkeys(["reason", "refusal", "submission"], None)
    lost |= {"verdict": "unknown", "next": "resend"}
    with proxy(alder, lambda _, path: "/verdict" in path and lost) as url:
        assert (
            alder.run("submit", "monday", book, "--url", url, "--timeout", 2).returncode == TIMEOUT
        )
        with pytest.raises(TimeoutError):
            tidewater.Client(url, secret_of(alder)).submit("monday", book, timeout=2)


def test_a_job_that_awaits_a_correction_heeds_no_refusal_but_its_books(
    consortium: Consortium,
) -> None:
    """A node that has just been restored may not know the session for a moment."""
    alder, *others = nodes = consortium.found()
    consortium.open("monday", nodes)
    consortium.file("monday", nodes, book := consortium.book("300.00"))
    alder.back_up()
    start([alder])
    each(Node.kill, others)
    alder.ok("correct", "monday", consortium.book("400.00"), "--no-wait")
    asked: list[str] = []
    refusals = [{"code": "not-found", "message": "there is no such session"}]

    def before(_: str, path: str) -> object:
        asked.append(path)
        return path.partition("?")[0] == "/v1/sessions/monday" and refusals and refusals.pop()

    with (
        proxy(alder, before) as url,
        running(alder, *daily_job(consortium, "--session", "monday", "--url", url)) as job,
    ):
        assert soon(lambda: len(asked) > 1, PATIENCE)
        repeat = alder.run("submit", "monday", book, "--no-wait")
        alder.lose_disk()
        start(others)
        consortium.finish("monday", others)
        alder.start()
        assert job.wait(PATIENCE) == 0 and not refusals
    assert repeat.returncode == UNAVAILABLE, repeat


def test_submit_denies_no_counted_book_after_a_lost_disk(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes, book=(book := consortium.book("300.00")))
    wipe(alder)
    alder.ok("result", "monday", "--wait")
    assert alder.run("submit", "monday", book, "--timeout", 2).returncode == UNAVAILABLE
    recover(alder)
    alder.ok("submit", "monday", book)
    assert alder.answer("submit", "monday", consortium.book("301.00")).returncode == REFUSED


def test_a_leavers_revoke_ends_no_later_token(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    alder.token("read").unlink()
    alder.ok(*(revoke := ["token", "revoke", "weak", "--revision"]), 1)
    read = ["results", "--token-file", alder.token("read", revision=2)]
    consortium.replace(alder, "elm", nodes)
    await_leaving(alder)
    assert alder.answer(*revoke, 1).returncode == REFUSED
    alder.ok(*read)
    alder.ok(*revoke, 2)
    assert alder.answer(*read).returncode == REFUSED


@pytest.mark.parametrize("days", [-1, 1])
def test_a_wrong_clock_gives_a_job_no_other_days_night(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch, days: int
) -> None:
    _, noon = before_noon(monkeypatch, consortium.root, days=2)
    alder, *_ = nodes = consortium.found()
    everyone(nodes, *order("night", noon, 120), *consortium.clearing)
    everyone(nodes, "watch", night := utc("night-%F", noon), "--until", "open")
    assert soon(lambda: alder.session(night).get("approved"), PATIENCE)
    (own := consortium.root / "own-clock").mkdir()
    Clock(monkeypatch, own).set(noon - HOUR + days * DAY, [alder])
    receipt = consortium.root / "out" / "receipt.json"
    with running(alder, *daily_job(consortium)) as job:
        assert soon(lambda: receipt.exists() or job.poll() is not None, PATIENCE)
    assert night in receipt.read_text()


def test_a_clock_that_is_weeks_ahead_ends_no_job_before_its_night(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    alder, *_ = consortium.found()
    alder.ok(*order("night", cutoff := time.time() + HOUR), *consortium.clearing)
    Clock(monkeypatch, consortium.root).set(time.time() + 30 * DAY, [alder])
    submit = ["submit", utc("night-%F", cutoff), consortium.book("300.00"), "--no-wait"]
    assert soon(lambda: "approves it at" in alder.run(*submit).stderr, 60)
    assert alder.run(*submit).returncode == UNAVAILABLE


def test_votes_that_cancel_no_open_night_withdraw_no_book_at_a_change_of_roster(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, cutoff = Clock(monkeypatch, consortium.root), time.time() + HOUR
    alder, birch, *doubters = nodes = consortium.found()
    nights = [f"night-{number}" for number in range(5)]
    for night in nights:
        consortium.open(night, nodes, [*consortium.clearing, "--cutoff", utc("%FT%TZ", cutoff)])
        everyone(nodes, "watch", night, "--until", "open")
        everyone(doubters, "cancel", night)
    clock.set(cutoff + 60, nodes)
    client, book = tidewater.Client.from_folder(birch.folder), consortium.book("300.00")

    def files_at_a_change(night: str) -> None:
        old, out = birch.json("status")["roster"], consortium.root / night

        def is_near() -> bool:
            try:
                status = client.status()
            except tidewater.UnavailableError:
                return True
            return (status["handover"] or {}).get("stage") == "proposed" or status["roster"] != old

        with ThreadPoolExecutor() as pool:
            change = pool.submit(consortium.rotate, alder, nodes)
            assert soon(is_near, PATIENCE, 0.005)
            with running(birch, "night", "n", book, "--session", night, "--out", out) as job:
                assert soon(lambda: (out / "receipt.json").exists() or job.poll(), PATIENCE)
                consortium.file(night, [alder, *doubters], book)
                assert job.wait(PATIENCE) == 0
            change.result()

    # The night is unopened for only a moment.
    for night in nights:
        files_at_a_change(night)


def test_a_job_waits_for_the_terms_that_a_lost_disk_had_approved(consortium: Consortium) -> None:
    alder, *others = nodes = consortium.found()
    consortium.open("monday", [alder])
    wipe(alder)
    early = alder.run("submit", "monday", consortium.book("300.00"), "--no-wait")
    assert early.returncode == UNAVAILABLE and "tidewater recover" in early.stderr, early
    with running(alder, *daily_job(consortium, "--session", "monday")) as job:
        recover(alder)
        consortium.open("monday", others)
        consortium.file("monday", others)
        assert soon((consortium.root / "out" / "receipt.json").exists, PATIENCE)
        consortium.finish("monday", nodes)
        assert job.wait(PATIENCE) == 0


def test_a_leaver_that_lacks_its_last_result_denies_no_night(
    consortium: Consortium, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, noon = before_noon(monkeypatch, consortium.root)
    alder, *_ = nodes = consortium.found()
    everyone(nodes, *order("night", noon, 120), *consortium.clearing)
    consortium.file(night := utc("night-%F", noon), nodes)
    clock.move(noon + 60)
    alder.ok("result", night, "--wait")
    members = consortium.replace(alder, "elm", nodes)
    await_leaving(alder)
    each(Node.kill, members)
    alder.lose_disk()
    alder.start()
    done = alder.answer(*daily_job(consortium, "--timeout", 30))
    assert done.returncode == INVALID and "name the session" in done.stderr, done


def test_another_name_of_a_result_does_not_deny_the_book_that_counted(
    consortium: Consortium,
) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    for name in [f"monday@{alder.json('status')['roster'][:8]}", "latest"]:
        done = alder.answer(*daily_job(consortium, "--session", name))
        assert done.returncode == INVALID and '"monday"' in done.stderr, done


def test_pythons_job_takes_a_revoked_token_for_no_word_on_its_book(consortium: Consortium) -> None:
    alder, *_ = consortium.found()
    host, port = alder.endpoint()
    client = tidewater.Client(f"http://{host}:{port}", alder.token("file").read_text())
    alder.ok("token", "revoke", "weak")
    with pytest.raises(tidewater.TidewaterError) as failure:
        client.night("night", consortium.book("300.00"), out=consortium.root / "out", timeout=30)
    assert type(failure.value) is tidewater.TidewaterError


def test_a_name_with_its_roster_keeps_its_own_nights_files(consortium: Consortium) -> None:
    alder, *_ = nodes = consortium.found()
    consortium.night("monday", nodes)
    alder.ok(*daily_job(consortium, "--session", "monday"))
    name, out = f"monday@{alder.json('status')['roster'][:8]}", consortium.root / "out"
    saved = set(out.iterdir())
    alder.ok("result", name, "--out", out)
    assert set(out.iterdir()) == saved
    tidewater.Client.from_folder(alder.folder).save_result(name, out)
    assert set(out.iterdir()) == saved
