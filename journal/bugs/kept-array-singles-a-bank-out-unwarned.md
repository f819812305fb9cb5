# A query of a kept array gave one bank's figure with no warning

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A night kept `x - cap`, with a cap for each bank. `sum(max(excess, 0), bank)` then gave one bank's figure, and its summary did not warn.
- **Cause.** The description did not say that the rows had something in them that tells banks or bins apart.
- **Fix.** It now says when they have not. Any other array of single banks' rows is taken to have both.
- **Tests.** `a_bank_that_is_singled_out_through_a_kept_array_is_warned_of`.
- **Cost.** Queries of nights that 0.4.0 kept may be warned of without need.
