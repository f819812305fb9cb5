# A node with the disk for one night never ran the first sealed one

- **Found by** a tester (a model), on real processes.
- **How it showed.** It held 5 MiB, and said that it had no disk until others ended. Those waited for the first night, which needed it.
- **Cause.** It counted the ledger's charges for every night, also for those of which it had stored nothing.
- **Fix.** A night that is not on its disk counts only with its terms.
- **Test.** `a_night_of_which_a_small_party_has_nothing_does_not_keep_it_from_the_first`.
- **Cost.** None.
