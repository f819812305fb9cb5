# Open leads

Models acting as testers noted these, and had no time for them. Each could lose data, leak or answer wrongly. None has a test. They are of 0.4.0 unless a heading says otherwise, and a later fix may have closed some.

## From reading

- No command changes a filer's pinned level or program. A hand edit would fail `filer verify --book` of its old nights.

## Of 0.5.0

- A folder that is restored with its old `release`, today's `roster.json` and no history runs release 5 if the roster has changed since the switch. It does not say why it hears no quorum.
- A bank that was down for a night of 0.4.0 gets no `older-tables` warning for it after the switch. For a later night it gets none if it stays down for 32 more, as the ledger has then forgotten the publication.
- Nodes that are short of disk just after the switch could refuse a sound publication, whose nights then wait for a review.
- A standing query that has been open for over a week is in no `status` after the switch from 0.4.0. It was seen once.
- A leaver's `upgrade wait` exits 4. It was seen once.
- A bank that is added again gets no wrap in existing copies. By reading, they have one for the key that it left with, so it lacks a result only if it has lost that key too.
- A node with little memory counts as a holder of a copy that it will not give to readers. By reading, it still stores the copy and passes it to its peers, so nothing is lost, and the reader is sent to another member.
- A night that is seconds late loses its room to keep, if another that keeps opens just then and both do not fit.
- On a small disk, a night that is extended after its reader has a quorum's books may get no receipts until its new cut-off. The reader is then blank.
- `doctor` says that there is room for a fault at a node that has left a kept night out.
- By reading, the alert for a missing night in `status` sorts a day's nights by name, and so may miss an evening on the day that a timetable changes.
- For about 0.1 s, as a node comes to believe a jump of its clock, `/v1/tonight` named the next day. It was seen once.

## Of the work on 0.6.0

These cost only time.

- A filer waits without end for a cancelled night that no order names.
