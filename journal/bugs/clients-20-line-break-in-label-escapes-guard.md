# A line break in a label got a formula past the guard in CSV

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A posted job had a group with a line break and `=6*7;` in its name. A spreadsheet that splits at semicolons would take that for a cell of its own.
- **Cause.** The guard relied on labels having no control characters, which only the reader of files checked.
- **Fix.** `admit` refuses such labels. For results that exist, the guard also splits at line breaks.
- **Tests.** `labels_are_such_as_a_file_could_give` and `a_formula_after_a_line_break_is_guarded`.
- **Cost.** A folder that was saved with such a label must be saved again to verify.
