# A catalogue that came with new terms was ignored

**Found by** a model acting as a tester, on real processes.

**How it showed.** All banks moved from `alerts` to `groups` with a coarser catalogue. The night showed a single cell's net, by the old groups.

**Cause.** The old publication kept its reviewers under the new terms, so it counted as their review.

**Fix.** Reviews end with their terms. t+1 copies under the new ones replace the tables that came across, and all that was published before.

**Test.** `tables_that_come_with_new_terms_replace_the_reviewed_ones_and_all_that_was_published`, `copies_wait_for_their_terms_over_any_number_of_nights`.
