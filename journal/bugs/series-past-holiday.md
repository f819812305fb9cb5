# Next year's holidays opened a night on a past one

**Found by** a model acting as a tester, on real processes.

**How it showed.** Three banks dropped a holiday after its cut-off, and joined a fourth that had approved it.

**Cause.** An order counted as standing since the first with those cut-offs, whatever its holidays.

**Fix.** It stands only since the last past holiday that it drops.

**Test.** `test_a_new_list_of_holidays_opens_no_night_on_a_past_one`.
