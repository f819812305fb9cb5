# A reseal without a restart kept the old key

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It exited 0, and said that all was sealed to `keys/recovery.pub`. Only the retired key opened the records, later ones too.
- **Cause.** The node read that file only at its start.
- **Fix.** A reseal reads it again. `doctor` fails while the file and the node differ.
- **Test.** `test_a_reseal_needs_no_restart`.
