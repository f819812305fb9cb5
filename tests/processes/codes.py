"""The commands' exit codes, as docs/reference/exit-codes.md has them."""

FAILED = 1
INVALID = 2
UNAVAILABLE = 3
REFUSED = 4
TIMEOUT = 5
UNSOUND = 6
OUTDATED = 7
