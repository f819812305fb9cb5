# A proposer could relabel the banks

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A job had `axes.bank` or `axes.peer` with two names exchanged. The certified winner of an auction was the wrong bank, and a private figure went to the wrong bank.
- **Cause.** Books and results took an axis's labels from the job if it had any, and the members' names only otherwise.
- **Fix.** `bank` and `peer` always have the roster's names, also in old results, and `admit` refuses such a job.
- **The same mistake elsewhere.** A twin axis that the job left out was labelled with the banks' names. It now has its original's labels.
- **Tests.** `no_job_renames_the_members`, `a_twin_that_the_job_leaves_out_has_its_originals_labels` and `a_job_has_only_what_its_program_takes`.
- **Cost.** A folder that was saved from such a result has wrong labels, and no longer verifies. Saving it again mends that.
