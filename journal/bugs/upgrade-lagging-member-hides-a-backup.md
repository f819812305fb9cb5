# An upgraded backup revived a revoked token and a cleared order, with no liar

**Found by** a model acting as a tester, on real processes. One peer was down during the revocation, and another upgraded three seconds late. The revoked token then read private outputs again.

**Cause.** The bank imported its list unless t+1 of the first n−t extents went further. So silence counted as proof. Those two quorums may share only t members beside the bank.

**Fix.** It imports the list only once a quorum's extents go no further, and drops it only once t+1 members cannot vouch. In between it waits. Dropping it on one member's word would have let a liar end every bank's tokens.

**Test.** `test_a_member_that_missed_a_revocation_does_not_help_a_backup_to_undo_it`, and `a_bank_whose_old_ledger_is_behind_that_of_an_honest_member_imports_none_of_its_list`.

**Cost.** Liars can make orders and tokens wait until the last honest bank has upgraded. What 0.4.0 has already revived cannot be found, as an import erases the extents on its bank: the owner must end it again.
