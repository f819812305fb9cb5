# A newcomer was silently put back on a roster that had been dropped

- **Found by** a model acting as a tester, on real processes, with no fault. It is also operator/6.
- **How it showed.** A newcomer had started under a draft. It deleted `roster.json`, as `join` advised, and joined the final roster. Its node wrote the draft back, and waited for ever.
- **Cause.** At each start the archive's roster replaced any other in `roster.json` that could be a later one.
- **Fix.** An archive with no succession and no result, whose roster has a predecessor, yields to `roster.json`.
- **Test.** `a_newcomer_that_had_started_under_a_dropped_roster_serves_the_one_that_it_joins`.
- **Cost.** None.
