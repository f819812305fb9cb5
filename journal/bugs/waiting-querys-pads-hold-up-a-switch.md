# A waiting query's pads held up a new key

- **Found by** a tester (a model), on real processes.
- **How it showed.** A query with a private output waited for an open night. A change of roster waited for it, until it was sealed blank.
- **Cause.** Pads are books, and nodes dealt them as soon as the query was due.
- **Fix.** A node deals its pads once it has the nights, or t+1 others have dealt.
- **Tests.** `test_a_query_that_waits_for_its_night_holds_up_no_new_key`.
