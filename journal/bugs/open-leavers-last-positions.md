# A leaver makes no record of the positions in its last report

**Found by** a model acting as a tester, on real processes. **It is open.**

**How it showed.** A bank filed and went down. The night ended, and a change removed the bank. It started, fetched the result and read its whole report. After a lost disk `recover` exited 0, and its position in the cell in breach was blank.

**Cause.** `tend` in `crates/node/src/records` returns for a leaver, and members take no piece from one. So a bank that left under a release without records has none at all.

**Suggested fix.** Let members take a leaver's pieces for the nights of its own rosters, within its cap.

**Test.** `test_the_positions_in_a_leavers_last_report_outlast_a_lost_disk`, which is expected to fail.
