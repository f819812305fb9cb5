# A number that showed as `1.10` counted for the cell `1.1`

- **Found by** a model acting as a tester, on real processes. It was known issue 116.
- **How it showed.** A workbook's row went to another cell than the one that it showed. As a part of a joined cell, `2.50` was set aside beside the catalogue's `2.5`.
- **Cause.** The places of a format were dropped. Other zeros were looked for only in a label that is one number.
- **Fix.** The number is read as it is stored, and refused if the catalogue has the spelling that it shows. Other zeros are looked for in each part of a label.
- **Options that lost.** Reading it as shown made a tenor of `2.5` unknown. Refusing every number that has two spellings would refuse a sound 1.1 with no format.
- **Tests.** `an_identifier_that_shows_more_places_counts_for_no_other_cell` and `a_part_of_a_cell_with_other_zeros_is_neither_misread_nor_set_aside`.
