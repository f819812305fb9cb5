# A change of roster dropped the votes to extend, cut off or cancel a night

- **Found by** a model acting as a tester, on real processes, with no fault. A second one found the same of the other two votes.
- **How it showed.** Two banks voted to extend a night before a rotation, and two after it. The night sealed at its first cut-off, and a bank was shut out. Words on a manual cut-off were lost alike. One vote to cancel also kept its bank from renewing its approval, which could end the night.
- **Cause.** Only the proposal was carried over, and not even that after a vote to cancel.
- **Fix.** All words cross together, as for [rosters/11](rosters-11-late-renewal-overrides-newer-word.md). A vote to cancel an open night leaves its approval standing.
- **Test.** `votes_to_extend_to_cut_off_and_to_cancel_cross_a_change`.
- **Cost.** None.
