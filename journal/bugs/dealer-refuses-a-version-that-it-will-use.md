# A dealer refused for good a version that its retraction would free

- **Found by** a model acting as tester, by reading. A test of the dealer then showed it.
- **How it showed.** A restored dealer retracts its pending book of version 2. Members that see this first ask it for version 1, and it dropped those requests. Nobody asks twice, so its next book would get no acks.
- **Cause.** It answered "never" by whether its own ledger took such a header just then.
- **Fix.** It does so only for what is final: a version that an accepted book has passed, or a sealed session.
- **Test.** `a_dealer_that_has_yet_to_see_its_retraction_refuses_no_version_that_this_frees`.
