# A policy withheld a query's masks

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A bank with `disclose` set got no private rows, and one crash elsewhere stalled the query.

**Cause.** The masks are dealt as an empty book, and the policy refused the query's program.

**Fix.** The policy is not asked about a query, which has no inputs.

**Test.** `test_a_bank_that_allows_no_programs_still_helps_with_a_query`.
