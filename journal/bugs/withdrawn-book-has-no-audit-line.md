# The withdrawal of a book had no line in the audit log

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A waiting `submit` withdrew its book from a night that did not open, and the log did not say so.
- **Cause.** A `GET` was audited only if it read a secret.
- **Fix.** Any request with an effect is.
- **Tests.** `test_it_ends_if_the_others_cancel_the_night_before_it_opens`.
