# A filer's Python job that was stopped filed its book all the same

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The job was stopped while it waited for the night. Its book was later certified.
- **Cause.** The command that it had started lived on.
- **Fix.** Python names itself in the command's environment, and the command ends with it. A command of release 6 does not.
- **Tests.** `test_a_python_job_that_is_stopped_files_nothing_later`.
- **Cost.** None.
