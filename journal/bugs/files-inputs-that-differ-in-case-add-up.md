# Inputs named `d` and `D` each got the rows of both

- **Found by** a model acting as a tester.
- **How it showed.** Totals of 4 and 400 were both certified as 404.
- **Cause.** The language tells names apart by case, and a file's columns did not.
- **Fix.** A name that has such a twin among the program's inputs, parameters, maps and axes is matched with its case. To refuse such programs lost: those already approved would still be misread.
- **Tests.** `names_that_differ_only_in_case_have_their_own_columns`.
