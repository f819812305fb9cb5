# A clock that was ahead for a while failed the upgrade for everybody

- **Found by** a tester (a model), on real processes.
- **How it showed.** That node made its test run alone, and its finding was final. With up to nine banks, all must pass by default.
- **Cause.** A node began the run by its own clock.
- **Fix.** It begins by a time on which t+1 clocks agree, and counts on from the last such time. The first fix lacked that, so the last node to reach the time had no peers left and never began. The tester's script showed it on a busy machine.
- **Test.** `test_a_clock_that_is_ahead_begins_no_test_run` and `test_a_node_that_comes_to_the_time_last_joins_the_test_run`.
- **Cost.** None.
