# After an upgrade in mid-night, one member took the followers back to an older grouping

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The upgrade interrupted a regrouped night. The followed member alone then proposed the old groups, and all followers approved at once.
- **Cause.** Only cancelled, lapsed and abandoned nights counted as opened and not run. The rerun's result had covered the gap, until [reruns no longer counted](what-if-session-becomes-last-night.md).
- **Fix.** An interrupted night counts too, with an unknown grouping. The terms that the bank had saved need not be those that opened.
- **Test.** `test_one_member_cannot_undo_a_regrouping_that_the_upgrade_interrupted`, which needs 0.2.0.
- **Cost.** The night after an interrupted one needs t+1 banks that vouch, or it falls back on the last catalogue that ran.
