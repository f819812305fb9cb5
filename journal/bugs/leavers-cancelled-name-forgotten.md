# A night that was cancelled under 0.1.0 could run after the upgrade

- **Found by** a model as tester, on real processes.
- **How it showed.** Four banks filed, a quorum cancelled, and all upgraded. The name was approved again, and got a result.
- **Cause.** Members recall the endings that they have archived, and the first two releases archived none.
- **Fix.** A receipt shows that its session opened. So once a node has all earlier results, it takes a receipt's session for cancelled if that has no result, no known ending, and was not interrupted. It refuses the name, and recalls it. This also covers a folder that went through 0.2.0.
- **What stays open.** A member without a receipt is no witness. Those releases erased a cancelled session's proposal, approval and vote from the engine's disk. The name is left only in the old log, whose votes an upgrade never replays. So the known issue on names with t or fewer witnesses stays. To read that log under the old rules was not tried.
- **Tests.** `a_night_that_was_cancelled_under_the_first_two_releases_keeps_its_name`, in which t+1 banks had filed.
- **Cost.** Each start reads the receipts of earlier releases once.
