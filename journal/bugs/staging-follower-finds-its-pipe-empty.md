# A command that followed a release found its pipe empty

**Found by** a tester (a model), on real processes. The first `publish --holidays-file -` after a switch exited 2 with "it has no dates".

**Cause.** It had read its input before it learned of the release. The newer binary then ran the same command on the same pipe.

**Fix.** The folder moves as before. If the command has read anything that is no plain file, it exits 3, on which jobs run again. Handing the bytes on would put a book in a file, or need a new contract between releases. Version 0.4.1 has the fix too.

**Test.** `test_a_listener_that_shares_only_the_notice_outdates_a_filer_if_a_quorum_signed_that`.
