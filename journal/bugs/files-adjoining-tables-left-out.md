# An adjoining table, a second table beside a catalogue and a misnamed input were left out

- **Found by** a model acting as a tester, and listed as a known issue.
- **How it showed.** Under `cell,amount,London,USD` only the left table counted. So it was in a catalogue with `cell.1,group.1,limit.1`. Of `desk,long,shorts` beside a file with `desk,short`, the shorts were lost.
- **Cause.** [The first fix](figures-in-columns-that-are-not-read.md) let each file pass that could also be sound.
- **Fix.** Those are now refused, with the `--ignore` that settles it. In a book: another row's cell beside a number, unless the column is alike in all rows. In a public table: its own names again, its shape beyond a column without a name, or a second key in a register. Among inputs with the same axes: numbers in a column that the missing input's files lack.
- **Tests.** `a_table_that_adjoins_the_first_is_refused_under_any_names`, `a_second_table_beside_a_catalogue_or_a_register_is_refused`, `a_file_that_misnames_one_of_several_inputs_is_refused`.
- **What failed.** At first `--ignore` reached neither a register nor the catalogue of `check`, so those refusals had no way out (`test_ignore_settles_a_doubt_in_a_catalogue_or_register`).
- **Cost.** `cell,amount,hedge,quantity`, a register with `old_key`, and `desk,long,qty` beside `desk,short,price` each need `--ignore`. A book with two columns that are not read is walked once more. [Some tables still pass](open-files-that-look-sound.md).
