# A lost disk silenced a confirmed `roster approve`

- **Found by** a tester (a model), on real processes.
- **How it showed.** Three of four banks approved a new key. One lost its disk and recovered, and the change never came.
- **Cause.** The ledger has only the roster's fingerprint, and its file went with the disk.
- **Fix.** The node asks its peers for the file, which any other approver has.
- **What is left.** The consent of `--forget-kept` is only on that disk.
- **Tests.** `test_an_approval_of_a_roster_outlasts_a_lost_disk`. `test_the_consent_to_forget_outlasts_a_lost_disk` is expected to fail.
