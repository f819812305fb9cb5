# A clock that was briefly wrong let a night pass a timed change

- **Found by** a model acting as tester, by reading. A test of the task then showed it.
- **How it showed.** A bare quorum approved a timed change. One clock was a day off for a moment, and a night opened that had waited for the change.
- **Cause.** To lower a node's stage counted as harmless, since it can rise again. But a night that has opened stays in the way.
- **Fix.** A clock still takes `Ready` back at once. It frees nights only once peers have agreed with it for 15 s, or it has said so for half an hour.
- **Test.** `a_clock_that_is_wrong_for_a_while_lets_no_night_pass_a_timed_change`.
- **Cost.** After a change has lapsed, nights open 15 s later. If no clocks agree, that is half an hour.
