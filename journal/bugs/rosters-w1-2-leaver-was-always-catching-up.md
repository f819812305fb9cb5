# A bank that had left was told for ever to try again

- **Found by** a model acting as a tester.
- **How it showed.** At a removed bank, `receipt` for a cancelled night or an unknown name exited 3.
- **Cause.** A leaver ran no log, so it never counted as caught up, and that was asked before whether the night had ended.
- **Fix.** A leaver has caught up once it holds its last results. That came with their fetching. A night that is known to have ended is now refused for good, whatever else the node lacks.
- **Tests.** `a_bank_that_has_left_knows_that_a_night_was_cancelled`.
- **Cost.** None. The tester also saw `accepted` in the list of submissions of a cancelled night. That list is the only place where the receipt can still be had, so it stays, and the manual says what it means.
