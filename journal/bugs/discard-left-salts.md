# A discard left the salts and private outputs in the node's files

- **Found by** a tester (a model), on real processes.
- **How it showed.** After `keep_results` had discarded a night, the salt of its proof was still in `data/`. With it, a guess at the book can be tested.
- **Cause.** Outcomes, private rows, openings and submissions were public tables, whose removed values linger. No discard touched the submissions, or the openings of drafts.
- **Fix.** All four are secret, and the upgrade moves them as it copies them. The node erases the salt and opening of every book of a discarded night, also of those that 0.4.0 discarded. Each such value now takes a block of a pack file.
- **Test.** `test_no_marker_outlasts_its_erasure`, which takes the place of the expected failure.
