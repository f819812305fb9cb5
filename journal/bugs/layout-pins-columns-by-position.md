# A layout pinned columns with coded names only by their position

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `C0045`, which held sides, took the place of `C0030`, and a short was certified as a long. A change of order was refused.
- **Cause.** The layout saved the names that messages use, which hide anything that could be an amount.
- **Fix.** It saves [lasting names](../lasting-names.md), in `ignore` too. A saved layout that has only a position refuses the book.
- **The first fix** let `{number}` and `{date}` ignore any count of columns, and saved layouts that 0.6.0 refused. A second tester found both, and [both are mended](../lasting-names.md).
- **Tests.** `a_coded_column_is_pinned_by_its_name_in_any_place` and `a_layout_that_lacks_a_name_takes_nothing_on_trust`.
- **Cost.** A job whose layout has a line like `ignore = #3` must run `layout new` again.
