# The differences of terms left a line out

**Found by** a tester (a model), on real processes.

**How it showed.** A dropped `when many` was not listed, as another output had the same line.

**Cause.** Programs were compared as sets of lines.

**Fix.** They are compared as sequences, by the library `similar`.

**Test.** `test_the_differences_of_terms_show_a_dropped_condition`.
