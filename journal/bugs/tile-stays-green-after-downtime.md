# The page's tile stayed green if a night was cancelled while the node was down

- **Found by** a model that fixed [the same for a running node](files-page-missed-a-cancelled-night.md).
- **How it showed.** An order's night was open, and another session got its result. The node stopped, and a quorum cancelled the night. After the start, the tile showed the other session.
- **Cause.** The tile compared times, and the node knew when a night ended only if it saw that.
- **Fix.** The ledger keeps, for the last 64 sessions that ended unsealed, how many had been sealed by then. The status compares that with the newest result's place, and says `is_last`. The node keeps a copy across rosters. If it missed that roster too, it finds the night by its calendar, and takes it for the last until the new roster has a result.
- **Wrong guesses.** The time at which the node learns of the end is wrong for any result that it fetches afterwards. A tile that stays red until the next night would be red after a rerun has counted.
- **Tests.** `a_node_that_was_down_knows_whether_a_result_came_before_a_cancellation_or_after`, `a_night_that_was_cancelled_under_a_missed_roster_is_the_last_until_it_is_run_again`, `test_a_night_that_is_cancelled_while_the_node_is_down_is_the_last`.
- **Cost.** A new field in the ledger. `orders[].ended` has `is_last` in place of `due_unix_ms`, and looks back 31 days.
