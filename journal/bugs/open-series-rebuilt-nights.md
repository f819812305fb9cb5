# A night that is built again at the switch loses single votes, and can count twice

These are open, as known issues 150 to 152. All come from [building a publisher's night again](series-switch-keeps-a-due-nights-tables.md) after the switch from 0.4.0. Their tests are in `tests/known_issues/test_known_series.py`. A model acting as tester found the first two on real processes, and a reading of the code the third.

- **150.** A bank that has voted to cancel stays on the old terms, as its order leaves an ended approval alone. If newer tables change the digest, it counts among the t that the night can do without. A fix would move the vote to the new terms. To keep the old terms lost: one vote could then keep tables that nobody has measured.
- **151.** A late night is fixed again behind the nights that have run since, and becomes the series' last. So it counts twice in later ages, and its own age includes those nights. A fix would keep its place and its age.
- **152.** A vote to extend names the old digest. The switch [carries over](series-rebuilt-night-loses-its-extension.md) only a time that a quorum has asked for. A fix would move each vote with its bank's approval.
