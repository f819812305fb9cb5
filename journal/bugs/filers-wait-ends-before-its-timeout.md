# A waiting filer gave up long before its timeout

- **Found by** a model acting as a tester.
- **How it showed.** One listener refused everything, and the other restarted.
- **Cause.** The minute of a dispute ran from the start of the wait, whatever the timeout.
- **Fix.** It runs from the start of the dispute, and a timeout overrides it and the limit on silence.
- **Test.** `a_restart_beside_a_listener_that_refuses_ends_no_wait_before_its_timeout`.
