# A night was skipped if a chosen roster was still waiting at its cut-off

- **Found by** a model acting as a tester, on real processes, with a session that every node held.
- **How it showed.** A rotation was chosen, and waited for a stuck session. No order ever approved the next night.
- **Cause.** The desk refused approvals while a successor was chosen, so nothing was saved for the next roster.
- **Fix.** It takes them, and they cross with the bank's other words, as for [rosters/11](rosters-11-late-renewal-overrides-newer-word.md).
- **Test.** `an_approval_that_is_given_while_the_successor_is_chosen_stands_under_it`.
- **Cost.** None.
