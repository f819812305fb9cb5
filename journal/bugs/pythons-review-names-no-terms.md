# Python's review names no terms

**Found by** a tester (a model), on real processes.

**How it showed.** Python's `review` counts under new terms, if those come while it waits.

**Cause.** It sends no `terms`, so each retry takes those of the moment.

**Fix.** It reads the publication first, and names its digest and terms, as the command does.

**Test.** `test_a_review_names_the_tables_and_the_terms_that_it_has_read`.
