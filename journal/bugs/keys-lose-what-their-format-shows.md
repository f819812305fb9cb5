# A workbook's key lost the zeros and letters that its format shows

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** 12346 under the format `00\-00\-00` became the key `12346`, and missed another lender's `01-23-46`. A cell counted for the wrong label likewise.
- **Cause.** Only formats of bare zeros or with decimal places were rendered.
- **Fix.** `formats/picture.rs` renders whole numbers and text under any section. A key that is shown otherwise than it is stored is refused. To read it as shown would give it another number than 0.6.0 does.
- **Tests.** `a_key_is_not_read_without_what_its_format_shows` and `a_cell_is_not_taken_for_the_one_that_its_format_hides`.
- **Cost.** Such a column must be stored as text.
