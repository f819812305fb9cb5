# A small book aborted the node

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A book of 27 bytes had its amounts in a column without a name. Another joined one long column to itself 10,000 times.
- **Cause.** The first indexed a line past its end. The second built the label before it was measured.
- **Fix.** The field is looked up. No column is joined twice, so a label is no longer than its row.
- **Tests.** `an_amount_past_the_last_named_column_may_follow_a_field_of_two_lines` and `no_column_is_joined_to_itself`.
