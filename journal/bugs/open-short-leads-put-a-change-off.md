# Overlapping nights with short leads put off a change of roster that names no time

- **Found by** a model that [read the limits](../review-of-release-6-tests.md#a-third-reading), and judged this one avoidable.
- **How it shows.** Each night has a receipt before the last has ended, and is approved under two hours before its cut-off. The change lapses after 30 sessions. No night is harmed.
- **Cause.** Members [hold no night back](late-nights-put-a-change-off.md) in its last two hours, so that it does not miss its books.
- **Fix.** None, so **it is open.** These were weighed, and not built.

  | Option | Why not |
  | --- | --- |
  | Hold a night for half of its own lead | It mends only nights that overlap by less than half, and halves the time in which filers can file |
  | Members agree on a time themselves, as `--at` does | The held night may then open after its cut-off, and lose its filers. With `--at` the banks have chosen that, and are warned |

- **Test.** `nights_with_a_short_lead_put_a_change_that_names_no_time_off_only_once`, which is expected to fail.
