# An older draft undid a repeated last word, if the backup was followed by a restart

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** A bank filed 222.00, and was stopped, copied and started. A request with 111.00 failed before it reached the node, and the bank submitted 222.00 again. After a restore, the retry of 111.00 counted.

**Cause.** The node compared its own last arrival with the log's by the rule for new requests. Under that rule, nothing that came after one start is before anything of another start. So the log's later arrival was ignored. The test of [the earlier fix](books-broken-off-draft-outlives-a-restore.md) gave both one start.

**Fix.** Two arrivals that are both on file are compared by their times. If the clock was set back between them, the node keeps the higher time, which refuses more old requests and no new one.

**Test.** `a_repeat_that_a_backup_lacks_still_overtakes_an_older_request` now also has a later start.

**Cost.** None.
