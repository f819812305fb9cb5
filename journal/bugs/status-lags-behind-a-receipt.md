# The status lacked a book that its bank already had a receipt for

**Found by** one failure of `an_equivocating_publisher_is_shown_and_stops_no_night`, under load.

**How it showed.** A bank had its receipt, and the same node then told the publisher that no bank had filed.

**Cause.** A book's state is read from the engine itself. The status is a copy, which is published up to 50 ms later.

**Fix.** An answer that says that a book counts waits until the status shows it. To publish the status with every query would have cost a busy listener thousands of copies a second. To hold every query until the next status would have slowed each step of a restore.

**Tests.** `the_status_shows_a_book_as_soon_as_its_bank_has_heard_that_it_counts`, which failed in its first run without the fix. The publisher's test is unchanged.
