# A night that one node had signed ahead could neither finish nor be abandoned

**Found by** a model acting as a tester, on real processes.

**How it showed.** Of four banks, one had computed a night and signed it ahead of the log, one held the night, and one died. The signer's `abandon` exited 4, so neither verdict had a quorum, and all later results waited.

**Cause.** A member signed once all were *ready*, on the guess that all would compute the outcome. A signer could never vote to abandon.

**Fix.** Signing ahead is gone, with its vote, its table, two requests and `--not-restored`. A member signs only what the ledger has chosen. The simulator now fails any other signature.

**Tests.** `a_lone_outcome_takes_no_quorums_power_to_abandon_a_job_that_has_run_before` and `nobody_certifies_while_the_log_stands_still`.

**Cost.** A trip through the log in every night: see [acting-ahead](../acting-ahead.md).
