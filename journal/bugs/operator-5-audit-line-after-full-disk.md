# After a full disk, the next change was missing from the audit log

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A token that was made after the disk had been freed did not show in `audit`.

**Cause.** Its line was appended to a torn one, and the two did not parse.

**Fix.** A line starts with a line break if the file does not end with one.

**Test.** `a_torn_line_of_the_audit_log_does_not_hide_the_next_change`.
