# A late upgrader's `status` did not say that tonight's session needs a new approval

- **Found by** a model, by reading.
- **How it showed.** The night was listed as open, and no longer as interrupted. Only the node's log said to approve it and submit anew.
- **Cause.** `status` did not show whether this bank had approved a session.
- **Fix.** It lists each open session that the bank has not approved, filed for or voted to cancel, and says what to do. That also serves a bank that has lost its disk.
- **Tests.** `test_the_status_tells_a_bank_how_to_join_an_open_night`.
- **Cost.** None.
