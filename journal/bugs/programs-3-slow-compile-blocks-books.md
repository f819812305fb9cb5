# Two previews of a slow program stopped a node from taking books

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A `read` token previewed a loop of 50,000 `rank`s twice. The bank's book then had no answer, and the night ran without it.
- **Cause.** The compiler's limit counted expressions, whatever each cost. The node had two turns for all parsing, which books shared with previews.
- **Fix.** Listed positions, searched tiles and labels, and values that are computed while compiling all count against one budget. Books, changes and previews have separate turns.
- **Tests.** `compiling_a_new_job_has_a_budget`, and `looks_that_never_end_keep_no_book_or_change_waiting`.
- **Cost.** Four bodies can be parsed at once, where two could. Previews now go one at a time.
