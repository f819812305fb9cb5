# A spacer column, an index of two columns and a sound flag were refused

- **Found by** a model acting as a tester, with `check`.
- **How it showed.** `id,name,cell,,amount` and pandas' `,,cell,amount` passed for two tables. `is_long` with `Si` and `No` passed for unsigned shorts.
- **Cause.** Any column without a name, anywhere between a column and the amounts, set it apart. A word that is not known always counted for the shorts.
- **Fix.** A gap counts only outside the table, and before the first name only if it is blank. The only unknown word beside the known word for shorts is its opposite.
- **Tests.** `an_index_or_a_spacer_makes_no_second_table`, `a_flags_unknown_word_is_the_opposite_of_its_known_one`.
- **Still refused, with the option that settles it.** `Si` in every row, which only a dictionary tells from `nie`. The row's own cell beside a number beyond a spacer, which is just how two desks' tables in the catalogue's order look.
- **What failed.** We also let `long_position` pass if it was 0 in every row. But that is the same file as a book of unsigned shorts, which then counted as longs. It is refused again, with `--negate` and `--ignore` (`zeros_under_a_sides_name_may_flag_shorts`).
  The first rule for gaps also let a table between the cells and the amounts pass, and one beyond a filled column without a name. A tester's files showed both, and they are refused again.
- **Cost.** Two words for no in one column pass for opposites, if only the known one's amounts are negative.
