# A wiped node that held a session said that it had caught up

- **Found by** a model, by reading.
- **How it showed.** A node with `hold` for a night lost its disk. It said `caught-up`, although that night's receipts rested on shares that it no longer had. An operator could then have replaced the next disk.
- **Cause.** Only the sessions that a node works on were asked what they lack.
- **Fix.** For a session that it holds or cannot afford, a node compares its acks in the log with what its disk has.
- **Tests.** `a_node_that_holds_a_session_has_not_caught_up_without_its_shares`.
- **Cost.** Such a node has not caught up until it works on the session, or that ends. It still votes.
