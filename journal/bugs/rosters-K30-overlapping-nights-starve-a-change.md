# Overlapping nights put a change of roster off until its approvals lapsed

- **Found by** a model acting as a tester, on real processes, with no fault.
- **How it showed.** Two orders had cut-offs in turn, and the banks filed as each night opened. After 34 nights the change had not come.
- **Cause.** A change waits for every night with a receipt, and there always was one.
- **Fix.** While a quorum's votes stand, a timed night does not open if its cut-off is later than that of every night in the way. Nothing is held while one of those is overdue or manual, or a liar's one book would stop all nights.
- **Test.** `overlapping_nights_do_not_put_a_handover_off`, `no_night_waits_for_a_handover_that_has_no_end_in_sight`.
- **Cost.** A held night opens late, and a book that was submitted for it must be submitted again. Late, manual and filers' nights [were left open at first](rosters-filer-puts-a-change-off.md).
