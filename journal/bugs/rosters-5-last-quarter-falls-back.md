# An order took its own approval in flight for a split

- **Found by** a model acting as a tester, on real processes, with a silent link and with the WAN's delay.
- **How it showed.** The third of three like approvals came in the last quarter before the cut-off. A second later that bank's order moved to last night's catalogue, the others followed, and the night ran on yesterday's limits.
- **Cause.** An order counts its own approval before the log has it. In the last quarter it fell back as soon as a quorum had approved anything, and never asked whether those approvals differed. It relied on the session having opened by then.
- **Fix.** An order never falls back while some terms have a quorum, its own approval included. It moves to those terms if it may, and otherwise stays. This also covers a session that has its quorum and waits for its turn to open.
- **A wrong guess.** Counting approvals by digest is not enough. A liar can name the right digest in an approval that differs in another field. That would pass for a quorum, and keep honest banks from falling back for good. So each of the log's entries is counted by itself.
- **Test.** `approvals_that_a_quorum_shares_are_no_split`.
- **Cost.** None.
