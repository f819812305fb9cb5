# A night that opened ahead of its date stayed a series' last

**Found by** a tester (a model), by reading.

**How it showed.** After a rehearsal with clocks ahead, the publisher's holidays counted as past, and banks' copies were never spent.

**Cause.** The last night was the one with the highest name.

**Fix.** It is the last to be called due, of those that have opened.

**Test.** `a_night_that_opened_ahead_of_its_date_does_not_stay_the_last`.
