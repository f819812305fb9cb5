# A lost disk lost a bank's `--forget-kept`

- **Found by** the model that made approvals of a roster outlast a lost disk.
- **How it showed.** After a restore the change waited at `needs-consent`, although `roster approve --forget-kept` had exited 0.
- **Cause.** Only the bank's own disk had that consent.
- **Fix.** It is a vote in the ledger, bound to the approval's revision. The command waits for it, and the table is gone.
- **Tests.** `test_the_consent_to_forget_outlasts_a_lost_disk` and `a_consent_to_forget_counts_only_for_its_own_approval`.
