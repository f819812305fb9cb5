# One bad byte in an old night's catalogue stopped the node at every start

- **Found by** a tester (a model), on real processes.
- **How it showed.** While a night was open on the same catalogue, every start exited 1.
- **Cause.** The open night's terms were read with `get`, for which damage is fatal, and they share chunks with older nights.
- **Fix.** A table now says whether its values can be had again, and such a table has no `get`. The engine fetches the terms again. See [mending damage](../mending-damage.md).
- **Test.** `test_a_bad_byte_that_an_old_night_shares_with_the_open_one_is_mended`.
- **Cost.** None.
