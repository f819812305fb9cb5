# A leaver audited a discard, and kept the result

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With `keep_results`, its audit log said that only the certificate was kept. `result` and `report` still gave everything.
- **Cause.** The engine took a discard only while it was active, which a leaver's never is.
- **Fix.** A leaver's engine takes it too.
- **Test.** `test_a_leaver_discards_old_results`.
