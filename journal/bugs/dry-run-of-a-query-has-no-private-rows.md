# The dry run of a query gave no private outputs

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Each private table had only its header.
- **Cause.** The dry run made every bank absent, and only present banks' rows are opened.
- **Fix.** Each bank has a book of no figures, as on real nodes.
- **Tests.** `test_a_dry_run_of_a_query_gives_each_banks_private_rows`.
