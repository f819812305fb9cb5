# A backup's waiting token replaced a confirmed one of its revision

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Two revisions timed out and went into a backup. After a restore the second worked, in place of the one that the bank had made since.
- **Cause.** Since [endings are named](../named-endings.md), a start counts the decisions before it. Its serial could so be that of the next amendment.
- **Fix.** Starts have even serials, and amendments odd ones.
- **Tests.** `a_start_that_waited_in_a_backup_passes_for_no_amendment`.
