"""Why a request failed, or may be a mistake."""


class TidewaterError(Exception):
    """A failure whose message says what to do. It never quotes an amount."""


class InvalidError(TidewaterError, ValueError):
    """A book, a catalogue or an argument is malformed or past a limit."""


class RefusedError(TidewaterError):
    """The request is well formed, but the node refused it.

    `code` is the API's, such as `forbidden`, or `replaced`, `late`, `interrupted` or `abandoned`.
    """

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class TakenError(RefusedError):
    """A higher revision stands, or the same one with other contents. `revision` is that one."""

    def __init__(self, message: str, revision: int) -> None:
        super().__init__("taken", message)
        self.revision = revision


class UnconfirmedError(TidewaterError):
    """Nothing has changed, as another person must `confirm` this `digest` first.

    After `new_token`, `token` is the secret, which works once it is confirmed.
    """

    def __init__(self, message: str, digest: str) -> None:
        super().__init__(message)
        self.digest = digest
        self.token: str | None = None


class UnavailableError(TidewaterError, ConnectionError):
    """The node is not running or not ready. The request is safe to send again."""


class NotYetError(UnavailableError):
    """The night or its result is still to come, or the night wants the book again."""


class UnsoundError(TidewaterError):
    """A receipt, a certificate, a result or the audit log does not verify."""


class CatalogueWarning(UserWarning):
    """A job is valid but perhaps not as meant: groups look alike, or an output is no aggregate."""
