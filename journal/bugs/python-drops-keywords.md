# Python dropped unknown keywords beside `program`

**Found by** a model acting as a tester, on real processes.

**How it showed.** `approve(..., program=p, cut_off=when)` approved a manual cut-off, and `publish` ignored `keep`.

**Cause.** Stray keywords were found only while a table was loaded.

**Fix.** Both raise `TypeError`, as does an `allow_unaggregated` that is no boolean.

**Test.** `test_python_refuses_a_keyword_that_it_would_drop`.

**Cost.** None.
