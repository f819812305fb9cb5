# A node that never runs for a second between stalls takes no change

**Still open, as a cost of [the fix for pauses](paused-node-lets-the-draft-win.md).** `test_a_node_that_runs_for_half_a_second_at_a_time_takes_a_book` is expected to fail, and passes with the stalls left out.

- **Found by** reading that fix.
- **How it shows.** A node is stopped for 1.3 s and runs for 0.5 s, in turn. It answers `unavailable` to every change, and its clients fail after 30 s. Nothing is lost.
- **Cause.** Requests that waited through a stall are read in any order. The node gives them a second to come in, and takes no change meanwhile.
- **Why it stays.** A retry that was sent just now looks the same as one that waited. A shorter time would let a draft that is read late beat its correction.
  A fix needs a mark in each refusal that the retry quotes. That changes the API and all three clients, and we did not try it.
