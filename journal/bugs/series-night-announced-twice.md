# A later cut-off announced a night that had run

**Found by** a model acting as a tester, on real processes.

**How it showed.** `schedule set` and `status` named today's night as the next.

**Cause.** Only cancelled nights were passed over.

**Fix.** So are those with a result.

**Test.** `test_a_later_cut_off_does_not_announce_a_night_that_has_run`.
