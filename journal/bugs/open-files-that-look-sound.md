# Some faulty files are the same as sound ones

**Open, and no reader can tell.** Each of these is, byte for byte or in every column's shape, also an ordinary file with another meaning. A reader sees only the file, so it
must misread the one or refuse the other. We refuse where the sound twin is rare. These twins are the commonest files there are. For a book, the ledger's control totals tell them apart.

| Faulty file | Its sound twin | Test that is expected to fail |
| --- | --- | --- |
| A subtotal without a mark, if it is round or most cells have none | Trades of 100, 200 and 300 | `a_round_subtotal_without_a_mark_is_not_added` |
| An unquoted `1,234` in a row that leaves out its last field, before a column of like numbers: shorter ones, those of four digits, or those of several lengths | An amount of 1 and a quantity of 234, or an id of 999 before 1000 | `an_unquoted_comma_does_not_fill_a_column_of_like_numbers` |
| An unquoted `1234,50` in such a row, where nothing shows a decimal comma | An amount of 1,234 and a quantity of 50 | `an_unquoted_decimal_comma_does_not_fill_an_omitted_column` |
| An adjoining table under unrelated names, whose cells are each row's own, all one, or numbers | A name or an id, and a quantity | `an_adjoining_table_of_the_same_cells_is_not_left_out` |
| A table that adjoins a catalogue under unrelated names | An owner, a desk and a year | `a_table_that_adjoins_a_catalogue_is_not_left_out` |

A catalogue makes its own labels, so nothing marks a word as a cell. But a book that has one of the lost cells is refused, unless it sets them aside.

- **Found by** models acting as testers.
- **What was fixed.** [Subtotals](files-unmarked-subtotal-added.md), [split numbers](files-split-number-fills-an-omitted-column.md) and [tables](files-adjoining-tables-left-out.md), wherever the file shows them.
- **What lost.** Refusing every column that is not read, until `--ignore` names it. That would end the last two rows, but refuse nearly every export that works today.
