# Python's `submit` stopped waiting for its night when the node restarted

- **Found by** a model acting as a tester.
- **How it showed.** It raised `UnavailableError` long before its timeout, and the book was not filed.
- **Cause.** It bore only with "not yet" and a reset connection.
- **Fix.** Once the node has answered, any outage is waited out until the timeout.
- **Tests.** `test_pythons_submit_waits_for_its_night_through_a_restart`.
