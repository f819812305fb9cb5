# After a cancelled night, one member could take the followers back to an older grouping

- **Found by** a model acting as a tester of 0.2.0, on real processes.
- **How it showed.** A night opened with regrouped cells and was cancelled. The next day the followers took the older grouping on one member's word.
- **Cause.** A cancelled session leaves no terms behind, so the followers compared with the last night that ran.
- **Fix.** A node notes the grouping of each session that it approves. If the newest night that did not run had another than the last that did, one member's word is enough for neither: a follower waits for t+1, and its status says why.
- **Wrong guesses.** Making the cancelled night the baseline would have the orders fall back on a catalogue that a quorum may have cancelled for being wrong. Waiting after every cancelled night would drop that day's new limits.
- **What is left.** From halfway the orders still fall back on the last catalogue that ran, as when the followed member is down. A bank that missed the cancelled night [did not wait](absent-follower-lets-one-member-undo.md).
- **Tests.** `one_member_cannot_undo_a_regrouping_whose_first_session_was_cancelled`, `a_cancelled_night_with_the_usual_groups_holds_up_no_follower`.
- **Cost.** A small table, and a commit for each approval.
