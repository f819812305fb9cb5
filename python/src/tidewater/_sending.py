"""What a book's request says of the job that sends it."""

import re
import uuid
from pathlib import Path

from ._saving import save


class Sending:
    """One run's sending of one book, however often that is repeated.

    A `mark` is a file that exists while the node has the book without a receipt. It tells the job's
    next run so.
    """

    def __init__(self, key: str | uuid.UUID | None, mark: Path | None = None) -> None:
        # With a key, its own retries are known as repeats, whatever its token.
        is_key = re.fullmatch("[0-9a-fA-F]{32}", str(key).replace("-", ""))
        self.headers = {"Idempotency-Key": str(key if is_key else uuid.uuid4())}
        self.mark = mark
        if mark and mark.exists():
            self.headers["Tidewater-Resent"] = "restarted"

    def note_taken(self) -> None:
        """From now on the book keeps the layout that has read it."""
        self.headers["Tidewater-Resent"] = "true"
        if self.mark:
            save(self.mark, b"", private=True)

    def note_receipt(self) -> None:
        """A quorum has the book's record now."""
        if self.mark:
            self.mark.unlink(missing_ok=True)
