# A small workbook could take hours, or gigabytes

- **Found by** a developer (a model), by reading the library.
- **How it showed.** Thousands of sheets named one large part or one long path. A long formula was copied for each cell of its array. Tags of a few bytes each got a record.
- **Cause.** Only the unpacked size, the values and the styles were bounded.
- **Fix.** The first look counts parts, sheets, strings and elements, and refuses parts that overlap. A meter under the library charges each part whenever it is opened. Arrays are followed by their ranges alone. Merges and formulas have one limit for all sheets.
- **Tests.** `test_a_small_workbook_cannot_ask_for_endless_work`, under caps on memory and processor time.
- **Cost.** Each limit holds by itself, so memory is a few times 256 MiB at worst.
