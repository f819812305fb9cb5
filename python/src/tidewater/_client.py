"""The client of a node's HTTP API."""

from __future__ import annotations

import json
import math
import time
import uuid
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import date, datetime
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self, TypeAlias, Unpack
from urllib.parse import quote, urlencode

from ._control import Control
from ._errors import (
    CatalogueWarning,
    InvalidError,
    NotYetError,
    RefusedError,
    TidewaterError,
    UnavailableError,
)
from ._files import BookReading, Data, File, layout_text, load, load_book
from ._http import RETRY_S, Line, error_of, persist, safe_address, trusting
from ._jobs import Job, describe_job, describe_night, describe_tables
from ._night import DailyJob
from ._saving import Part, StrPath, replace_result, replace_terms, save
from ._sending import Sending
from ._spelling import spell
from ._values import Night, Report, Result, Submission, Totals, read_report, read_table, read_totals

Show: TypeAlias = Literal["breaches", "current", "own", "changes", "groups", "all"]
Json: TypeAlias = dict[str, Any]

_UNSEALED = ("approving", "open")


class Client(Control):
    """A bank's own node. Every request is safe to repeat.

    A `timeout` is in seconds, and `None` waits for ever. Passing it raises `TimeoutError`. A
    dictionary that is returned is the API's answer as it stands. A decision, such as `approve` or
    `cancel`, returns only once the ledger has it.
    """

    def __init__(
        self, url: str, token: str, *, ca: StrPath | None = None, client_cert: StrPath | None = None
    ) -> None:
        """`url` is like `https://node:7401`, and `ca` is a PEM file to trust for it.

        `client_cert` is a PEM file with the certificate that the token needs, and its key.
        """
        address = safe_address(url)
        trusted = trusting(ca) if address.scheme == "https" else None
        if trusted and client_cert is not None:
            trusted.load_cert_chain(client_cert)
        self._line = Line(address, token.strip(), trusted)

    @classmethod
    def from_folder(cls, folder: StrPath) -> Self:
        """The node that runs on this host from a bank's folder.

        It is reached through the owner's socket, so this must run as the node's user, or as root.
        """
        path, client = Path(folder).absolute(), cls.__new__(cls)
        # A wrong folder is not a node that is away.
        (path / "node.toml").stat()
        client._line = Line(path / "admin.sock")
        return client

    def status(self) -> Json:
        """The node's view of the consortium."""
        return dict(self._line.ask("GET", "/v1/status"))

    def preview(
        self,
        session: str,
        catalogue: Data | None = None,
        *,
        cutoff: datetime | None = None,
        cold: bool = False,
        **job: Unpack[Job],
    ) -> Json:
        """What a session would reveal and cost. Nothing is approved."""
        request = _request(session, describe_night(catalogue, job), cutoff, cold)
        return dict(self._line.ask("POST", "/v1/preview", request))

    def approve(
        self,
        session: str,
        catalogue: Data | None = None,
        *,
        cutoff: datetime | None = None,
        cold: bool = False,
        allow_unaggregated: bool = False,
        revision: int = 1,
        timeout: float | None = None,
        **job: Unpack[Job],
    ) -> str:
        """Approves a session, and returns what it reveals and costs, in words.

        Its job is a `catalogue`, a `program` with `tables`, or the digest of another member's
        `proposal`. With none, a series' night takes the job of its series. Without a `cutoff`,
        inputs close when a quorum has called `cut_off`. A likely slip in the job gives a
        `CatalogueWarning` first, so a filter can stop the approval. Only a higher `revision`
        replaces an approval, or takes a `cancel` back. A job with an output that is not
        aggregated is refused without `allow_unaggregated`.
        """
        path = f"/v1/sessions?{_consent(allow_unaggregated)}"
        request = _request(session, describe_night(catalogue, job), cutoff, cold)
        decide = partial(self._line.decide, revision=revision, timeout=timeout)
        answer = decide("POST", f"{path}&unless_warned=true", request)
        if answer["warnings"]:
            _warn(answer)
            answer = decide("POST", f"{path}&proposal={answer['proposal']}", request)
        return str(answer["explanation"])

    def terms(
        self,
        session: str,
        catalogue: Data | None = None,
        *,
        by: str | None = None,
        against: str | None = None,
        out: StrPath | None = None,
        **job: Unpack[Job],
    ) -> Json:
        """The terms that others have approved, and how they differ.

        `by` or `proposal` chooses among rival terms. They are compared with the job given here, or
        the session `against`, or else this bank's own terms or last night's. `out` is a folder for
        their program and tables.
        """
        request: Json = {"by": by, "against_session": against, "files": out is not None}
        request["proposal"] = job.pop("proposal", None)
        if catalogue is not None or "program" in job:
            request["against"] = describe_job(catalogue, job)
        terms = dict(self._line.ask("POST", f"{_session(session)}/terms", request))
        files = terms.pop("files")
        if out is not None:
            replace_terms(Path(out), files)
        return terms

    def set_schedule(
        self,
        prefix: str,
        catalogue: Data | None = None,
        *,
        cutoff: str,
        days: Sequence[str] = (),
        holidays: Iterable[date | str] = (),
        lead_minutes: int | None = None,
        publisher: StrPath | None = None,
        follow: str | None = None,
        allow: Sequence[str] | None = None,
        max_change_percent: int | None = None,
        max_holidays: int | None = None,
        until_agreed: bool = False,
        layout: StrPath | None = None,
        cold: bool = False,
        allow_unaggregated: bool = False,
        revision: int = 1,
        timeout: float | None = None,
        **job: Unpack[Job],
    ) -> Json:
        """Sets the standing order of a prefix. Only a higher `revision` replaces one.

        `cutoff` is like `"17:00 America/New_York"`, or `"10:00,14:00 Europe/London"` for several.
        `layout` is the file of this bank's books' layout, which stays if none is given.
        `publisher` is a publisher's file or, like `follow`, a member's name. Any tables are then
        this bank's review of them. With no job, the series keeps the one that it has. New terms
        with an output that is not aggregated are refused without `allow_unaggregated`.
        """
        card = None
        if publisher and (Path(publisher).suffix == ".json" or Path(publisher).is_file()):
            card = json.loads(Path(publisher).read_bytes())
        elif publisher:
            follow = str(Path(publisher))
        timetable = {
            "prefix": prefix,
            "cutoff": cutoff,
            "days": list(days),
            "holidays": _days(holidays),
            "lead_minutes": lead_minutes,
            "follow": follow,
            "publisher": card,
            "allow": None if allow is None else list(allow),
            "max_change_percent": max_change_percent,
            "max_holidays": max_holidays,
            "until_agreed": until_agreed,
        }
        # A currency alone names no job. Beside a publisher it may, which the node decides.
        has_job = catalogue is not None or bool(
            job if card or follow else job.keys() - {"currency"}
        )
        own = describe_job(catalogue, job, published=bool(card or follow) or not has_job)
        if "disclose" not in job:
            own.get("clearing", {}).pop("disclose", None)
        program = own if has_job else {"order": prefix}
        request: Json = {"timetable": timetable, "program": program, "cold": cold}
        request["layout"] = None if layout is None else layout_text(layout)
        # A `clear_schedule` that comes from here on wins, however long this call waits.
        path = f"/v1/schedule?replaces={self._line.first_unended('order', prefix, timeout)}"
        path += f"&{_consent(allow_unaggregated)}"
        # The warnings come first, so that a filter can stop the order.
        look = partial(self._line.decide, "POST", "/v1/schedule/preview", request, timeout=timeout)
        try:
            preview = look()
        except RefusedError as error:
            if error.code != "not-found" or not (card or follow):
                raise
            request["program"] = own
            preview = look()
        currency = job.get("currency")
        decide = partial(self._line.decide, "PUT", revision=revision, timeout=timeout)
        while True:
            if currency and not preview["source"].startswith(f"currency {currency}\n"):
                raise InvalidError("the series has other terms; give a catalogue or `disclose` too")
            _warn(preview)
            shown = preview.get("order")
            try:
                # The disk may lack the bank's order, and no wait brings that back.
                return dict(decide(f"{path}&order={shown}", request, ends_on=(NotYetError,)))
            except RefusedError as error:
                # If the request now comes to another order, that one is judged afresh.
                if error.code != "conflict" or (preview := look()).get("order") == shown:
                    raise

    def change_holidays(
        self,
        prefix: str | None = None,
        *,
        add: Iterable[date | str] = (),
        remove: Iterable[date | str] = (),
        timeout: float | None = None,
    ) -> Json:
        """Adds or removes holidays, and leaves the rest of a standing order as it is."""
        order = self.schedule(prefix)
        if order is None:
            raise ValueError("there is no such standing order")
        timetable = order["timetable"]
        holidays = set(timetable["holidays"])
        added, removed = set(_days(add)), set(_days(remove))
        # It is no error, as this may be a repeat.
        for day in sorted(removed - holidays):
            text = f"{day} is no holiday of this order, or has been removed already"
            warnings.warn(text, stacklevel=2)
        request = {
            "timetable": timetable | {"holidays": sorted((holidays - removed) | added)},
            "program": {"order": timetable["prefix"]},
            "cold": order["next"]["cold"],
            # The node's newest order may lack a date that this one has.
            "holidays_before": sorted((holidays | removed) - added),
        }
        return dict(self._line.decide("PUT", "/v1/schedule", request, timeout=timeout))

    def schedules(self) -> list[Json]:
        """The standing orders, each with its next session."""
        return list(self._line.ask("GET", "/v1/schedules"))

    def schedule(self, prefix: str | None = None) -> Json | None:
        """The standing order of a prefix, if any. A bank with one order need not name it.

        After a lost disk, it raises `NotYetError` until `recover` has brought the order back.
        """
        answer = self._line.ask("GET", _schedule(prefix))
        return None if answer is None else dict(answer)

    def clear_schedule(
        self,
        prefix: str | None = None,
        *,
        revision: int | None = None,
        timeout: float | None = None,
    ) -> None:
        """Ends a standing order. Sessions that it has approved go on."""
        self._line.decide("DELETE", _schedule(prefix), revision=revision, timeout=timeout)

    def series(self, prefix: str, *, session: str | None = None) -> Json:
        """A series' orders, publications and reviews, with this night or else the last."""
        return dict(self._line.ask("GET", f"{_series(prefix)}?{_query(session=session)}"))

    def publication(
        self,
        prefix: str,
        revision: int,
        *,
        out: StrPath | None = None,
        timeout: float | None = None,
    ) -> Json:
        """How a publication differs from the reviewed tables. `out` is a folder for its files."""
        query = f"{revision:d}?files={json.dumps(out is not None)}"
        path = f"{_series(prefix)}/publications/{query}"
        read = dict(self._line.decide("GET", path, timeout=timeout))
        files = read.pop("files")
        if out is not None:
            replace_terms(Path(out), files)
        return read

    def review(self, prefix: str, revision: int, *, timeout: float | None = None) -> None:
        """Reviews a `publication`. Once t+1 banks have, all its groups show their totals."""
        began, read = time.monotonic(), self.publication(prefix, revision, timeout=timeout)
        _warn(read)
        meant = urlencode({"digest": read["publication"]["digest"], "terms": read["terms"]})
        path = f"{_series(prefix)}/publications/{revision:d}/review?{meant}"
        left = timeout and max(began + timeout - time.monotonic(), 0)
        self._line.decide("POST", path, timeout=left)

    def publish(
        self,
        prefix: str,
        catalogue: Data | None = None,
        *,
        revision: int,
        holidays: Iterable[date | str] = (),
        timeout: float | None = None,
        **job: Unpack[Job],
    ) -> Json:
        """Publishes a job's tables as a series' member, and waits until they are in force."""
        path = f"{_series(prefix)}/publications"
        request = {"program": describe_tables(catalogue, job), "holidays": _days(holidays)}
        return dict(self._line.decide("POST", path, request, revision=revision, timeout=timeout))

    def new_layout(
        self,
        sample: Data,
        out: StrPath,
        *,
        currency: str,
        gross: tuple[Decimal | int | str, Decimal | int | str],
        totals: Literal["last-line", "options", "none"] | None = None,
        confirmed: bool = False,
        **reading: Unpack[BookReading],
    ) -> tuple[Totals, ...]:
        """Saves a layout for the clearing job's books, and returns what it reads in a usual one.

        `gross` is the least and the greatest gross of such a book. Read the file's comments once.
        If the sample may name another currency, `confirmed` says that the amounts are in this one.
        """
        file, bounds = load(sample, reading), map(spell, gross)
        declared = {"currency": currency, "gross": "..".join(bounds), "totals": totals}
        declared["confirmed"] = "true" if confirmed is True else None
        options = {"Tidewater-Options": f"{_query(**declared)}&{urlencode(file.as_query())}"}
        line = self._line.within(None, len(file.content))
        answer = line.ask("POST", "/v1/layout", file.content, options)
        save(out, answer["layout"].encode(), private=True)
        return read_totals(answer)

    def check(
        self,
        session: str,
        book: Data,
        *more: Data,
        rejects: StrPath | None = None,
        **reading: Unpack[BookReading],
    ) -> tuple[Totals, ...]:
        """Checks a book for an approved session, and returns its totals. Nothing is shared."""
        files = load_book((book, *more), reading, rejects)
        return read_totals(self._send_book(f"{_session(session)}/check", files, rejects, {}))

    def submit(
        self,
        session: str,
        book: Data,
        *more: Data,
        revision: int = 1,
        key: str | uuid.UUID | None = None,
        timeout: float | None = None,
        rejects: StrPath | None = None,
        **reading: Unpack[BookReading],
    ) -> Submission:
        """Submits a book, and waits for its receipt. A correction needs a higher `revision`.

        The highest revision counts, so a retried job never undoes a correction: it gets
        `TakenError`. With a random UUID as its `key`, a job can repeat its book without the right
        `read`, and after a lost disk. The rows of several tables add up, and each input is found by
        its columns. `rejects` is a file for the rows that `unknown="set-aside"` leaves out.
        """
        files = load_book((book, *more), reading, rejects)
        saved, verdict = self._file(session, files, revision, Sending(key), timeout, rejects)
        return self._conclude(session, revision, saved, verdict)

    def night(
        self,
        prefix: str,
        book: Data,
        *more: Data,
        out: StrPath,
        session: str | None = None,
        revision: int = 1,
        timeout: float | None = None,
        rejects: StrPath | None = None,
        **reading: Unpack[BookReading],
    ) -> Night:
        """The daily job: waits for tonight's session, files, and saves its files in `out`.

        It returns only if this book counted, and is safe to call again at any point. Tonight's is
        the session of today's date in the order's zone. A night that ran without this book is
        saved all the same, and then raises `RefusedError`. The `timeout` is for the whole job.
        """
        job = DailyJob(self, Path(out), revision, rejects, timeout)
        return job.run(prefix, session, lambda: load_book((book, *more), reading, rejects))

    def _file(
        self,
        session: str,
        files: list[File],
        revision: int,
        sending: Sending,
        timeout: float | None,
        rejects: StrPath | None,
    ) -> tuple[Json, Json]:
        """Sends a book until the node keeps it. Gives that answer, and the book's verdict."""
        numbered = f"{_session(session)}/submissions?{urlencode({'revision': revision})}"

        early: NotYetError | None = None
        cause: str | None = None
        due, pause = 0.0, 0.1

        def order(left: float) -> int:
            asked = self._line.within(left).ask("GET", f"{_session(session)}/book/order")
            return int(asked["revision"] or 0)

        def send(left: float) -> Json:
            nonlocal early, cause, due, pause
            # The wait for a night or for `recover` may take hours, and a book is large.
            seen = None
            if early:
                if time.monotonic() < due:
                    raise early.with_traceback(None)
                try:
                    running = self._line.within(left).ask("GET", _session(session)).get("running")
                except RefusedError:
                    running = None
                except NotYetError as newer:
                    # A night that its order has missed opens only for books.
                    if str(newer) == cause:
                        raise
                    running, cause, seen = None, None, str(newer)
                except UnavailableError:
                    cause = None
                    raise
                if running and not running["approved"] and running["phase"] in _UNSEALED:
                    raise early.with_traceback(None)
            try:
                with sending.attempt(lambda: order(left)) as headers:
                    return self._send_book(numbered, files, rejects, headers, left)
            except NotYetError as refusal:
                cause = seen or str(refusal)
                early, due, pause = refusal, time.monotonic() + pause, min(2 * pause, 10)
                raise

        deadline = time.monotonic() + (math.inf if timeout is None else timeout)

        def left() -> float:
            return max(deadline - time.monotonic(), 0)

        # Once the node has been there, it may have the book, and is waited for.
        passing: type[UnavailableError] = NotYetError
        while True:
            try:
                saved = persist(send, left(), passing)
            except UnavailableError as error:
                if not early and not isinstance(error.__cause__, ConnectionResetError):
                    raise
                saved = persist(send, left())
            sending.note_taken()
            verdict = self._follow(session, saved, "receipt", left())
            if verdict["verdict"] != "unknown":
                return saved, verdict
            if not left():
                raise TimeoutError(f"still waiting for the receipt after {timeout} s")
            passing = UnavailableError
            time.sleep(RETRY_S)

    def _conclude(self, session: str, revision: int, saved: Json, verdict: Json) -> Submission:
        """The submission of a verdict, unless that has a refusal."""
        if problem := verdict["refusal"]:
            if verdict["reason"] in ("late", "abandoned"):
                raise RefusedError(verdict["reason"], problem["message"])
            raise error_of(problem)
        own, totals = verdict["submission"], read_totals(saved["book"])
        receipt = own["receipt"] or self._line.ask("GET", f"{_result(session)}/certificate")
        return Submission(saved["version"], totals, receipt, own["later"], revision)

    def _follow(self, session: str, saved: Json, until: str, timeout: float | None) -> Json:
        """A book's verdict, once there is more to do than wait for its receipt or its result."""
        path = f"{_session(session)}/submissions/{saved['version']}"
        asked = f"{path}/verdict?{_query(id=saved['id'], until=until)}&"
        try:
            return dict(self._line.poll(asked, lambda said: said["next"] != "wait", timeout))
        except RefusedError as refusal:
            raise TidewaterError(f"the book is saved, and may count: {refusal}") from refusal

    def receipt(self, session: str, *, proof: StrPath | None = None) -> Json:
        """The receipt of the book that counts. `proof` is a file for what ties it to that book.

        If a lost disk and a change of roster took the receipt, this is the result's certificate.
        """
        while True:
            own = self._line.ask("GET", f"{_session(session)}/book?or_last=true")
            if (book := own["counted"] or own.get("interrupted")) is None:
                return self._certificate_for(session, own, proof)
            receipt = dict(book["receipt"])
            if proof is None:
                return receipt
            content = self._line.fetch("GET", f"{_session(session)}/proof")
            # A correction may have been accepted between the two answers.
            if json.loads(content)["receipt"]["statement"] == receipt["statement"]:
                save(proof, content, private=True)
                return receipt

    def _certificate_for(self, session: str, own: Json, proof: StrPath | None) -> Json:
        if own.get("awaits_receipt") or (own["later"] and own["later"]["state"] == "dealing"):
            raise NotYetError(own["note"])
        if not own["counts"] or all(it["name"] != session for it in self.results()):
            raise RefusedError("not-found", own["note"])
        if proof is not None:
            save(proof, self._line.fetch("GET", f"{_session(session)}/proof"), private=True)
        return dict(self._line.ask("GET", f"{_result(session)}/certificate"))

    def own_book(self, session: str) -> Json:
        """Which of this bank's books counts, and what became of a later one."""
        return dict(self._line.ask("GET", f"{_session(session)}/book"))

    def cut_off(
        self, session: str, *, revision: int | None = None, timeout: float | None = None
    ) -> None:
        """Says that a manual cut-off has come, or that a late session has waited enough."""
        self._line.decide("POST", f"{_session(session)}/cutoff", revision=revision, timeout=timeout)

    def extend(self, session: str, to: datetime, *, timeout: float | None = None) -> None:
        """Votes to move a session's timed cut-off. Its receipts stand."""
        request = {"cutoff_unix_s": _unix_s(to)}
        self._line.decide("POST", f"{_session(session)}/extend", request, timeout=timeout)

    def cancel(
        self, session: str, *, revision: int | None = None, timeout: float | None = None
    ) -> None:
        """Ends this bank's approval of a session. If it has opened, that is a vote to cancel."""
        self._line.decide("POST", f"{_session(session)}/cancel", revision=revision, timeout=timeout)

    def abandon(
        self,
        session: str,
        *,
        withdraw: bool = False,
        revision: int | None = None,
        timeout: float | None = None,
    ) -> None:
        """Votes to abandon a sealed session that cannot finish, or withdraws that vote."""
        self._vote("abandon", session, withdraw, revision, timeout)

    def kept(self) -> list[Json]:
        """The kept nights, each with its arrays, expiry, holders and reads."""
        return list(self._line.ask("GET", "/v1/kept"))

    def forget(
        self,
        session: str,
        *,
        withdraw: bool = False,
        revision: int | None = None,
        timeout: float | None = None,
    ) -> None:
        """Votes to erase a kept night or give up its readers' outputs, or withdraws that vote."""
        self._vote("forget", session, withdraw, revision, timeout)

    def _vote(
        self, kind: str, session: str, withdraw: bool, revision: int | None, timeout: float | None
    ) -> None:
        path = f"{_session(session)}/{kind}"
        method = "DELETE" if withdraw else "POST"
        self._line.decide(method, path, revision=revision, timeout=timeout)

    def wait(
        self,
        session: str,
        until: Literal["open", "stocked", "evaluating", "delivered"] = "delivered",
        *,
        timeout: float | None = None,
    ) -> Json:
        """Waits until a session has come this far, and says where it stands."""
        path = f"{_session(session)}?until={until}&"
        return dict(self._line.poll(path, lambda answer: _has_reached(answer, until), timeout))

    def results(self) -> list[Json]:
        """The delivered results, oldest first, each with its cut-off."""
        return list(self._line.ask("GET", "/v1/results"))

    def summary(self, session: str = "latest") -> Json:
        """A delivered result's contributors and alerts, without its tables."""
        return dict(self._line.ask("GET", _result(session)))

    def result(
        self,
        session: str = "latest",
        *,
        book: Data | None = None,
        more: Sequence[Data] = (),
        timeout: float | None = None,
        **reading: Unpack[BookReading],
    ) -> Result:
        """Waits for a session's result, and returns it.

        With the `book` that was filed, and its options, the rows of a secret axis have its keys.
        Any further tables of it go in `more`.
        """
        sent = _labelling(book, more, reading)
        name = self._delivered(session, timeout)
        path, method = f"{_result(name)}/columns", "POST" if sent else "GET"
        tables = self._line.insist(lambda line, _: dict(line.ask(method, path, sent)), timeout)
        certificate = self._patiently(f"{_result(name)}/certificate", timeout)
        said = {
            it["kind"]: it["text"] for it in self._patiently(_result(name), timeout)["warnings"]
        }
        return Result(name, {key: read_table(it) for key, it in tables.items()}, certificate, said)

    def report(
        self,
        session: str = "latest",
        *,
        show: Show | None = None,
        search: str = "",
        group: str | None = None,
        nights: int | None = None,
        sort: Literal["name", "limit", "own", "use", "net"] | None = None,
        timeout: float | None = None,
    ) -> Report:
        """Waits for a session's result, and returns what it means for this bank.

        It shows the breaches, or with `group` that group and every cell of it in which the bank
        has a position. With `nights` it is a trend: the same rows on so many nights up to this.
        """
        path = _result(self._delivered(session, timeout))
        query = _query(show=show, search=search, group=group, nights=nights, sort=sort)
        answer = self._patiently(f"{path}/report?{query}", timeout)
        return read_report(answer, is_trend=nights is not None)

    def save_report(
        self,
        session: str,
        file: StrPath,
        *,
        show: Show | None = None,
        search: str = "",
        group: str | None = None,
        nights: int | None = None,
    ) -> None:
        """Saves the report's rows as `.csv`, or the report and every table as `.xlsx`."""
        if (kind := Path(file).suffix.lower()) not in (".csv", ".xlsx"):
            raise InvalidError("name a file that ends in .xlsx or .csv")
        query = _query(show=show, search=search, group=group, nights=nights)
        save(
            file, self._line.fetch("GET", f"{_result(session)}/report{kind}?{query}"), private=True
        )

    def save_result(
        self,
        session: str,
        folder: StrPath,
        *,
        book: Data | None = None,
        more: Sequence[Data] = (),
        **reading: Unpack[BookReading],
    ) -> None:
        """Saves a delivered result's tables with their evidence, which `verify` takes.

        They replace the files of any other session's result in the folder. Of a session that was
        abandoned or discarded, or whose private tables need a key that is gone, it saves what there
        is, and then raises `RefusedError`. The `book` is as for `result`.
        """
        given = _labelling(book, more, reading)
        books = [file["name"] for file in given["files"]] if given else []
        self._save_result(session, given, partial(replace_result, Path(folder), books=books))

    def _save_result(
        self, session: str, book: Json | None, write: Callable[[str, list[Part]], None]
    ) -> None:
        try:
            result = self._line.ask("GET", _session(session)).get("delivered")
        except RefusedError as refusal:
            if refusal.code == "closed":
                write(session, [])
            raise
        name = result["name"] if result else session

        def part(file: str, path: str, *, private: bool = False) -> Part:
            method, sent = ("POST", book) if private and book else ("GET", None)
            return Part(file, self._line.fetch(method, f"{_result(name)}/{path}", sent), private)

        certificate = part("certificate.json", "certificate")
        try:
            summary = self.summary(name)
        except RefusedError as refusal:
            if not result or refusal.code not in ("closed", "not-found"):
                raise
            evidence = [part("evidence.json", "evidence")] if result["abandoned"] else []
            write(name, [*evidence, certificate])
            code = "abandoned" if result["abandoned"] else refusal.code
            message = f"the certificate is saved, but there are no tables: {refusal}"
            raise RefusedError(code, message) from None
        private = summary["private_tables"]
        tables, padded = summary["tables"], None
        try:
            # The first file makes the folder, which is private if that file is.
            parts = [part("private.json", "private", private=True)] if private else []
        except RefusedError as refusal:
            if refusal.code != "conflict":
                raise
            parts, tables, padded = [], [it for it in tables if it not in private], refusal
        parts.append(part("evidence.json", "evidence"))
        for table in tables:
            parts.append(part(f"{table}.csv", f"tables/{quote(table)}", private=table in private))
        write(name, [*parts, certificate])
        if padded:
            raise RefusedError(padded.code, f"all is saved but the private tables: {padded}")

    def _delivered(self, session: str, timeout: float | None) -> str:
        result = self.wait(session, timeout=timeout)["delivered"]
        if result["abandoned"]:
            raise RefusedError("abandoned", f"a quorum abandoned {result['name']!r}")
        # NAME@ROSTER must stay, as the bare name may have two results.
        return session if "@" in session else str(result["name"])

    def _patiently(self, path: str, timeout: float | None) -> Json:
        return self._line.insist(lambda line, _: dict(line.ask("GET", path)), timeout)

    def _send_book(
        self,
        path: str,
        files: list[File],
        rejects: StrPath | None,
        headers: Mapping[str, str],
        timeout: float | None = None,
    ) -> Json:
        line = self._line.within(timeout, sum(len(file.content) for file in files))
        # A proxy logs the address.
        if len(files) > 1 or files[0].has_figures():
            answer = line.ask("POST", path, {"files": [f.as_json() for f in files]}, headers)
        else:
            query = ("&" if "?" in path else "?") + urlencode(files[0].as_query())
            answer = line.ask("POST", path + query, files[0].content, headers)
        if rejects is not None:
            save(rejects, answer.get("book", answer)["rejects"].encode(), private=True)
        return dict(answer)


def _labelling(book: Data | None, more: Sequence[Data], reading: BookReading) -> Json | None:
    """The body of a request for a result with a book's secret keys."""
    if book is None:
        return None
    files = load_book((book, *more), reading, None)
    return {"files": [file.as_json() for file in files]}


def _session(name: str) -> str:
    return f"/v1/sessions/{quote(name, safe='')}"


def _series(prefix: str) -> str:
    return f"/v1/series/{quote(prefix, safe='')}"


def _result(name: str) -> str:
    return f"/v1/results/{quote(name, safe='')}"


def _query(**given: object) -> str:
    return urlencode({name: value for name, value in given.items() if value is not None})


def _consent(allow_unaggregated: bool) -> str:
    if not isinstance(allow_unaggregated, bool):
        raise TypeError("allow_unaggregated is True or False")
    return f"allow_unaggregated={json.dumps(allow_unaggregated)}"


def _warn(shown: Json) -> None:
    """Gives a client's caller the warnings of a preview or a review."""
    for warning in shown.get("warnings", ()):
        warnings.warn(warning, CatalogueWarning, stacklevel=3)


def _unix_s(cutoff: datetime) -> int:
    if cutoff.utcoffset() is None:
        raise InvalidError("the cut-off has no time zone; give it one, such as datetime.UTC")
    return int(cutoff.timestamp())


def _request(session: str, program: Json, cutoff: datetime | None, cold: bool) -> Json:
    unix_s = None if cutoff is None else _unix_s(cutoff)
    return {"name": session, "program": program, "cutoff_unix_s": unix_s, "cold": cold}


def _has_reached(progress: Json, until: str) -> bool:
    if "delivered" in progress or until == "delivered":
        return "delivered" in progress
    session = progress["running"]
    if session["phase"] != "open":
        return bool(session["phase"] != "approving")
    stocked = all(session["stock"].get(kind, 0) >= n for kind, n in session["demand"].items())
    return until == "open" or (until == "stocked" and stocked)


def _days(days: Iterable[date | str]) -> list[str]:
    return [day if isinstance(day, str) else f"{day:%Y-%m-%d}" for day in days]


def _schedule(prefix: str | None) -> str:
    return "/v1/schedule" if prefix is None else f"/v1/schedule?prefix={quote(prefix, safe='')}"
