# Extending a night blanked its reader

- **Found by** two testers (models), on real processes.
- **How it showed.** A night was extended past the cut-off of a session that read it. That sealed at once, and was blank.
- **Cause.** The wait compared the cut-offs in force, while the night was chosen by those of the terms.
- **Fix.** It compares those of the terms, and lasts until the night is overdue.
- **Tests.** `test_a_reader_waits_for_an_extended_night_with_its_books_closed`.
