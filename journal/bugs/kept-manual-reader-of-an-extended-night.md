# A reader with a manual cut-off did not wait for an extended night

**Found by** a tester (a model), on real processes.

**How it showed.** A query by hand was certified blank after ten minutes, and a session with inputs at once.

**Cause.** A seal waited for an unsealed night only if both cut-offs were timed.

**Fix.** One with a manual cut-off waits too, once the night is extended or its time has come.

**Test.** `test_a_reader_waits_for_an_extended_night_with_its_books_closed[False]`.
