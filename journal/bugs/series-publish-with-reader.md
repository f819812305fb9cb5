# `publish` refused a program with a reader

**Found by** a model acting as a tester, on real processes.

**How it showed.** It demanded `--readers`, and refused that option.

**Cause.** It compiled the whole job.

**Fix.** It only reads the tables of such a program. The members compile it.

**Test.** `test_a_publisher_needs_no_readers_key`.
