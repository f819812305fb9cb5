# A sound series stopped at the switch, although `stage` passed

**Found by** a tester (a model), on real processes.

**How it showed.** After staging, two of four banks set their orders again with the same terms. The series then had no tables. It also did so once the night before the review had left the last 32.

**Cause.** The switch asked for the proof again, and proofs fade. The proof also took reviews from before the terms, and guessed the quorum from the banks that had decided anything.

**Fix.** A running series [crosses as it is](../series-rule.md#what-040-leaves). The probe notes what it has found sound, and an order that it has not seen fails the test run.

**Test.** `test_a_staging_outlasts_its_proof_and_a_restart`, `test_terms_that_change_after_the_staging_stop_the_vote`, `reviews_from_before_a_night_may_be_from_earlier_terms`.

**Cost.** A bank that changes such an order after staging must stage again, even for a holiday.
