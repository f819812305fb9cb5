# A second `upgrade stage` measured no publication

**Found by** a tester (a model), on real processes.

**How it showed.** It passed one that needs reviews, if the bank had ever staged before.

**Cause.** The note that keeps a review's proof also skipped the measure. That came with this release's own fix.

**Fix.** Every probe measures, but for the half hour in which a test run may lead to the switch.

**Test.** `test_a_publication_that_now_needs_reviews_stops_a_staging_and_no_night`.
