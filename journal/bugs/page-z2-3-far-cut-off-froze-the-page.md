# One bank's cut-off in the wrong unit froze the others' status pages

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A second approval of a name had its cut-off in nanoseconds, and was taken. Another bank's page then stopped drawing, and stayed green after that bank had lost its quorum.
- **Cause.** A known name skipped the whole check of the cut-off, though only a time that has passed needs that. The page's `Date` throws on so late a time.
- **Fix.** The limit of a year holds for every approval. A liar can still propose any time, so the page spells those too.
- **Test.** `a_cut_off_in_the_wrong_unit_is_refused_for_a_known_name_too`, and `a_cut_off_beyond_the_calendar_does_not_stop_the_page`. Our first version of that looked at the wrong part of the page, so its failure without the fix showed nothing.
- **Cost.** None.
