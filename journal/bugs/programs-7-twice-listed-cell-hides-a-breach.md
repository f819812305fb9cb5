# A cell that was listed twice passed for the same terms, and hid a breach

Also clients/19.

- **Found by** two models acting as testers, on real processes.
- **How it showed.** A member posted the agreed job with one cell twice. The others were told that the terms were the same as theirs. Their amounts then fell into different copies of the cell, or the group's limit doubled, and the alert was lost.
- **Cause.** Only the reader of files checked labels. The comparison matched entries by label, so it found nothing.
- **Fix.** `admit` applies the reader's rules to every job: labels are distinct, short and without control characters, and blank only in a key of several parts. Both use one function for the rules. The comparison always names some difference between unequal jobs.
- **Tests.** `labels_are_such_as_a_file_could_give`, `a_filers_key_does_not_count_towards_its_label` and `jobs_that_differ_are_never_the_same_and_give_only_their_programs_files`.
- **Cost.** Each approval hashes the labels once more.
