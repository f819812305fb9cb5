# The probe of an upgrade held every result in memory

- **Found by** a tester (a model), on real processes.
- **How it showed.** Its peak grew with the archive: 249 MiB for one of 202 MiB.
- **Cause.** The [fix of discards](discard-left-salts.md) moved the outcomes to a secret table, also in drafts, which keep their changes in memory.
- **Fix.** A draft maps the keys, and reads a value only when it is asked for.
- **Test.** `a_draft_shows_the_moved_tables_and_holds_none_of_them`.
