# More values were misread in silence

- **Found by** a model acting as a tester, who saw each once or read it in the code. The tests are in `crates/tables/tests/exports`, but for the last.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--where` kept the wrong day of `30-Jan-31` under `--date-order ymd` | A month's name always followed the day | The order holds there too, and a row that has the wanted day the other way round is doubted. A draft still asks for none | `a_year_comes_before_a_months_name_if_the_order_says_so` |
| `--where w=1001` dropped `None`, `'1001`, `1.001E+03` and `Err:502`, and `1.0` for `1` in a part of the cell | They passed for other values | They are doubted. `NA` and `None` are so only beside a number | `a_filter_for_a_number_doubts_its_other_spellings` |
| `{"x": [None]}` checked as zero | A blank row is skipped, which left a nil return | A single figure's blank row is refused | `a_single_figure_that_is_blank_is_no_zero` |
| An amount that was merged across debit and credit was a debit | Only merges down were kept | It is refused | `an_amount_that_is_merged_across_debit_and_credit_has_no_sign` |
| A file formatted `Dr` and one formatted `Cr` were added | Formats were compared within a sheet | Also between an input's files | `the_formats_of_several_files_show_one_sign_and_currency` |
| The holidays `2027-12-25,26` lost the 26th | A bare number passed for a name | A later day of the month is refused | `a_holidays_file_has_one_date_on_a_line` |
