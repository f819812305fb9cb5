# Saved labels kept the apostrophe that guards them in a spreadsheet

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A filer could never allow the reader `@sec`, and a saved catalogue had `'-100bp` for `-100bp`.
- **Cause.** No reader undid the guard.
- **Fix.** The filer's own list is read back without it, and a book's label finds its cell with or without it. **The catalogue is still open,** as known issue 232: to take the apostrophe off there would give banks on 0.6.0 and 0.6.1 other terms for one file.
- **Tests.** `a_label_that_was_saved_with_its_apostrophe_is_read_back`, and `saved_terms_are_read_back_as_they_were`, which is expected to fail.
- **Cost.** None.
