# Of two nodes with one key, one was never told

**Found by** a model, by reading. It was a known limit.

**How it showed.** A second node started with the key of the roster's last member. Only the newcomer's status said so.

**Cause.** A node learnt of its twin when a peer closed its connection in the twin's favour. The lower party of a pair keeps a link that is alive, so the last member's first node never lost one.

**Fix.** A peer that turns away a call which began after the link came up also calls the run that has the link, and closes that call with a warning. The link is not touched.

**Not taken.** Resetting the link to give a reason: the twin could then take it from the node that was working.

**Test.** `the_node_that_keeps_its_link_learns_of_its_twin_too`, and `test_both_nodes_with_one_key_are_told` on real processes.

**Cost.** One more handshake for each call of a twin's. The first node is told after about 15 s.
