# A key of two parts was written so that it read back as another

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `--rejects` saved `Zenith/`. Completed and filed, it had one part, and missed.
- **Cause.** Columns were joined with `/` for every axis, and a secret key is divided only at `|`.
- **Fix.** A secret key's columns are joined with `|`. A key with another number of parts than most is refused.
- **Tests.** `a_key_is_written_with_the_parts_that_it_was_read_with`.
- **Cost.** A result's labels change from `Zenith/2002` to `Zenith|2002`.
