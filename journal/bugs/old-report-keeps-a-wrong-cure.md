# A report of 0.2.0 still called another series' breach cured

- **Found by** a model acting as a tester of this round's fixes, on real processes.
- **How it showed.** The report of `tier2-1` still compared it with `tier1-1` after the upgrade.
- **Cause.** A stored report is made again against the night that it had compared with.
- **Fix.** If only 0.2.0's wrong rule joined the two names, the night before is chosen afresh. Other stored reports keep theirs, since the second release compared any two nights on purpose.
- **Test.** `test_an_old_report_no_longer_compares_two_series`. It needs the binary of 0.2.0.
- **Cost.** None.
