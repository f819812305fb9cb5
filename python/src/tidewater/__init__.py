"""Submit a bank's book to its own Tidewater node, and fetch the result. Or do so without a node.

Amounts are exact decimals all the way. The node reads and checks every file, so a book means the
same here as on the command line.
"""

from ._client import Client
from ._errors import (
    CatalogueWarning,
    InvalidError,
    NotYetError,
    RefusedError,
    TakenError,
    TidewaterError,
    UnavailableError,
    UnconfirmedError,
    UnsoundError,
)
from ._files import BookReading, Reading
from ._jobs import Job
from ._outsiders import Filer, FilerReport, Filing, Reader
from ._saving import verify
from ._tables import Table
from ._values import Night, Report, Result, SetAside, Submission, Totals

__all__ = [
    "BookReading",
    "CatalogueWarning",
    "Client",
    "Filer",
    "FilerReport",
    "Filing",
    "InvalidError",
    "Job",
    "Night",
    "NotYetError",
    "Reader",
    "Reading",
    "RefusedError",
    "Report",
    "Result",
    "SetAside",
    "Submission",
    "Table",
    "TakenError",
    "TidewaterError",
    "Totals",
    "UnavailableError",
    "UnconfirmedError",
    "UnsoundError",
    "verify",
]
