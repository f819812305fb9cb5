# With one listener down, `filer submit` never learnt that its night was over

**Found by** a model acting as a tester. The command ran for ever and kept the folder's lock, so the next night's book was not filed.

**Cause.** It ended only after every carrier had refused twice in a row, and each failure began that count again.

**Fix.** A carrier that says a night is closed is asked for a quorum's confirmation, which ends the run at once. Otherwise refusals count by carrier, and t+1 are enough (`filer/setbacks.rs`). Where
the listeners cannot settle it, the run ends with exit 3 and says so.

**Tests.** `a_filer_learns_that_its_night_is_over_while_a_listener_is_down` and `a_filing_always_ends_and_one_refusal_among_failures_is_not_believed`.

**Cost.** A run no longer waits out every outage. It exits 3 after a minute if some listeners refuse, or after ten minutes unless a timed cut-off is ahead. No member signs that a night
is cancelled, so with t+1 addresses and one down, a cancelled night gives exit 3 and not 4.
