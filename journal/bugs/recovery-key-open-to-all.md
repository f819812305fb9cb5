# `recover` took a recovery key that all users could read

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With mode 644 it exited 0, and said nothing.
- **Cause.** That file was read without the check that other keys get.
- **Fix.** It gets that check, unless it is a pipe.
- **Test.** `test_a_recovery_key_that_others_can_read_is_refused`.
