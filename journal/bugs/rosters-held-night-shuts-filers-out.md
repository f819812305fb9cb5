# A night that a change of roster held back ran without its filers

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** A filer tried for 50 s before the cut-off and found no night. It opened under the new roster at about its cut-off, and sealed on the banks' books.

**Cause.** The fix for [K30](rosters-K30-overlapping-nights-starve-a-change.md) postpones later nights, and a late night waits only for members.

**Fix.** A night with filers is never postponed.

**Test.** `a_night_with_filers_opens_in_time_although_a_handover_waits`.

**Costs and misses.** Overlapping nights with filers could [put a change off again](rosters-filer-puts-a-change-off.md). The fix for that postpones them after one round, and gives their filers the time back.
