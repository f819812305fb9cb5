# Disks lost in turn used up the ration of repairs

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With four nights open, the third bank to lose its disk never caught up before the seals. A node that lost its disk a fifth time in one night could not help to finish it.
- **Cause.** The ration over all sessions assumed that a loss needs t+1 repairs. But a bank that has lost its disk cannot serve its book again, so a later loss needs up to n in each open night. One book is repaired at most four times for one party.
- **Fix.** That ration grows with the sessions that have books, up to 8. [The fifth loss in one night](core-K28-fifth-lost-disk.md) was mended later.
- **Test.** `banks_that_lose_their_disks_in_turn_catch_up_in_several_open_nights`.
- **Tried and dropped.** Not charging for the inputs of banks that logged a loss would give liars free repairs every night. One more repair after the seal was tried, and did not help: a repair needs 2t+1 other holders, and if those are up the night ends without the node.
- **Cost.** Liars can cause up to 8 times as many needless repairs once, if that many nights have books.
