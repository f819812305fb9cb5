# After the upgrade from 0.4.0, a bare `cancel` that ran again voided receipts

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The night had been approved twice before the switch.
- **Cause.** Release 5 did not count earlier approvals.
- **Fix.** An inherited approval above revision 1 is taken to follow another.
- **Tests.** `a_later_revision_of_an_approval_may_follow_another`.
