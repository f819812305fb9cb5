# With two persons, the audit log omitted what was decided

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A confirmed token's line had neither its rights nor its person.

**Cause.** The confirmation and the handler each replaced the other's description.

**Fix.** The line joins the two, in every outcome.

**Tests.** `test_the_audit_log_says_what_was_confirmed_and_who_asked`, which fails on 0.6.0.
