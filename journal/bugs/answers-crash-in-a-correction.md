# A crash in a correction lost both books

- **Found by** a model acting as a tester.
- **How it showed.** A book had no receipt yet, and the host died while its correction was being saved.
- **Cause.** The archive committed that the first was replaced before the engine's disk had the new figures.
- **Fix.** Such a correction's figures are also put in the archive, in the same commit. A start puts them back.
- **Test.** `a_correction_outlasts_a_crash_after_only_the_archive_has_committed`, `test_a_crash_in_a_correction_leaves_one_of_the_two_books`.
- **Cost.** A book that replaces one without a receipt is written twice.
