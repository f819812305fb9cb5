# A label's format, a misspelled control line and a text's encoding were misread

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A workbook's `007` counted for `7` under the format `000_)`, and `1.10` for `1.1`. A control line with `date=30/01/2030` was ignored unless it was last. A JSON `text` was decoded again by its layout's `encoding`, so a known cell was set aside.
- **Cause.** Only a format of nothing but zeros padded. A failed parse was taken for no control line. A text's encoding was left open, for the layout to fill in.
- **Fix.** The format's digits are parsed with its marks. Padding after the point was undone: another tester showed that a tenor of `2.5` then became `2.50`, and was set aside. So `1.10` is [refused instead](files-number-shown-as-another-cell.md). A control line is refused wherever it is misspelled, but for [a note](files-note-passed-for-a-control-line.md). Text is stated to be UTF-8.
- **Tests.** `an_identifier_has_the_zeros_that_its_format_shows`, `a_misspelled_control_line_is_refused_wherever_it_stands` and `text_is_not_decoded_again_by_its_layout`.
