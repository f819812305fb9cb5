# A series of the banks' own program stopped at the switch

**Found by** two testers (models), on real processes.

**How it showed.** Staging and the test run passed, and the next night never opened.

**Cause.** Tables had to name their declarations, and 0.4.0's name none.

**Fix.** Only a new publication or review must. Reviewed tables cross into new terms only if the two programs declare alike.

**Test.** `test_a_program_of_the_banks_own_keeps_its_tables`.
