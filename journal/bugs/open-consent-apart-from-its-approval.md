# The consent to forget does not go with its approval

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** An outage dropped the consent while the approval landed. A later approval without the option kept the earlier consent.
- **Cause.** They are two decisions.
- **Fix.** None yet.
- **Tests.** None.
