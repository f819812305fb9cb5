# A change of roster dropped open nights if more than 16 were open

- **Found by** a model acting as a tester, on real processes, with delayed links.
- **How it showed.** With 23 nights open, a rotation lost seven at every bank, tonight's among them. No command failed.
- **Cause.** The renewals counted against the limit on approvals that await a quorum, so they pushed each other out.
- **Fix.** A carried approval makes no room. The desk keeps them all, and casts 16 at a time, the latest cut-off first.
- **What went wrong on the way.** The first version of that test passed on the old code, as a fast log opened nights between the renewals. It now keeps one of their three approvers away.
- **Test.** `more_open_nights_cross_a_change_than_may_await_a_quorum`.
- **Cost.** None.
