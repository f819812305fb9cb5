# A query put a change off that names no time

- **Found by** a model acting as tester, by reading. A test of the rules then showed it.
- **How it showed.** A change waited for tonight, and held tomorrow's night back. A query was approved, and half an hour later both opened. One query a day would put the change off until it lapsed.
- **Cause.** A held session with a manual cut-off started the timer that ends every wait.
- **Fix.** Such a session is not held while a timed night in the way has its cut-off to come. Nor does it start that timer then, if it gets a receipt itself.
- **Test.** `a_query_frees_no_night_that_waits_for_a_change_that_names_no_time`.
