# A member behind a slow path never followed a change of roster

- **Found by** a tester (a model), on real processes.
- **How it showed.** With a round trip of 14 s, a member that had missed a change had no link in nine minutes.
- **Cause.** A caller got [as much patience](slow-path-never-links.md) as the other end's dials had reached, and a retired roster makes none.
- **Fix.** There it grows with the calls that have failed, for a few calls at once.
- **Test.** `a_retired_roster_answers_a_laggard_over_a_round_trip_of_fourteen_seconds`.
