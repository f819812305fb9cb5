# An allowed publication took a night past 4,194,304 cells

- **Found by** a tester (a model), on real processes.
- **How it showed.** A publisher replaced 200,000 of 4,000,000 cells. The night opened with 4,200,000, and every `submit` exited 2.
- **Cause.** A night keeps the reviewed cells beside the published ones. The limit on cells was only in the reader of files, which the check of a publication never asks.
- **Fix.** `admit` has the limit on an axis's labels, so such a publication needs a review. The reader takes any book that a plan has room for, so a night that is already open on such tables takes books.
- **Test.** `a_publication_needs_a_review_if_its_night_would_have_too_many_cells`.
- **Cost.** None.
