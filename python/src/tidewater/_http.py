"""Requests to a node, over its folder's Unix socket or at a URL."""

from __future__ import annotations

import http.client
import json
import math
import operator
import os
import socket
import ssl
import struct
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from ipaddress import ip_address
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import SplitResult, urlsplit

from . import _answers
from ._errors import (
    InvalidError,
    NotYetError,
    RefusedError,
    TakenError,
    TidewaterError,
    UnavailableError,
    UnconfirmedError,
)

_ANSWER_S = 120.0
_POLL_S = 10.0
# How long after a timeout an answer is still awaited.
_LAST_ANSWER_S = 10.0
RETRY_S = 0.2
# How long one request bears with a node that is catching up, or with a proxy that has lost it.
_CATCH_UP_S = 30.0
# The longest path that fits a socket's address on every Unix.
_MAX_PATH = 100

T = TypeVar("T")
Body = bytes | Mapping[str, object] | None


class _Busy(UnavailableError):
    """Something answered, and said to come again."""


class _UnixConnection(http.client.HTTPConnection):
    def __init__(self, path: Path, timeout: float) -> None:
        super().__init__("localhost", timeout=timeout)
        self._path = path
        self._timeval = struct.pack("ll", max(1, math.ceil(timeout)), 0)

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        # Under Python's own timeout, a call would not wait for room in the backlog at all.
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, self._timeval)
        folder = os.open(self._path.parent, os.O_RDONLY)
        try:
            indirect = f"/proc/self/fd/{folder}/{self._path.name}"
            self.sock.connect(str(self._path) if len(bytes(self._path)) <= _MAX_PATH else indirect)
        finally:
            os.close(folder)
        self.sock.settimeout(self.timeout)


def safe_address(url: str) -> SplitResult:
    """An address at which nobody on the network can read the token or a book."""
    with suppress(ValueError):
        address = urlsplit(url)
        # A connection would take a user's name for a part of the host's.
        host = address.hostname if address.username is None else None
        if host and address.scheme == "https":
            return address
        is_plain = address.scheme == "http"
        if host and is_plain and (host == "localhost" or ip_address(host).is_loopback):
            return address
    raise InvalidError("give an address like https://host:7401; http:// is for loopback")


@dataclass(frozen=True)
class Line:
    """Unlike urllib, this sends books and the token through no proxy and after no redirect."""

    address: SplitResult | Path
    token: str | None = field(default=None, repr=False)
    """The owner needs none."""
    trusted: ssl.SSLContext | None = None
    answer_s: float = _ANSWER_S
    busy_s: float = _ANSWER_S

    def ask(
        self, method: str, path: str, body: Body = None, headers: Mapping[str, str] | None = None
    ) -> Any:
        """One request, with its answer parsed."""
        try:
            return json.loads(self.fetch(method, path, body, headers) or b"null")
        except (json.JSONDecodeError, UnicodeDecodeError):
            raise TidewaterError("the answer is not a Tidewater node's") from None

    def fetch(
        self, method: str, path: str, body: Body = None, headers: Mapping[str, str] | None = None
    ) -> bytes:
        """One request, with its answer as it comes."""
        deadline = time.monotonic() + self.busy_s
        while True:
            try:
                return self._send(method, path, body, headers or {})
            except _Busy:
                # The first refusal may itself have waited through a long pause.
                deadline = min(deadline, time.monotonic() + _CATCH_UP_S)
                if time.monotonic() > deadline:
                    raise
                time.sleep(RETRY_S)

    def decide(
        self,
        method: str,
        path: str,
        body: Body = None,
        *,
        revision: int | None = None,
        timeout: float | None = None,
        ends_on: tuple[type[UnavailableError], ...] = (),
    ) -> Any:
        """Sends a decision, again and again until the ledger has it or refuses it."""
        return self._repeat(
            lambda line, left: line._post(method, path, body, revision, left), timeout, ends_on
        )

    def revoke(self, name: str, path: str, revision: int | None, timeout: float | None) -> None:
        """Revokes a token, at this revision or else at the first that the node says to stand.

        So no retry ends a later one. A node that cannot tell gets the revocation all the same.
        """

        def attempt(line: Line, left: float) -> None:
            nonlocal revision
            if revision is None:
                with suppress(_Busy, RefusedError):
                    listed = json.loads(line._send("GET", "/v1/decisions", None, {}))
                    own = (one for one in listed if (one["kind"], one["name"]) == ("token", name))
                    revision = next((int(token["revision"]) for token in own), 1)
            line._post("DELETE", path, None, revision, left)

        self._repeat(attempt, timeout)

    def first_unended(self, kind: str, name: str, timeout: float | None) -> int:
        """The lowest revision of a decision that the node does not know to have ended."""

        def attempt(line: Line, _: float) -> list[Any]:
            with suppress(_Busy, RefusedError):
                return list(json.loads(line._send("GET", "/v1/decisions?stale=true", None, {})))
            return []

        listed = self._repeat(attempt, timeout)
        own = (it for it in listed if (it["kind"], it["name"]) == (kind, name))
        return next((int(it["revision"] + it["ended"]) for it in own), 0)

    def _post(self, method: str, path: str, body: Body, revision: int | None, left: float) -> Any:
        path += "&" if "?" in path else "?"
        path += "" if revision is None else f"revision={operator.index(revision)}&"
        target = f"{path}wait_s={min(left, _POLL_S):.3f}"
        return json.loads(self._send(method, target, body, {}) or b"null")

    def _repeat(
        self,
        attempt: Callable[[Line, float], Any],
        timeout: float | None,
        ends_on: tuple[type[UnavailableError], ...] = (),
    ) -> Any:
        """A node that has never answered has nothing to wait for."""
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        has_answered = False
        while True:
            left = max(deadline - time.monotonic(), 0)
            try:
                return attempt(self.within(left), left)
            except (json.JSONDecodeError, UnicodeDecodeError):
                raise TidewaterError("the answer is not a Tidewater node's") from None
            except UnavailableError as error:
                has_answered |= isinstance(error, _Busy)
                if not has_answered or isinstance(error, ends_on):
                    raise
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"after {timeout} s: {error}") from error
            time.sleep(RETRY_S)

    def poll(self, path: str, done: Callable[[Any], bool], timeout: float | None) -> Any:
        """Repeats a long poll. `path` ends where a query parameter may start."""

        def attempt(line: Line, left: float) -> Any:
            answer = json.loads(
                line._send("GET", f"{path}wait_s={min(left, _POLL_S):.3f}", None, {})
            )
            return answer if done(answer) else None

        return self.insist(attempt, timeout)

    def within(self, timeout: float | None, sent: int = 0) -> Line:
        """The same line, which gives up on a silent node soon after the timeout.

        It has a second more for each MiB that is `sent`, so that a large book is still filed.
        """
        limit = math.inf if timeout is None else timeout + _LAST_ANSWER_S + (sent >> 20)
        busy_s = _ANSWER_S if timeout is None else min(timeout, _ANSWER_S)
        return replace(self, answer_s=min(limit, _ANSWER_S), busy_s=busy_s)

    def insist(self, attempt: Callable[[Line, float], T | None], timeout: float | None) -> T:
        """Like `persist`, and it keeps the timeout if the node hangs."""

        def timed(left: float) -> T | None:
            began = time.monotonic()
            try:
                return attempt(self.within(left), left)
            except UnavailableError as error:
                if time.monotonic() - began < left + _LAST_ANSWER_S:
                    raise
                raise TimeoutError("the node has not answered within the timeout") from error

        return persist(timed, timeout)

    def _send(self, method: str, path: str, body: Body, extra: Mapping[str, str]) -> bytes:
        headers = dict(extra)
        if self.token is not None:
            headers["Authorization"] = f"Bearer {self.token}"
        if isinstance(body, bytes):
            headers["Content-Type"] = "text/csv"
        elif body is not None:
            headers["Content-Type"], body = "application/json", json.dumps(body).encode()
        connection, where, prefix = self._connection()
        try:
            _connect(connection, where)
            # A refusal may have come before the whole body was sent.
            with suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                connection.request(method, prefix + path, body, headers)
            response = connection.getresponse()
            status, content = response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            message = f"no answer from the node at {where}: {error}; check that it runs"
            if not isinstance(self.address, Path):
                message += ", and that its node.toml sets `api`"
            raise UnavailableError(message) from error
        finally:
            connection.close()
        if not 200 <= status < 300:
            raise _refusal(status, content)
        _answers.check(f"{method} {path}", status, response.getheader("Content-Type", ""), content)
        return content

    def _connection(self) -> tuple[http.client.HTTPConnection, str, str]:
        if isinstance(self.address, Path):
            return _UnixConnection(self.address, self.answer_s), str(self.address), ""
        host = self.address.netloc
        return (
            http.client.HTTPSConnection(host, timeout=self.answer_s, context=self.trusted)
            if self.address.scheme == "https"
            else http.client.HTTPConnection(host, timeout=self.answer_s),
            self.address.geturl(),
            self.address.path.rstrip("/"),
        )


def trusting(ca: str | os.PathLike[str] | None) -> ssl.SSLContext:
    """Trusts what the command does: each certificate in `ca`, be it a root or not."""
    context = ssl.create_default_context(cafile=ca)
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    # It refuses the roots that `openssl req -x509` makes, as they name no use for their keys.
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context


def _connect(connection: http.client.HTTPConnection, where: str) -> None:
    try:
        connection.connect()
    except ssl.SSLError as error:
        # A node that goes away in the handshake may come back. A port without TLS stays so.
        if error.errno != ssl.SSL_ERROR_SSL:
            raise
        advice = "check the address, and give ca= the node's api.crt or its authority"
        raise TidewaterError(f"cannot trust {where}: {error}; {advice}") from None


def persist(
    attempt: Callable[[float], T | None],
    timeout: float | None,
    passing: type[UnavailableError] = UnavailableError,
) -> T:
    """Tries with the time that is left until there is a value, also if the node restarts."""
    deadline = time.monotonic() + (math.inf if timeout is None else timeout)
    while True:
        left = max(deadline - time.monotonic(), 0)
        try:
            if (value := attempt(left)) is not None:
                return value
        except passing:
            if not left or time.monotonic() > deadline + _LAST_ANSWER_S / 2:
                raise
            time.sleep(RETRY_S)
            continue
        if not left:
            raise TimeoutError("still waiting at the timeout; status() says why")


def _refusal(status: int, content: bytes) -> TidewaterError:
    try:
        problem = json.loads(content)
        code, message = problem["code"], problem["message"]
    except (ValueError, TypeError, KeyError):
        code = message = None
    # A gateway's refusal may have our form, and a word of ours that means something else.
    if status in (429, 502, 503, 504) and code not in ("unavailable", "pending"):
        return _Busy(f"a proxy answered {status}; check that the node runs")
    if status == 413 and code != "too-large":
        return InvalidError("a proxy answered 413; raise its limit on bodies to 256 MiB")
    if not isinstance(code, str) or not isinstance(message, str):
        return TidewaterError(f"the answer, HTTP {status}, is not a Tidewater node's")
    return error_of(problem)


def error_of(problem: dict[str, Any]) -> TidewaterError:
    """The exception for one of the node's refusals."""
    code, message = problem["code"], problem["message"]
    if code in ("invalid", "too-large"):
        return InvalidError(message)
    if code == "not-yet" or problem.get("may_count") == "passing":
        return NotYetError(message)
    if problem.get("may_count"):
        return TidewaterError(message)
    if code == "unconfirmed":
        return UnconfirmedError(message, problem["pending"])
    if code == "taken":
        return TakenError(message, problem["revision"])
    return _Busy(message) if code in ("unavailable", "pending") else RefusedError(code, message)
