# Overlapping nights with short leads put off a change of roster that names no time

- **Found by** a model that [read the limits](../review-of-release-6-tests.md#a-third-reading), and judged this one avoidable.
- **How it shows.** Each night has a receipt before the last has ended, and is approved under two hours before its cut-off. The change lapses after 30 sessions. No night is harmed.
- **Cause.** Members [held no night back](late-nights-put-a-change-off.md) in its last two hours, so that it did not miss its books.
- **Fix.** Release 7 holds such a night too, and postpones its cut-off. While it waits, each approver votes to extend it to its own clock plus the time that the night had left, at most two hours. It was known issue 155. These were weighed, and not built.

  | Option | Why not |
  | --- | --- |
  | Hold a night for half of its own lead | It mends only nights that overlap by less than half, and halves the time in which filers can file |
  | Members agree on a time themselves, as `--at` does | The held night may then open after its cut-off, and lose its filers. With `--at` the banks have chosen that, and are warned |
  | A new vote on the opening time, whose median the ledger takes | It needs a new motion and new state, and the lead would have to cross the switch. Votes to extend already count at an opening, cross a switch, and let no liar pass an honest time. The price is one vote a minute from each member, in the last two hours of a wait |

- **What it costs.** The time between the choice and the next roster's start comes out of that lead. If fewer than a quorum of honest members vote, the night keeps its cut-off, and may open late.
- **Tests.** `nights_with_a_short_lead_put_a_change_that_names_no_time_off_only_once`, `a_night_that_has_waited_opens_with_the_time_to_file_that_it_had`, and in the simulator `overlapping_nights_with_a_short_lead_put_a_change_off_once_and_lose_no_time`.
