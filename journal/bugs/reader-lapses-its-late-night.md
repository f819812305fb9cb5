# A reading series made the night that it reads lapse

- **Found by** a model acting as tester, on real processes.
- **How it showed.** A feed was 8 s late at every bank. At the night's cut-off the series' query opened, and needed the disk of that night's terms. The night lapsed, and the query was blank.
- **Cause.** A query counted as wanting its disk from its opening, and nothing spared the nights that a session reads.
- **Fix.** A query takes the disk of a night with no book only once a quorum has voted to seal it, or has pads that wait. Members give a late night ten minutes before either. A reader with inputs spares its nights until its own cut-off.
- **Left.** A night still lapses if the mere terms of a newcomer need its disk, or more than 8 sessions are open.
- **Tests.** `a_late_night_lapses_for_its_reader_only_once_that_is_due`, and `test_a_query_that_is_due_takes_the_disk_of_a_holiday` for what must still lapse.
