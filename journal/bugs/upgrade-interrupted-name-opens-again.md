# An interrupted session's name could be used again

- **Found by** two models acting as testers, on real processes: with a quorum of newcomers, and with two disks that were lost in turn.
- **How it showed.** Members that knew nothing of the interruption approved the name, and the night opened a second time.
- **Cause.** Only each approver's own disk said that the name was interrupted.
- **Fix.** Members recall those names in the log, like the others from before the upgrade, and the next transfer lists them. A session that had opened has t+1 honest approvers. If t+1 recall one that had not, no quorum would have approved it anyway.
- **Test.** `test_newcomers_cannot_use_an_interrupted_sessions_name`.
- **Cost.** None. The name is barred only once t+1 of its approvers have upgraded.
