# A backup's waiting token outlived a repeated revocation

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Revision 1 was ended, and revision 2 timed out and went into a backup. `revoke` exited 0 on an empty disk. After a restore the token worked.
- **Cause.** To end what has ended leaves no trace in the ledger.
- **Fix.** After a restart, a waiting start of a token or order that has ended is dropped, and its command must be repeated. To log each repeated ending would have kept a client that polls from ever seeing success.
- **Tests.** `test_a_backups_waiting_token_undoes_no_repeated_revocation`.
