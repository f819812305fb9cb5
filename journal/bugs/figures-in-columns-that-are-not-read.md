# A misnamed input, and a second table beside the first, were left out in silence

[A later fix](files-adjoining-tables-left-out.md) tells most of what this entry says cannot be told.

A model acting as a tester left both as leads, and a developer reproduced them with `check`.

**How it showed.** Of two files for a program with the inputs `a` and `b`, one had the header `desk,a,bb`. It was read for `a` alone. And under `cell,amount,,Cell 2,Amount 2`, only the left table counted.

**Cause.** Every line and sheet had to be accounted for, but any column could go unread.

**Fix.** Two refusals, each with `--ignore` as the way out. One is for a file that has only one of two inputs which another file has in one table, if it has numbers in a column that the other lacks.
The second is for a known label beside a number in unread columns, beyond a column without a name or under the table's own names with a number.

**Tests.** `a_file_that_misnames_one_of_several_inputs_is_refused` and `a_second_table_beside_the_first_is_refused`.

**What cannot be told.** Exports have other columns, so these stay as they were: a misnamed input that no other file has beside the same input, and a table that adjoins the first under unrelated names, which is
just like `cell,amount,hedge,quantity`. Labels that are numbers count only under the key's own name. A catalogue has no known labels, so a second table beside it is not found, but a book with one of those cells is refused.

**Cost.** A summary by cell beside the table now needs `--ignore`. Files with such columns are walked twice.
