# A pod's `init` failed after a new address or recovery key

- **Found by** a model acting as a tester.
- **How it showed.** It exited 2 at each start.
- **Cause.** It compared its options with files that those steps change.
- **Fix.** It takes any address that a roster has given the bank. Once the bank has joined, it keeps the recovery keys in use, and says so if they differ.
- **Test.** `test_init_can_be_repeated_after_a_documented_change`.
