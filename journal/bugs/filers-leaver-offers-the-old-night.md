# A member that had left shut filers out

- **Found by** a model acting as a tester.
- **How it showed.** Filers that listed it exited 3 at once.
- **Cause.** Its listener kept its last offer, and a filer gave up on a night whose roster had handed over.
- **Fix.** A leaver offers no night, and gives the newest rosters. A filer looks for the night again, within its timeout.
- **Test.** `test_a_filer_that_lists_a_leaver_files_through_its_other_listener`.
