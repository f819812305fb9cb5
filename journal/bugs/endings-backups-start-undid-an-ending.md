# A backup's waiting start came into force after a later ending

**Found by** a model acting as a tester, on real processes.

**How it showed.** A backup had revision 2 of a token and an order, which no quorum had heard. After a lost disk the bank ended both, at revision 1. The backup then brought revision 2 into force.

**Cause.** The ledger took any higher revision, whether or not its node had known of the ending.

**Fix.** A decision's serial counts those that its node knew before it, and a start follows an ending only with a higher one.

**Tests.** `test_a_backups_waiting_token_undoes_no_later_revocation` and `a_start_that_waited_in_a_backup_follows_no_ending_that_came_since`.
