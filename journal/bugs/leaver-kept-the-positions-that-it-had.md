# A bank that left did not hand over the positions of a result that it already had

- **Found by** a tester (a model), on real processes.
- **How it showed.** A bank's link failed just after a result, and the bank was removed. It returned, later lost its disk, and `recover` exited 0 with a blank position.
- **Cause.** The result had been settled while the bank was a member. Members take another kind of record from a leaver, and nothing looked at the result again.
- **Fix.** What is settled holds for one engine, and a leaver has a new one.
- **Test.** `test_a_leaver_hands_over_the_positions_of_a_result_that_it_had_as_a_member`.
- **Cost.** None beyond what a restart after leaving already sent.
