# Saved labels kept the apostrophe that guards them in a spreadsheet

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A filer could never allow the reader `@sec`, and a saved catalogue had `'-100bp` for `-100bp`.
- **Cause.** No reader undid the guard.
- **Fix.** A book's label finds its cell with or without it. Since release 8 every public table is read without it. That had to wait, since banks on 0.6.0 and 0.6.1 would have got other terms from one file.
- **Tests.** `a_label_that_was_saved_with_its_apostrophe_is_read_back`, and `saved_terms_are_read_back_as_they_were`.
- **Cost.** A catalogue that has `'-100bp` now gives other terms than it did.
