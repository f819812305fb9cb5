# `recover` failed for good at a bank that had joined again with another recovery key

- **Found by** a model acting as tester, on real processes.
- **How it showed.** `recover` exited 4, and asked for the key that the bank had destroyed when it left. So no later restore could end. A member that lost its recovery key with its disk was in the same place.
- **Cause.** Members keep a bank's records by its name, and nothing gave up those that it cannot open.
- **Fix.** `recover --reseal --give-up` seals again all that the disk has, and then discards what is still under other keys.
- **What lost.** Passing over the records of an earlier membership by itself. No node can tell a destroyed key from one that is still in a safe, and a bank destroys that key once `--reseal` has exited 0. So only the bank's word may end them.
- **Test.** `test_a_bank_that_joins_again_with_another_recovery_key_can_recover`.
