# Without the key of its day, `result --out` saved nothing of a night

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** It exited 4 at the private table, before it had written the certificate or the public tables.

**Cause.** The fix for [operator-9](operator-9-private-table-silently-empty.md) refuses private tables, and the command fetches everything first.

**Fix.** It saves the rest, and then exits 4. Python's `save_result` still saves nothing in this case.

**Test.** None in the repository. The tester's script now holds.
