# A public table's row of totals became one more label

- **Found by** a script that saves sample files again as people and spreadsheets do.
- **How it showed.** `Total` below a table of limits became a group, and below one of rates a currency. A sum over that table would be twice its value. In a catalogue, a cell `Total` within a group doubled the group's default limit.
- **Cause.** A public table makes its own labels, and only books were searched for totals.
- **Fix.** A table is refused if its rows with a label such as `Total` add up to the others, and two or more of those are not zero.
- **Test.** `a_public_tables_row_of_totals_is_no_entry`.
- **What lost.** The label alone: `Total` is also a firm's name.
- **Cost.** An entry of that name and that very value needs `--ignore`. A total under another word, one that is not the exact sum, and one among values that repeat are still [like any entry](open-files-that-look-sound.md).
