# A node that is down when a held night opens takes its downtime for time that the night was held

- **Found by** a model acting as a tester. It is a case that [the fix for restarts](rosters-restart-lengthens-a-held-night.md) missed.
- **How it shows.** A node goes down while a change of roster holds a night, and returns after that has opened. If a book is missing and the seal needs this node, the night stays open for the whole absence again, up to 15 minutes. Only time is lost.
- **Cause.** `Held::opened` is when this node first saw the session open, and the ledger has no time of its own.
- **Why it is open.** There was no time, and no fix was tried in code. Two short ones fail on paper. Owing nothing for a session that is already open at a start also hits a member that is merely slow to switch rosters.
  Counting only until the node last saw it held leaves out the switch itself. Both could seal a night before a bank or filer has had its time. A third fails too: joining the seal once t+1 have voted for it. Those could be t liars and a member that approved only after the change, and so owes no time.
  The members' votes would have to carry when the session opened.
- **Since [epochs](../epochs.md).** No node counts held time, and `test_a_node_that_is_down_when_a_held_night_opens_does_not_lengthen_it` passes.
