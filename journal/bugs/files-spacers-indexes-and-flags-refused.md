# A spacer column, an index of two columns and two sound flags were refused

- **Found by** a model acting as a tester, with `check`.
- **How it showed.** `id,name,cell,,amount` and pandas' `,,cell,amount` passed for two tables. `long_position` with only zeros, and `is_long` with `Si` and `No`, passed for unsigned shorts.
- **Cause.** Any column without a name, anywhere between a column and the amounts, set it apart. Zeros alone made a flag, and a word that is not known always counted for the shorts.
- **Fix.** A gap counts only outside the table, and on its left only if it is blank. Zeros alone make a flag only under the side's own name or a name such as `is_long`. The only unknown word beside the known word for shorts is its opposite.
- **Tests.** `an_index_or_a_spacer_makes_no_second_table`, `a_size_of_zero_is_no_flag`, `a_flags_unknown_word_is_the_opposite_of_its_known_one`.
- **Still refused, with the option that settles it.** `Si` in every row, which only a dictionary tells from `nie`. The row's own cell beside a number beyond a spacer, which is just how two desks' tables in the catalogue's order look.
- **Cost.** A book of unsigned shorts alone, whose flag is `long_position` and 0, counts as longs.
