# `schedule set` summed up other tables than it gave

**Found by** a model acting as a tester, on real processes.

**How it showed.** A bank confirmed 20 cells and reviewed a file of 2, whose warning was dropped. A program with another parameter was refused.

**Cause.** The summary always put the tables in force under the order's program.

**Fix.** It is of the tables that the order gives, if they count as a review.

**Test.** `test_a_bank_confirms_the_summary_of_the_tables_that_it_gives`, `test_a_program_with_another_parameter_comes_with_its_tables`.
