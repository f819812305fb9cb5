# A query opened private rows to a bank that had not counted

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A private output handed each counted bank the secret net. A bank that filed nothing got no row in the night, and the exact net in a query of that night.
- **Cause.** A row was opened for each bank whose input was accepted. In a query that input is only the pads, which every node deals.
- **Fix.** A query's circuit opens a row only if the bank has pads and counted in every night that is read. So it agrees with the statuses in the result.
- **Tests.** `test_a_query_opens_no_row_to_a_bank_that_did_not_count`, and `a_private_row_goes_only_to_a_bank_that_dealt_a_pad_and_counted_in_the_night`, which had asserted the leak.
- **Cost.** A bank that missed one of several nights gets no row of a query over all of them.
