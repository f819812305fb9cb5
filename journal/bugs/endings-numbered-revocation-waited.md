# A numbered revocation left the token working between two rosters

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The token read the report until the node had caught up.
- **Cause.** The fix that [named endings](../named-endings.md) erased the token only once the engine had taken the ending.
- **Fix.** It is also erased if it was last seen in force at no later revision.
- **Tests.** `test_a_numbered_revocation_acts_at_once_between_rosters`.
