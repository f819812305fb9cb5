# A daily job's retry in a new `--out` filed into the next night

- **Found by** a model that read the fix of [the retry after midnight](retry-after-midnight-took-the-next-night.md). It was half of known issue 241.
- **How it showed.** A job whose `--out` has the date in its name was retried at 00:10. It found no diary, and filed yesterday's book into the next night.
- **Cause.** Only the folder knew of the last job.
- **Fix.** The node says when it got yesterday's books, which it knows from their records. A folder that knows of no job as late takes that for its last job. A diary in the user's home lost, since a container has none that lasts.
- **What stays a limit.** The other half was a retry with another file, 20 hours or more after its job began. That is the same command, with the same kind of file and at the same time, as the next day's job after one that was killed. Refusing both would make every killed or timed-out job cost the bank its next night too, and `test_yesterdays_job_leaves_todays_files_alone` forbids that. A first run that never reached the node leaves nothing for a new folder to find.
- **Test.** `test_a_banks_retry_in_a_new_folder_stays_out_of_the_next_night`.
- **Cost.** A job in a new folder exits 2 if it comes within 12 hours of yesterday's first book, or 4 of its last, as it would in the same folder.
