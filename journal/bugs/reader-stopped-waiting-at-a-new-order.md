# Setting an order again made its reader take the night before

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** While a reader waited for its night, banks set that night's order again, or added a holiday. The reader was certified on the night before.
- **Cause.** An order had no timetable while a change of it was on its way, or between `clear` and `set`. Each bank approved the older night in that moment, and those approvals added up.
- **Fix.** A changing order keeps its timetable. A bank that lacks an order which t+1 have, or for whose night it was waiting, only follows t+1 others for ten minutes. Our first fix asked for a quorum of orders, which two banks at once got past.
- **Tests.** `test_a_series_waits_on_while_the_order_that_it_reads_is_set_again`.
