# A short outage made a timed change of roster fail

- **Found by** a tester (a model), on real processes.
- **How it showed.** With one member dead, another lost its link for 12 s, or restarted. The night that waited for the change opened, got a receipt, and was in the way at the named time.
- **Cause.** A node took its whole word on the successor back while that lacked a running quorum. The wait rested on the same word, and an opening cannot be undone.
- **Fix.** For a change that names a time, it takes back only its word that the successor may take over now.
- **Cost.** If the new roster stops for good after its rehearsal, later nights wait until half an hour after the time, or until the banks withdraw.
- **Tests.** `an_outage_lets_no_later_night_open_and_no_roster_take_over`.
