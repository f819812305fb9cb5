# A leaver's discard left the copies that its key opens

- **Found by** a model acting as tester, by reading.
- **How it showed.** They stayed on its disk until its next start.
- **Cause.** They were erased where a bank makes its own copy, which a leaver never does.
- **Fix.** They go with the openings, at members and leavers alike.
- **Test.** `test_a_leavers_discard_erases_the_copies_that_its_key_opens`.
