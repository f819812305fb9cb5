# Secret keys on a further sheet or above the header were left out

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Two flagged accounts on a second sheet were dropped with exit 0, and another bank's certified `hit` was 0.
- **Cause.** The guards knew a row outside the table by its label, and a secret axis had only the labels of the table itself.
- **Fix.** Each axis says whether a field could be its label: see [guards for secret keys](../guards-for-secret-keys.md).
- **Tests.** `a_key_outside_the_table_is_not_left_out` and `one_book_saved_in_many_ways_is_that_book_or_is_refused`.
- **Cost.** Beside a list of plain names, a note such as `Entity,4711` is refused too, since it could be a row.
