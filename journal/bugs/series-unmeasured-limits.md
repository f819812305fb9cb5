# A review let a later publication pass unmeasured

**Found by** a model acting as a tester, on real processes.

**How it showed.** With `--max-change-percent 0`, a publisher set every group limit. It published them for groups that banks were about to review in an earlier revision.

**Cause.** The publication in force was paired with new reviewed tables, and not measured against them.

**Fix.** It is measured at each review and change of terms, and dropped if it is beyond its limits.

**Test.** `the_publication_in_force_is_measured_against_each_new_review`, `tighter_terms_measure_the_publication_in_force`.

**Cost.** A review of an old revision takes nights back to it, if limits have moved by more than the share since.
