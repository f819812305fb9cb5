# Python's `set_schedule` raised a warning after it had set the order

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With `CatalogueWarning` as an error the call failed, and tonight's session was approved all the same.
- **Cause.** It warned from the answer to its PUT.
- **Fix.** It warns from a preview first.
- **Test.** `test_groups_that_look_alike_give_a_warning_before_the_approval`.
- **Cost.** The job is compiled once more.
