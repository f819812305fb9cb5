# The audit log did not say what a pending decision was

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** An approval that was answered `pending` came into force, and its line named neither the session nor the terms.
- **Cause.** The line took its detail from the answer, which only a success had.
- **Fix.** Each route describes its change before it makes it. The line has that however the request ends, also after a crash.
- **Tests.** `test_the_audit_log_says_what_a_pending_decision_was`.
