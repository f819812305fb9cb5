# After a lost disk the oldest report loses its changes

- **Found by** a model acting as a tester, on real processes. It was known issue 140.
- **How it showed.** The night before was discarded. After `recover` the report had no `previous`, no `new` or `continuing`, and no cured rows. Its breaches and unconfirmed rows were right.
- **Cause.** Only the saved report has those changes, and no record has that.
- **Fix.** The changes follow the note of the unconfirmed breaches in its record, where 0.5.0 does not look. The fear that its size would leak was unfounded, as every member has the results that it follows from. It is made before the bank discards the night before, which waits for a quorum to store it, or once over t members have discarded that night. Noting every night at once would need neither trigger, but names every breach for as long as results are kept.
- **No bug.** `recover` exits 4 if all other members have discarded a result that the bank had not. That result is then really lost, and the manual says so.
- **Test.** `test_oldest_reports.py`.
