# One failed read of a kept night's name erased its sound shares

- **Found by** a tester (a model), on real processes.
- **How it showed.** Three nodes started while reads failed for a few seconds, and the night was gone afterwards.
- **Cause.** While its ledger is behind, a node spares a night by its name. A name that could not be read counted as that of a night which had ended. An outdated node likewise took it for one that had expired.
- **Fix.** Such a night is spared, and an outdated node counts a night's term without reading its name.
- **Test.** `test_reads_that_fail_for_a_while_at_three_banks_erase_nothing`.
- **Cost.** If the name is truly damaged and the night also ended while the node was down, its shares stay on the disk.
