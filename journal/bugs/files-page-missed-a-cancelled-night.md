# The page stayed green where the bank had voted to cancel, and judged the last night by its prefix

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** Only the bank that had not voted showed the cancelled night. There the tile was green after a result of another prefix, and red after a rerun had counted.
- **Cause.** A vote to cancel skips the night, and the status left skipped nights out. The tile compared names, and never times.
- **Fix.** The status looks at the order's calendar, and says from when the night was due. The tile is red unless a result came after that.
- **Tests.** `a_new_tab_tells_that_an_orders_last_night_was_cancelled`, `a_cancelled_night_is_the_last_whatever_the_result_before_it_is_called`.
- **Cost.** A new field, `orders[].ended.due_unix_ms`.
- **Later.** Another session's result that came while the night was open still had the tile. The node now saves when it sees a night end, and gives that time in the same field (`a_night_that_is_cancelled_after_another_sessions_result_is_the_later`). [A place among the seals](tile-stays-green-after-downtime.md) has since replaced that time.
