# One filer put a change of roster off from night to night

- **Found by** a model acting as a tester of this round's fixes, on real processes. The last release did not have it.
- **How it showed.** Nights with manual cut-offs overlapped, and a filer filed as each opened. After six nights a rotation still waited. Late nights did the same.
- **Cause.** The release kept filers' books out of open nights, [which shut filers out](filers-9-waiting-roster-shuts-filers-out.md). Its replacement postponed nights only where that was harmless:
  timed, without filers, and behind nights that were on time. So nothing bounded the other cases.
- **Fix.** Any night waits, once every night in the way has opened since the change had its quorum. An old forgotten night, or a weekly one, therefore holds no such night back. A new one that gets stuck does, so t+1 members waive the wait at the held night's
  own cut-off, or 12 hours after the stuck one's. A night with filers that was held back stays open for as long again, up to 15 minutes, unless all have filed. That also covers a night that a change closes and opens again.
- **What lost.** Holding every night from the start lets one old book close all nights until their cut-offs. Holding none until the second round doubles the wait, so approvals lapse among dense standing orders. Opening a night and refusing its books
  makes stock that is thrown away. Carrying receipts over would need the books to be shared anew.
- **Tests.** `no_receipts_put_a_handover_off_from_night_to_night`, `it_takes_t_plus_one_to_let_a_night_pass_one_that_put_a_handover_off`, `a_member_waives_the_wait_at_the_nights_own_cut_off_or_after_half_a_day`, and on real processes
  `test_overlapping_nights.py`, whose two tests fail without the fix. The tester's script waits for each night to open before it ends the last. Without that wait the roster changes after the second night.
- **Cost.** A new vote. A held night opens late: a filer is told to try again, and a bank's book must be submitted again. A job that will not cut one night off until the next has a receipt times out while a change waits.
  If every night lacks its books until the next one's cut-off, or for 12 hours, the change waits until one is sealed sooner or cancelled.
