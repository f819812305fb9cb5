# Nights that overlapped put off a change of roster that named no time

- **Found by** a model that compared the promises with their earlier wording.
- **How it showed.** Each night had a receipt before the one before it ended, so the change never came, and lapsed after 30 sessions.
- **Cause.** Only a change that named a time held later nights back.
- **Fix.** Any change does, once every night in its way has opened since a quorum was ready for it. Nodes end that wait two hours before a held night's cut-off, or after half an hour in which they cannot tell when it will end. The nights in the way then count as old ones, so a stuck night causes one wait. To hold every night from the start would let one forgotten book delay them all. A flat half hour would not help nights that overlap by hours.
- **What stays a limit.** A night with a receipt that never ends holds the change up, and makes a timed one lapse. Only a quorum may void a receipt, and shares cannot pass to other members without a protocol for resharing.
- **What was left.** Until release 7, a night that was approved under two hours before its cut-off was [never held](short-leads-put-a-change-off.md) for an untimed change.
- **Cost.** A held night opens late, and a book that was submitted for it meanwhile must be submitted again.
- **Tests.** `nights_that_keep_lacking_books_do_not_put_a_change_off`, `nights_that_overlap_by_hours_put_a_change_that_names_no_time_off_only_once` and `a_night_that_never_ends_holds_later_ones_back_once_and_for_a_bounded_time`.
