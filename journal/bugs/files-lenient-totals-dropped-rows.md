# A fix for sound totals dropped a hedge, and added euros to dollars

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Under `--footer skip`, a last row with a blank cell passed for a total if it offset the row above, or had the net and an id with other letters. Two workbooks whose formats printed `dollars` and `euros` were added up.
- **Cause.** To refuse fewer sound files, any gross had come to count as a sum, only the first row's letters made an id, and a format's word was ignored if it named a currency.
- **Fix.** A gross needs the word `Total`, and ids are compared by their shape. The words of formats must agree again.
- **What stays.** Under that option, a last row with a blank cell still passes for a total if its amount is exactly the others' net, and its id is a number or of another shape. Sound totals have such fields too, as a count or an entity's code.
- **Tests.** `a_last_row_with_a_blank_cell_is_no_footer`, `the_formats_of_several_files_show_one_sign_and_currency`.
