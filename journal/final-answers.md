# Only a current view gives a final answer

**The problem.** Testers of 0.6.0 found five commands that a node refused for good while it caught up. The node took its view in 225 places, and asked in 68 whether it was current.

| Option | Verdict |
| --- | --- |
| A type that only `Hub::current()` gives, from which alone a refusal can be made | Not built. `Problem::new` is called all over the node and the engine's refusals convert by `From`, so the type would bind only if every refusal changed. It also shows only that the view was current when it was taken |
| Hold every request until the node has caught up | A node without a quorum must still serve results, take endings and say how it stands |
| One layer that doubts refusals | Chosen. A new route is covered unless it is listed as an exception |

The layer looks at the view *before* the handler runs, since a handler may have judged before the node caught up. If the view is current afterwards, the layer asks the handler again. The first version answered `unavailable` then too, and an old test showed that this took a true answer from an ending that had waited for the ledger.

It changes only `not-found` and `conflict`. What is `closed` or `taken` in an old ledger stays so, and books carry a doubt of their own. `invalid` is nearly always about the request itself, and a newcomer may wait days for its ledger, so it stays final. The one exception found, a roster's predecessor, asks `NodeView::current` itself.

A current ledger is not enough where the disk has lost what the ledger names. Those look-ups answer `not-yet`, one by one. The test in `test_catching_up.py` takes its routes from the API's description, so it finds the next such look-up in a route that reads.
