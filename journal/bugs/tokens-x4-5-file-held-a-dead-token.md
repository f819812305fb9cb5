# `token new --out` left a dead token in the file while the node waited for the log

- **Found by** a model acting as a tester of the fixes.
- **How it showed.** For up to 10 s the file's token got 401. Ctrl-C in that time left it so.
- **Cause.** The node ended the old token and then waited for the log to take its stamp. The command renames the file only after the answer.
- **Fix.** The node first outdates every backup and waits for the log. It then replaces the token, and answers at once.
- **Tests.** `test_a_token_works_until_the_command_that_replaces_it_has_the_new_one`.
- **Cost.** The old token works for that wait. `token revoke` still ends one at once.
