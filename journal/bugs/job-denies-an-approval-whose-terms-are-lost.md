# After a lost disk, the job of an approved night exited 4

- **Found by** a model acting as tester, on real processes.
- **How it showed.** The node said that the bank had approved no such session, and the night ran without the bank.
- **Cause.** It waited for an approval's terms only if the night had opened.
- **Fix.** The engine names the approvals whose terms it lacks, and the answer for those is `not-yet`.
- **Test.** `test_a_job_waits_for_the_terms_that_a_lost_disk_had_approved`.
