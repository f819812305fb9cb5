# A night keeps its own terms, tables and date

**The problem.** New standing terms clear a series' list of nights, and a review replaces its holidays. Four bugs of 0.6.0 came from reading the past out of either. The plain fix is for the ledger to keep both, but 0.6.1 must share a roster with 0.6.0.

## Joining a night on terms that were replaced

| Option | Verdict |
| --- | --- |
| Join any night with the order's program | It would take tables under rights that the bank never gave its publisher |
| Trust more than t banks that called it under the old terms and approved it | A bank that called under one set of terms can approve under the next, so after two changes the program is unchecked |
| Fetch the old terms' document | Members of 0.6.0 drop it at once |
| Rebuild the standing terms from the proposal, and compare digests | Chosen. It needs no document. The calls vouch for the publisher's rights, which no proposal shows |

A bank whose new order also changes the publisher or its rights cannot rebuild the old terms, and approves that one night by hand.

## Past holidays

| Option | Verdict |
| --- | --- |
| `publish` adds the past holidays by itself | A retry after midnight would sign other contents under the same revision, which is equivocation |
| Nodes add them to the holidays that they grant | A quorum must find the same, so a mixed roster could check no version |
| Each node remembers them | Built, and taken out again |

We guessed that the ledger would settle a difference on which nights were missed. It does not. The nights that a session reads are part of its terms, so two nodes of each version approved different terms, and the session never opened. A tester showed this, and the same for an order that kept its missed nights under a new cut-off. Both fixes were undone, since a night that never opens is worse than either bug.

## Release 8: the ledger keeps it

The nights that a session reads are part of its terms, so whatever decides them must be the same at every bank. The ledger has no clock and no timetable, and so cannot see by itself that a night was missed or that a holiday has passed.

| Option for missed nights | Verdict |
| --- | --- |
| Timetables in the ledger | No. It would still need a clock, and each bank has its own holidays |
| The new order carries the old one's missed nights | No. A cleared order or a lost disk forgets them, which split the banks before |
| Banks tell the ledger only when they change their orders | No. The first to change would differ from the rest until t+1 had |
| Only the ledger's missed nights count | No. Just after an outage, a query by hand would be bound to the older night before the words are ordered |
| **Each bank says that a night was missed, and t+1 words count beside the bank's own timetable** | Chosen. The engine says so within a second, and the node once more before an order is replaced or cleared, which may come first after an outage |

The word is a decision, so it is saved until the ledger has it, crosses rosters, and outlasts a series that every bank has cleared. Honest banks with the same timetable all say it, so their own knowledge adds nothing to the ledger's for longer than a round. A bank that was down, restored or new gets it from the ledger. A bank whose own timetable has a night that at most t others have still differs from them, as before.

| Option for past holidays | Verdict |
| --- | --- |
| A time in each vote that checks a version | No. Holidays also leave the list with a review or with new terms, which have no such vote |
| Banks say that a holiday has passed | No. A list that is replaced just after an outage would come first |
| Every day that was ever listed stays a holiday in the past | No. If it was withdrawn in time and an outage then hid its night, a query would read an older one |
| **A day that leaves the list stays until t+1 banks say that it is still to come** | Chosen. Doing nothing keeps the past. An order treats a withdrawn day that lies ahead as a working day at once, so no night waits for the votes |

A day with several cut-offs counts as still to come until its last. If it is withdrawn between two, the earlier nights are missing.

Each opened night's publication is in a list that new terms leave alone, for the last 400 nights.
