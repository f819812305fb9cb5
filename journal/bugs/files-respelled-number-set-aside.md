# `--unknown set-aside` left out the known cell 1001 as `1001.0`

- **Found by** a model acting as a tester.
- **How it showed.** 300.00 was certified as 100.00, though the totals stated the row.
- **Cause.** Only zeros that had been dropped in front counted as a slip.
- **Fix.** A number that equals a known one, whatever its zeros, is refused as a slip.
- **Tests.** `a_known_number_in_another_spelling_is_not_set_aside`.
- **Cost.** A new cell `1.1` beside a known `1.10` cannot be set aside.
