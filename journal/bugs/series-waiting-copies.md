# Copies in early orders undid a later review

**Found by** a model acting as a tester, on real processes.

**How it showed.** Two banks named a new publisher with Monday's catalogue. All reviewed Tuesday's. When the new terms got their quorum, Monday's came back.

**Cause.** Only copies under the terms in force were ever spent.

**Fix.** A review of other tables spends the copies that wait for their terms. If those terms have another program, the series then waits for tables.

**Test.** `waiting_copies_undo_no_later_review_and_that_review_serves_no_other_program`.
