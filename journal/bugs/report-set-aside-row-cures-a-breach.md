# A breach whose row was set aside was `cured`

- **Found by** a model acting as a tester.
- **How it showed.** An export renamed a cell, and `--unknown set-aside` dropped it.
- **Cause.** The changes knew nothing of such rows.
- **Fix.** It is `unconfirmed`, unless the bank is known to have held nothing in it the night before.
- **Test.** `test_a_breach_whose_row_was_set_aside_is_not_cured`.
- **Cost.** Other banks cannot know of those rows.
