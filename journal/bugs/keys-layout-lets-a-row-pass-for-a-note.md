# A layout let a client's row pass in the place of its sample's note

- **Found by** a model acting as a tester, on real processes, before the release.
- **How it showed.** The sample had a sheet with `Rows,3`. A later workbook had `Quasar,77.35` there, and was filed without that row. With two inputs, a sound note could not be declared at all.
- **Cause.** The layout had only a count of such lines, which took the place of judging their looks.
- **Fix.** Every line is judged by its looks. The layout has the words of those notes that look like rows, as `note-line = Entity`, and spares only them. A person can write that line too.
- **Tests.** `a_layouts_sample_makes_no_room_for_a_row_outside_the_table` and `only_the_sender_can_say_that_a_name_and_a_number_are_a_note`.
- **Cost.** `Zenith,12` beside codes with cents passes for a note under a layout too, as it did in release 7. A note whose words change each night needs `--expect-rows`.
