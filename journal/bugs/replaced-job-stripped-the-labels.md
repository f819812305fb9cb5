# A replaced job overwrote the correction's labelled table with a bare one

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Both jobs shared `--out`, and the replaced one ended last. The hits then named no account.
- **Cause.** A job whose book could not label the rows saved them without labels.
- **Fix.** No bare table replaces a labelled one of the same certificate, in any command or in Python.
- **Tests.** `test_a_replaced_job_leaves_the_corrections_labels`.
- **Cost.** None.
