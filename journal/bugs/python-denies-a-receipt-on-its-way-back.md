# Python's `receipt` denied a receipt that the node was fetching again

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Just after a restore it gave the certificate. In an open night it raised `RefusedError`.
- **Cause.** It ignored `awaits_receipt`, which the command heeds.
- **Fix.** It raises `NotYetError` then.
- **Test.** `test_a_receipt_that_is_on_its_way_back_is_not_denied`.
