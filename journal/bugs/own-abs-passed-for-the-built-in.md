# A program's own `abs` passed for the built-in one

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** The report called an unchanged breach cured.

**Cause.** The report knows `abs` and `sum` by their names, and a program may hide both.

**Fix.** A program that defines either is not taken to net plainly.

**Test.** `a_programs_own_function_does_not_pass_for_the_built_in_one`.
