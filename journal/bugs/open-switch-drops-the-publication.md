# The switch from 0.4.0 drops the publication in force

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Publication 1 lowered a limit from 1000 to 50, dropped a cell, and gave that cell's group the limit of its one remaining cell. After the switch a net of 400 raised no alert. A program of the banks' own did so with one label replaced.
- **Cause.** `without_doubts` moves `version` to `former`, so stricter rules measure it again, and `check.rs` falls back to the reviewed tables. `check_reviews` does not foresee that.
- **Fix.** None yet.
- **Tests.** None.
