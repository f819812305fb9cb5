# Yesterday's job overwrote today's proof and report

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Two jobs of a filer shared `--out`, and yesterday's ended last.
- **Cause.** The job made way once, at its start, and wrote hours later with no lock.
- **Fix.** Banks' and filers' jobs write under the folder's lock, and yield to a later night.
- **Tests.** `test_yesterdays_job_leaves_todays_files_alone`.
- **Cost.** None.
