# Python dropped the zone of a moment that is local midnight

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A frame had one snapshot in London's zone and in Singapore's, where it is midnight. `where` left out Singapore's rows, and the certified net was 600 in place of 1,300. Also, `round` widened a `float32` that was stored as a category, sparse or big-endian.
- **Cause.** Any midnight was written as a bare day. Narrow floats were known only by the name of the column's own type.
- **Fix.** A moment with a zone is written as a day only if its whole column is midnights in one zone. The type of the values is looked up within the column's.
- **Test.** `test_a_moment_that_is_midnight_at_one_desk_keeps_its_zone` and `test_so_is_one_that_is_stored_in_another_way`.
- **Cost.** None.
