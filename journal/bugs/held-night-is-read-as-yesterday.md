# A series read yesterday's night while a change held today's back

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** On the day of a timed change of roster, a reading series certified yesterday's total, with no warning.
- **Cause.** It chose among the nights that had opened, and waited ten minutes at most for one that was due.
- **Fix.** A night that t+1 banks approve has its place before it opens. Its reader waits until just before its own cut-off, and then names it as missing. After a switch, an order chooses again unless its session had opened.
- **Tests.** `test_no_older_night_passes_for_one_that_a_change_holds_back`.
