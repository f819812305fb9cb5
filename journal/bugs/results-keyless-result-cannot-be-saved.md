# Without the key of its day, `result --out` saved nothing of a night

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** It exited 4 at the private table, before it had written the certificate or the public tables.

**Cause.** The fix for [operator-9](operator-9-private-table-silently-empty.md) refuses private tables, and the command fetches everything first.

**Fix.** It saves the rest, and then exits 4. A later tester found that Python's `save_result` still saved nothing, and it now does the same.

**Test.** `test_both_clients_save_the_public_tables_without_the_key_of_their_day`.
