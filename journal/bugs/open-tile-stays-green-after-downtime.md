# The page's tile stays green if a night was cancelled while the node was down

**Still open.** The README lists it, and `test_a_night_that_is_cancelled_while_the_node_is_down_is_the_last` is expected to fail, unless the node is slow to catch up. That test checks the two times that the tile compares, without a browser.

**Found by** a model that fixed [the same for a running node](files-page-missed-a-cancelled-night.md).

**How it shows.** An order's night is open, and another session gets its result. The node stops, and a quorum cancels the night. After the start, the page's notice is right, but the tile shows the other session.

**Cause.** The tile shows whichever came last. The node knows when a night ended only if it saw that, and otherwise goes by when the night was due.

**What is left to try.** Taking the time at which the node learns of the end would make the tile red after a rerun that has counted, if the node fetches that result first. The ledger would have to say how many sessions were sealed before each ending. That was not built.
