# Four commands took a failed look at a file for its absence

**Found by** a model that read the code.

**How it showed.** If the look failed, `check` counted four made-up banks in place of the roster's, `verify --chain` took a result for a folder of results, and `roster new` and `submit --receipt` could overwrite a roster or a later receipt.

**Cause.** `Path::exists` and `is_file` are false on any error.

**Fix.** Each now stops with the error and the path.

**Test.** `test_a_file_that_cannot_be_looked_at_is_not_taken_for_absent`, for `check` and `verify --chain`.

**Cost.** None.
