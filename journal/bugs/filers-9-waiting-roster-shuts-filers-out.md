# While a change of roster waited for one night, another ran without its filers

- **Found by** a model acting as a tester, on real processes, with no fault. It is also record/14.
- **How it showed.** A rotation waited for a weekly night. A filer came to the daily night in good time, got no receipt, and was listed as absent.
- **Cause.** The ledger took no filer's book for a night that the change did not wait for yet, so that no filer could put the change off. That ended only with a bank's receipt, which came just before the seal.
- **Fix.** An open night takes every book. What could put the change off now waits before it opens: see [rosters/K30](rosters-K30-overlapping-nights-starve-a-change.md).
- **Test.** `an_open_night_takes_filers_books_while_a_handover_waits_for_another`.
- **Cost.** As there.
