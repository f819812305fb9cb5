# A waiting `schedule set` outlived a later `clear`

**Found by** a tester (a model), on real processes.

**How it showed.** The `clear` exited 0, and the changed order stood afterwards.

**Cause.** The `clear` ended the revision that stood, and the waiting command had a higher one.

**Fix.** The command and Python first read the revision that stands, and the node refuses the order if that has been cleared since. This mends only a part. Nothing but a clock orders two commands that the node has yet to answer, so that stays a [known issue](../../docs/known-issues.md).

**Test.** `test_an_order_that_waits_to_be_confirmed_does_not_outlive_a_clear`.
