# A retry after midnight filed the same book into the next night

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A filer's job timed out at 22:00, and ran again at 00:10. Two results were certified with one day's figures. A correction did the same, and so did a bank's job.
- **Cause.** The night was chosen by the date alone.
- **Fix.** Both jobs, and Python's, keep a diary of the last job. See [the design](../jobs-across-midnight.md).
- **Tests.** `test_a_filers_retry_or_correction_after_midnight_stays_out_of_the_next_night`, and the same for banks.
- **Cost.** A firm that files the same file every day exits 2 for one night after a job that never ended, unless it gives `--session`.
