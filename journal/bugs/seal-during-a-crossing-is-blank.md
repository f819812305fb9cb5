# A night that sealed while a kept one was crossing was blank

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A key was rotated a minute before a cut-off. The kept night crossed only after the seal of the night that read it.
- **Cause.** Folds made way for that very cut-off, and a session with inputs did not wait for them.
- **Fix.** The ledger seals no session while a night that it reads is only slow. A crossing that a session waits for is not put off.
- **Tests.** `test_a_night_near_its_cutoff_reads_one_that_has_yet_to_cross`, `a_seal_waits_until_a_crossing_night_is_folded_or_forgotten_and_holds_up_no_other`.
- **Cost.** A night that cannot cross holds its readers until it expires or is forgotten. They take books meanwhile, as a late night does.
