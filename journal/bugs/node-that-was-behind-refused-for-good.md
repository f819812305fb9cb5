# A node that was catching up refused sound commands for good

**Found by** testers of 0.6.0, which were models, on real processes, in three ways.

**How it showed.** `terms`, `approve --proposed-by` and `roster approve` said that a night or a roster did not exist. A new policy denied a book that counted. After a lost disk, the repeat of the order in force exited 4.

**Cause.** Each handler had to ask by itself whether its view was current, and whether the disk had what the ledger names.

**Fix.** One layer in front of all routes turns `not-found` and `conflict` into `unavailable` if the view was not current. A roster and the policy get the same doubt. An order, an approval or a proof that `recover` may bring back is `not-yet`. [The options](../final-answers.md).

**Test.** `test_catching_up.py`, which asks every route that reads, and repeats the commands, at four stages of a restore.
