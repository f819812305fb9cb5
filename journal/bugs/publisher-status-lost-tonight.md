# `publisher status --missing` named nobody after a change of terms

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** Two books were missing, and the command exited 0 with no line about any night.

**Cause.** New terms clear the list from which it took the night.

**Fix.** It also takes the last night that opened, which stays. With no night, the command says so.

**Test.** The end of `test_a_bank_that_was_down_joins_tonight_although_later_nights_have_other_terms`.
