# A new tab hid a cancelled night

- **Found by** a model acting as a tester.
- **How it showed.** The tile said "Counted" of the night before.
- **Cause.** The status named only the endings of standing orders' nights.
- **Fix.** It has `last_ended`, however that night was approved.
- **Test.** `a_new_tab_tells_of_a_cancelled_night_that_was_approved_by_hand`.
