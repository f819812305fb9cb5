# Dead and slow banks held every place for corrections

- **Found by** a reviewer (a model), and shown on real processes by a tester (a model). It was known issue 212.
- **How it showed.** Among ten banks, three died while they corrected long books, and four had thin links. A healthy bank's correction got no receipt within a minute.
- **Cause.** The ledger took t+4 corrections at once, although the disk that is reserved for the books' fragments lay unused.
- **Fix.** It counts the corrections and the fragments together. See [counting the disk](../counting-the-disk.md#corrections).
- **Test.** `a_healthy_banks_correction_does_not_wait_for_dead_and_slow_ones` and `fewer_corrections_have_a_place_if_every_book_has_its_blobs`.
- **Cost.** None. If every book has t blobs, the places are as few as before.
