"""What a book's request says of the job that sends it."""

import re
import uuid


class Sending:
    """One run's sending of one book, however often that is repeated."""

    def __init__(self, key: str | uuid.UUID | None) -> None:
        # With a key, its own retries are known as repeats, whatever its token.
        is_key = re.fullmatch("[0-9a-fA-F]{32}", str(key).replace("-", ""))
        self.headers = {"Idempotency-Key": str(key if is_key else uuid.uuid4())}

    def note_taken(self) -> None:
        """From now on the book keeps the layout that has read it."""
        self.headers["Tidewater-Resent"] = "true"
