# A secret key's control codes reached the terminal

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** An invoice's number hid the rest of the labelled table. A draft layout's comments also quoted clients' names.
- **Cause.** A key's spelling was kept as its label without the check that other labels get.
- **Fix.** Control codes and overrides of direction are replaced in labels and in `--rejects`. Beside secret keys, a draft quotes no values.
- **Tests.** `no_key_drives_a_terminal` and `no_message_or_draft_quotes_a_client`.
- **Cost.** None.
