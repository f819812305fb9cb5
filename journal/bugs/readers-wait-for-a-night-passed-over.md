# A reader waited for ever for a night that all had passed over

- **Found by** a model acting as a tester.
- **How it showed.** `reader fetch --wait` said "no result yet".
- **Cause.** The listener knew only the endings of sessions that had opened.
- **Fix.** It refuses while a quorum's cancellations stand. A holiday's night is still "not yet", as banks can approve any name by hand.
- **Test.** `test_a_reader_is_told_of_a_night_that_all_have_passed_over`.
