# Stand-ins for values were compared as values

- **Found by** a model acting as a tester.
- **How it showed.** `--negate` on lists or half floats negated nothing, and `--where` dropped bytes that were not UTF-8.
- **Cause.** The reader wrote `(a list)` or `?` as plain text.
- **Fix.** Half floats, times of day and UUIDs are spelled exactly. Anything else is marked, and is refused in any column that is used. So are a formula's error, and a float too large to be exact.
- **Tests.** `test_no_stand_in_is_compared`.
