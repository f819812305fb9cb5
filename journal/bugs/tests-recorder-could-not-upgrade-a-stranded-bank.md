# The history check could not upgrade a bank that the others had left behind

- **Found by** a check with 17 members and power losses, from the first release.
- **How it showed.** Two banks had computed a result and lacked its certificate when the others upgraded. Their new nodes refused to start, and the run ended.
- **Cause.** The refusal was right, and named the manual's step: `may_interrupt`. The recorder had never learned that step.
- **Fix.** The recorder takes it for a bank that has gone without a quorum under the old release, and for no other.
- **Test.** The same run, resumed from its folders. Both banks followed and got every result, and every promise was kept. It has no test of its own, as it needs the old release and a race.
- **Cost.** None.
