# `--footer skip` dropped the last secret keys if their amounts were faulty

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A last row with a valid LEI and `$9000.00` was passed over as a notice.
- **Cause.** The walk that lists the keys knew no labels, and the walk that reads the amounts knew only those that were listed.
- **Fix.** The second walk also knows what could be a key, and refuses the row for its amount.
- **Tests.** `a_last_row_with_a_faulty_amount_is_no_footer`.
- **Cost.** Below a list of plain names, a footer such as `Run,R17` is refused.
