# `token new --out` left a dead token in the file while the node waited for the log

- **Found by** a model acting as a tester of the fixes.
- **How it showed.** For up to 10 s the file's token got 401. Ctrl-C in that time left it so.
- **Cause.** The node ended the old token and then waited for the log to take its stamp. The command renames the file only after the answer.
- **Fix.** A replacement no longer waits for the log. We first moved the wait before the change, which was worse: a second tester showed that a `token revoke` during that wait was undone, and that Ctrl-C still lost the token.
- **Tests.** `test_a_replaced_token_is_in_its_file_at_once_and_a_later_revocation_stands`.
- **Cost.** A restore can revive a replaced token if the disk is lost before the log has its end, which takes a trip through the log. `token revoke` still waits for that.
