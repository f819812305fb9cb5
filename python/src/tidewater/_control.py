"""The part of the client by which a bank controls its node."""

from __future__ import annotations

import math
import secrets
from datetime import timedelta
from typing import Any, Literal, TypeAlias
from urllib.parse import quote, urlencode

from ._errors import UnavailableError, UnconfirmedError, UnsoundError
from ._http import Line

Json: TypeAlias = dict[str, Any]


class Control:
    """Proposals, tokens, confirmations and the audit log."""

    _line: Line

    def proposals(self) -> Json:
        """The `terms`, `rosters` and `upgrades` that others have approved and this bank has not.

        Each says what it changes, and who has voted. `orders` has others' standing terms, and
        `publications` those that await this bank's review. `warnings` must be looked into.
        """
        return dict(self._line.ask("GET", "/v1/proposals"))

    def approve_roster(
        self,
        fingerprint: str,
        *,
        force: bool = False,
        forget_kept: bool = False,
        revision: int = 1,
        timeout: float | None = None,
    ) -> Json:
        """Votes for a roster that `proposals` lists, and returns what it changes.

        `force` takes a time near a cut-off, and `forget_kept` agrees to end the kept nights.
        """
        roster = self._line.ask("GET", f"/v1/proposals/rosters/{quote(fingerprint, safe='')}")
        path = "/v1/rosters?" + urlencode({"force": force, "forget_kept": forget_kept}).lower()
        request = {"roster": roster, "succession": None}
        return dict(self._line.decide("POST", path, request, revision=revision, timeout=timeout))

    def new_token(
        self,
        name: str,
        *rights: Literal["read", "file", "approve"],
        person: str | None = None,
        expires: timedelta | None = None,
        subject: str | None = None,
        digest: str | None = None,
        revision: int | None = None,
        timeout: float | None = None,
    ) -> str:
        """Makes a token, in place of one with that name and a lower `revision`.

        Only the token of a `person` can confirm a change. With a `subject` it needs that client
        certificate too. With the `digest` of a secret that its holder has made, no secret is
        returned.

        The request may still take effect after `TimeoutError`, `UnavailableError` or
        `UnconfirmedError`. Keep the secret in the error's `token`, since no repeat returns it.
        """
        # The secret is made here, so that this call's own retries are repeats.
        secret = None if digest else f"tw1_{secrets.token_hex(32)}"
        seconds = None if expires is None else math.floor(expires.total_seconds())
        given = {"digest": digest, "person": person, "expires_in_s": seconds, "subject": subject}
        request: Json = {"name": name, "rights": rights, "token": secret}
        request |= {field: value for field, value in given.items() if value is not None}
        try:
            made = self._line.decide(
                "POST", "/v1/tokens", request, revision=revision, timeout=timeout
            )
        except (UnconfirmedError, UnavailableError, TimeoutError) as error:
            vars(error)["token"] = secret
            raise
        return str(made["token"])

    def tokens(self) -> list[Json]:
        """The tokens, with their rights and revisions."""
        return list(self._line.ask("GET", "/v1/tokens"))

    def revoke_token(
        self, name: str, *, revision: int | None = None, timeout: float | None = None
    ) -> None:
        """Ends a token at once, and waits until no restore can revive it."""
        path = f"/v1/tokens/{quote(name, safe='')}"
        self._line.revoke(name, path, revision, timeout)

    def audit(self, last: int = 100) -> list[Json]:
        """The newest lines of the audit log, oldest first."""
        return list(self._line.ask("GET", f"/v1/audit?last={last}"))

    def verify_audit(self, *, first: int = 1, expect: str | None = None) -> Json:
        """Raises `UnsoundError` if a line of the audit log was changed or removed.

        `first` is the number of the oldest entry that the node should still have. `expect` is the
        `digest` that an earlier check returned.
        """
        query = urlencode({"from": first} | ({"expect": expect} if expect else {}))
        found = dict(self._line.ask("GET", f"/v1/audit/verify?{query}"))
        if found["faults"]:
            faults = "; ".join(found["faults"])
            raise UnsoundError(f"the audit log is not as the node wrote it: {faults}")
        return found

    def confirmations(self) -> list[Json]:
        """The changes that wait for a second person, each with its `digest` and `details`."""
        return list(self._line.ask("GET", "/v1/confirmations"))

    def confirm(self, digest: str, *, timeout: float | None = None) -> Json:
        """Confirms a change that another person has asked for, and so carries it out."""
        return dict(self._line.decide("POST", _confirmation(digest), timeout=timeout))

    def reject(self, digest: str) -> None:
        """Ends a change that waits, so that nobody can confirm it."""
        self._line.ask("DELETE", _confirmation(digest))


def _confirmation(digest: str) -> str:
    return f"/v1/confirmations/{quote(digest, safe='')}"
