# `keep_positions = false` erased no book

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Books from before the setting stayed in `data/` and in reports, and so did that of a night that was open.
- **Cause.** The setting was read only when a book was submitted.
- **Fix.** With it off the node erases every saved book and position, discards their records, and shows and recovers none.
- **Test.** `test_a_node_that_is_to_keep_no_positions_erases_those_that_it_has`.
