# A bank that had left and upgraded kept an unproven term in its history

- **Found by** a model acting as a tester, in [the fix for leavers](rosters-leavers-that-got-no-results.md).
- **How it showed.** A bank was removed under release 3 while it was down, and all upgraded. `verify --chain` and `roster history` then failed at its node, and it did not start on an empty disk.
- **Cause.** It derived the upgrade of a roster that it is not in, and nobody gives it that upgrade's proof. The term went into `roster.json`, `history.json` and the API's list of rosters.
- **Fix.** A bank that has left omits that term from all three. It also no longer waits to take the upgrade's proof in `roster follow`, which it never would.
- **Not chosen.** Dropping the term from the archive. That would end the trial at once, also for a member that has only mislaid its newest key.
- **Test.** `a_bank_that_was_removed_while_away_gets_its_results_after_the_others_have_upgraded`, which now checks the history and loses the disk. It does not run `roster follow`.
- **Cost.** None known.
