# An order that named no level widened it

**Found by** a model acting as a tester, on real processes.

**How it showed.** At `alerts`, `--publisher` beside `--currency` began to show totals. So did a new `--catalogue`.

**Cause.** Both made a job with the default level.

**Fix.** A currency alone keeps the job. A job with no level stays at `alerts`, in the command, the API and Python.

**Test.** `test_no_order_widens_the_level_unless_it_names_one`.
