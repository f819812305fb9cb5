# A damaged result that no peer kept blocked the next night's report

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** One bit flipped in January's result, which all the others had discarded. February's report said "try again shortly" for ever, and February's book stayed on the disk.

**Cause.** Mending never asked the peers whether they still had the result, so "being fetched" never ended.

**Fix.** Mending uses the passes of [operator-1](operator-1-slow-fetch-gives-up-results.md). A damaged result that nobody keeps is passed over, and a report then does without the comparison. What is left of it stays on the disk.

**Test.** `a_damaged_result_that_nobody_keeps_is_passed_over_and_is_not_discarded`. The report itself is checked only by the tester's script, with the archive's folder renamed for release 4.
