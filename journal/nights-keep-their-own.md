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

## What waits for the next release

The ledger should keep its opened nights across new terms, past holidays across a review, and missed nights across a new cut-off. The last night's publication is the only one that a node can work out alone.
