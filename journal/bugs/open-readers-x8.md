# Three more files are misread or wrongly refused

**Still open.** Each has a test in `tests/known_issues/test_books.py` that is expected to fail.

- **Found by** a model acting as a tester of the fixes, with `check`.
- **A split amount.** `25,500,ADJ-1` under `amount,trade_id,comment` is read as 25, although the other ids have six digits. The first branch of `stands` in `rows/split.rs` compares shapes and not lengths. Comparing lengths where all of a column's numbers have one would catch it.
- **A sound row.** A quantity of 120 beside 7 and 9 is refused if its row has the only comment. That is the cost of the last fix for split amounts.
- **A zone.** `--where` takes the 8 in `GMT-8 2030` for the year, and leaves out the same moment in another zone. The totals count that row as left out.
- **Why they stay.** We made no attempt. Every change to these rules has broken another file, and there was no time left to test one.
