# Saved labels kept the apostrophe that guards them in a spreadsheet

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A filer could never allow the reader `@sec`, and a saved catalogue had `'-100bp` for `-100bp`.
- **Cause.** No reader undid the guard.
- **Fix.** The filer's own list is read back without it, and a book's label finds its cell with or without it. **The catalogue is still open,** as known issue 232: to take the apostrophe off there would give banks on 0.6.0 and 0.6.1 other terms for one file.
- **An attempt that we undid.** Release 8 at first read every public table without the apostrophe. A tester then showed that a night kept under release 7 still has `'-100bp`, so the same query table read that cell as 0, and a certified 520 became 28. That is worse than a night that waits. A fix must convert the labels of kept nights and of orders too.
- **Tests.** `a_label_that_was_saved_with_its_apostrophe_is_read_back`, and `saved_terms_are_read_back_as_they_were`, which is expected to fail.
- **Cost.** None.
