# A layout did not pin a sheet whose name had a digit

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The layout of `Entity 2` took `Entity 3`. That of `January` refused `February`.
- **Cause.** Any digit was taken for a date, and no month was.
- **Fix.** The sheet is always pinned, by its [lasting name](../lasting-names.md).
- **Tests.** `a_sheet_is_pinned_by_all_of_its_name_but_a_date` and `a_layout_that_lacks_a_name_takes_nothing_on_trust`.
- **Cost.** A job whose sheet has such a name must run `layout new` again. A sheet that is named by its week needs `in-sheet = *`.
