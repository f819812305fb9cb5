# A night that was due at the switch ran on tables that release 6 refuses

- **Found by** a model acting as tester, on real processes.
- **How it showed.** The night was certified on a publication that `status` called refused, and missed a breach. With a sound one the series lost track of the night: the next had a wrong age, and its publication was measured against the night before last.
- **Cause.** The switch dropped the night's version, and kept the orders' approvals. So it opened again on release 5's job, with no version in the series.
- **Fix.** No order takes up such an approval. The night is called due again, gets the version in force once that is measured, and is built by today's rules. Approvals by hand stay. To keep the old job whenever its publication passes lost: its reviewed tables may be those that the staging had banks replace, and release 5 summed groups' limits otherwise.
- **Tests.** `test_a_night_that_was_open_waits_for_the_measure_too`, `test_a_night_that_was_open_is_reported_on_the_tables_that_it_runs_on`.
- **Cost.** That night takes any tables that have come into force since it was due. A quorum's extension [carries over](series-rebuilt-night-loses-its-extension.md), and [single votes do not](open-series-rebuilt-nights.md).
