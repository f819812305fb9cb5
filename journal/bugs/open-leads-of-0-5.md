# Open leads

Models acting as testers noted these, and had no time for them. Each could lose data, leak or answer wrongly. None has a test. They are of 0.4.0 unless a heading says otherwise, and a later fix may have closed some.

## From reading

- No command changes a filer's pinned level or program. A hand edit would fail `filer verify --book` of its old nights.

## Of 0.5.0

- A folder that is restored with its old `release`, today's `roster.json` and no history runs release 5 if the roster has changed since the switch. It does not say why it hears no quorum.
- A bank that was down for a night of 0.4.0 gets no `older-tables` warning for it after the switch.
- Nodes that are short of disk just after the switch could refuse a sound publication, whose nights then wait for a review.
- A standing query that has been open for over a week is in no `status` after the switch from 0.4.0. It was seen once.
- A leaver's `upgrade wait` exits 4. It was seen once.
- A bank that is added again gets no wrap in existing copies.
- A node with little memory counts as a holder of a copy that it will not give to readers.
- After a lost disk, and until `recover`, Python's `schedule(prefix)` gives `None` for an order that stands.
- By reading, a leaver notes no late correction, since its refusal is `conflict` and not `closed`.
- By reading, once `keep_positions` is turned off, `night` keeps its saved report, and so misses a later `late-correction`.
- By reading, two first jobs in one folder can each make a `.key`, and one is overwritten.
- A night that is seconds late loses its room to keep, if another that keeps opens just then and both do not fit.
- On a small disk, a night that is extended after its reader has a quorum's books may get no receipts until its new cut-off. The reader is then blank.
- `schedule holidays` changes an order, which then tries no night again that its node had refused.
- `doctor` says that there is room for a fault at a node that has left a kept night out.
- By reading, a bank that lacks the order of the series that it reads for over ten minutes approves the older night, and keeps that approval. A quorum that does so in turn would open the reader on it.
- By reading, the alert for a missing night in `status` sorts a day's nights by name, and so may miss an evening on the day that a timetable changes.
- By reading, if t+1 banks cancel a night before it opens, and one approves it again, its reader may have opened on the night before.
- For about 0.1 s, as a node comes to believe a jump of its clock, `/v1/tonight` named the next day. It was seen once.
- By reading, a crash can give a false `damaged-notes`, and the note of a layout shows its length to peers.
- Unconfirmed breaches can go with a lost disk, if all peers have discarded the night before while this bank has not.
- `recover` exits 4 whenever peers have discarded a result first.
- By reading, a job that is started again after its book was interrupted, or whose node has lost its disk, gets the order's present layout.
- By reading, `recover` drops the saved reports of other series too. One whose night before is discarded would lose its changes, as in known issue 140.
