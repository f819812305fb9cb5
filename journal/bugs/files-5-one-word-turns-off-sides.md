# One other word turned the check for sides off

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** One `N/A` among 200 unsigned buys and sells under `Buy/Sell` made every sell count as a buy.
- **Cause.** A column was dropped at its first other word, unless it had one of seven exact names.
- **Fix.** No column is dropped. Its values are counted and judged at the end: a spelled pair always shows sides, and initials do if they are most of it. Under a name of sides, known by its words, any two values do. Currencies under an unknown name had the same flaw, and are now counted too.
- **Tests.** `no_other_word_hides_unsigned_sides`, `dates_and_currencies_are_known_by_their_values`.
- **What lost.** Counting alone: it refused desks named `USD`, `EUR` and `rates`, and would refuse tenors of short, medium and long. Such columns are known by name.
- **Cost.** Every unread column is looked at in every row. With all the new checks, `check` took 1.4 s of CPU for a million rows of eight columns, against 0.5 s, and 0.7 s for two million of two, against 0.3 s. Those are single runs on a busy machine, of a test build against the earlier release build.
