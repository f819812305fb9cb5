# A member with no quorum gave a filer no proof

- **Found by** a model acting as a tester.
- **How it showed.** A repeat and `filer report` exited 5, while readers were served.
- **Cause.** The listener waited for the engine to catch up before it looked for a signed root.
- **Fix.** It serves those at any time.
- **Test.** `test_one_member_alone_gives_a_filer_its_proof`.
