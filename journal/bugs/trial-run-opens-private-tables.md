# `program run` saved private tables for all users to read

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With umask 022 they had mode 644.
- **Cause.** The lab wrote every table alike.
- **Fix.** It saves them as `result --out` does.
- **Tests.** `test_a_trial_run_saves_private_tables_for_their_owner_alone`.
