# The documented proxy worked only as the bank's owner

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** nginx got `Permission denied` on `api.sock`, and a `chmod` lasted until the next start.
- **Cause.** Each start made the socket anew with mode 600.
- **Fix.** It gets mode 660 if the folder's group may enter the folder.
- **Tests.** `test_a_group_that_is_let_into_the_folder_gets_only_the_tokens_socket`.
