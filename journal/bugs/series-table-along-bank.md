# A table along `bank` blocked the night after a change of members

**Found by** a model acting as a tester, on real processes.

**How it showed.** Tables for the new members were reviewed in good time, but no order approved the night. The newcomer's order was refused.

**Cause.** The night kept the version that it had under the old roster.

**Fix.** A night that t+1 banks cannot approve takes the next version. An order's summary leaves out tables that do not fit.

**Test.** `test_a_night_that_was_open_takes_the_tables_for_its_new_members`.
