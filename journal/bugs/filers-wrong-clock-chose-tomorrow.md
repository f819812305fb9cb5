# A filer's clock that was wrong at the start put today's book into tomorrow's night

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The host booted nine hours ahead, and was put right before a listener answered. Tomorrow's result was certified with today's figures.
- **Cause.** The job's start was read from the host's clock before any member had accepted that.
- **Fix.** The start is worked out from the accepted time. See [the design](../jobs-across-midnight.md).
- **Tests.** `test_a_filers_clock_that_was_wrong_at_the_start_names_no_night` and `a_clock_that_is_a_little_past_the_members_midnight_is_disputed`.
- **Cost.** A job whose clock was behind by a day's change refuses, and has to be run again.
