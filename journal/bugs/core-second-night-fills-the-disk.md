# A second night filled a disk that had room for one

- **Found by** a model acting as a tester of this round's fixes, on real processes.
- **How it showed.** A node held the stock of a night that had passed its cut-off without books. Its bank then approved a second night, which was open already. That sealed, and the node stopped with a full disk at every start, in 3 of 5 runs.
- **Cause.** The first sealed session was never held against the disk if the bank had approved it, as the approval was thought to have kept disk for it. But the approval left out an overdue night's stock, which only a newly opened session would have parked.
- **Fix.** An approval no longer lets a session pass the disk beside others. The first sealed one waits, and [later ones make way for it](core-no-room-for-the-first-sealed-night.md). The shares of an abandoned session, which had stayed uncounted until its turn came, are erased at once.
- **Test.** `test_a_night_that_is_approved_as_advised_fills_no_disk` on real processes, and `the_first_sealed_night_gets_disk_without_the_banks_approval` for making way.
- **Considered and dropped.** Counting the overdue night at the approval. That closes one way in, and keeps the bank's book out of a night that can run.
- **Cost.** On such a disk the result comes 20 s later if the night needs that node.
