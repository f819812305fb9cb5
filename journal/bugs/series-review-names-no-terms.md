# A review counted under terms that its bank had not read it under

**Found by** a tester (a model), by reading.

**How it showed.** A review that was confirmed or ordered after a change of terms counted under the new ones.

**Cause.** Its vote named only the publication.

**Fix.** The command and the vote name the terms too.

**Test.** `a_review_that_was_read_under_earlier_terms_does_not_count`.
