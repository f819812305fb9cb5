# An undeclared parameter in a followed member's job killed its followers, or falsified their reports

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The followed member posted the usual clearing job with `"group_limit": []`, which its program does not declare. The followers approved it by themselves, and aborted at the result and at every later start. With a value for each group, their reports showed those as the limits.
- **Cause.** The compiler and the comparison of terms looked only at what the source declares. The report and the rule for harmless changes looked up names in the job.
- **Fix.** `admit` refuses any entry that the program does not take, in previews, approvals, orders and other members' terms. A certified job cannot be edited, so the report uses `group_limit` only if it is declared, and labels only for axes that have them. A stored job loses such entries when it is used again, so that all banks fall back alike. Only equal jobs are shown as the same.
- **What was not done.** The check is not in `compile`, which also unpads and verifies old results.
- **The same mistake elsewhere.** `terms --out` wrote a file for every axis in the job, under the axis's name, which could be a path. It now writes only the declared ones.
- **Tests.** `a_job_has_only_what_its_program_takes`, `a_report_reads_no_limit_that_the_program_does_not`, `numbered_groups_have_no_report_whatever_labels_the_job_has`, `a_stored_job_loses_what_its_program_does_not_take` and `a_job_that_no_file_could_give_is_refused`.
- **Cost.** A client that posted spare entries must drop them.
