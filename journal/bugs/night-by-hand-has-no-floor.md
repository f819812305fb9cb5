# A series' night that was approved by hand had no floor

**Found by** a model acting as a tester, on real processes.

**How it showed.** After an outage the banks approved the missed night with their catalogue. Its flags showed which firms borrow.

**Cause.** `approve` shared the help text that promised the default, and never looked at the series.

**Fix.** With a catalogue, a night or a rerun takes the series' floor and its level `alerts`. With no job, it takes the series' whole job.

**Test.** `test_a_night_that_is_approved_by_hand_has_its_series_terms`.

**Cost.** A bank that still runs 0.6.0 must name the floor to get the same terms. A node that is catching up cannot preview such a night.
