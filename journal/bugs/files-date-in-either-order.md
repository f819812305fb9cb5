# `--date` took whichever order of day and month gave the night

- **Found by** a model acting as a tester.
- **How it showed.** A book of 02.03.2030 passed for two nights, and 01/02/2030 was added to 02/01/2030.
- **Cause.** No option stated the order, so each row was tried in all.
- **Fix.** `--date-order` states it. Without it, a date that can be read in several is refused.
- **Tests.** `a_date_is_not_read_in_whichever_order_gives_the_night`.
- **Cost.** An earlier layout for such dates needs one more line. To keep accepting it would keep the bug.
