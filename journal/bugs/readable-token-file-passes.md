# `--token-file` took a token that all users could read

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The manual says that such a token is refused, but a command exited 0 with one of mode 644.
- **Cause.** The file was not read with the check that other secrets get.
- **Fix.** It is. A pipe is not checked.
- **Tests.** `test_a_recovery_key_or_a_token_that_all_can_read_is_refused`.
- **Cost.** A job whose token file others can read exits 2 until `chmod 600`.
