"""What a book's request says of the job that sends it."""

import re
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from ._errors import InvalidError, NotYetError, RefusedError
from ._saving import save


class Sending:
    """One run's sending of one book, however often that is repeated.

    A `mark` is a file that tells the job's next run that the node may have taken the book. It is
    written before the book is sent, holds the revision of the bank's order, and stays until the
    result.
    """

    def __init__(self, key: str | uuid.UUID | None, mark: Path | None = None) -> None:
        # With a key, its own retries are known as repeats, whatever its token.
        is_key = re.fullmatch("[0-9a-fA-F]{32}", str(key).replace("-", ""))
        self.headers = {"Idempotency-Key": str(key if is_key else uuid.uuid4())}
        self.mark, self.is_taken = mark, False

    @contextmanager
    def attempt(self, ask_order: Callable[[], int]) -> Iterator[dict[str, str]]:
        """The headers for one try."""
        # It is read only once, since another run may remove it at any time.
        saved = None
        with suppress(FileNotFoundError):
            saved = self.mark.read_bytes() if self.mark else None
        known = saved.decode() if saved and saved.isdigit() else None
        if self.is_taken:
            since = {"Tidewater-Order": known} if known else {}
            yield self.headers | {"Tidewater-Resent": "true"} | since
        elif not self.mark:
            yield self.headers
        elif saved is not None:
            words = f"restarted; order={known}" if known else "restarted"
            yield self.headers | {"Tidewater-Resent": words}
        else:
            order = None
            with suppress(RefusedError, InvalidError):
                order = ask_order()
            save(self.mark, b"" if order is None else b"%d" % order, private=True)
            try:
                yield self.headers
            # The node may have taken a book for which it was unavailable, or gave no answer.
            except (InvalidError, NotYetError, RefusedError):
                self.forget()
                raise

    def note_taken(self) -> None:
        """From now on the book keeps the layout that has read it."""
        self.is_taken = True
        # Another run, whose book was refused, may have removed the mark meanwhile.
        if self.mark and not self.mark.exists():
            save(self.mark, b"", private=True)

    def forget(self) -> None:
        """Removes the mark."""
        if self.mark:
            self.mark.unlink(missing_ok=True)
