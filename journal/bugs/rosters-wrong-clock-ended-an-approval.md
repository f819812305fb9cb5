# A clock that was wrong for a moment ended an approval for good

**Found by** a model acting as a tester, on real processes.

**How it showed.** A node started with its clock an hour ahead. Its bank's approval of a timed change was ended, and the change never came.

**Cause.** The node ended the approval, which is final, on one reading of its own clock.

**Fix.** That reading now only lowers the approval's stage, which lets waiting nights open and can be undone. The ending needs t+1 peers' clocks to agree for 15 s.

**Tests.** `test_one_wrong_clock_ends_no_approval_of_a_timed_change` and `a_clock_that_no_peer_agrees_with_only_lowers_the_stage`.
