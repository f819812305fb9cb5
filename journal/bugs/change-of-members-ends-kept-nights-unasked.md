# A change of members ended kept nights without consent

- **Found by** a model that read the manual and the code.
- **How it showed.** `roster approve` named the nights only after it had voted, and not at all if they were kept later.
- **Cause.** Shares are made for one set of members, and nothing asked whether the bank would give them up.
- **Fix.** The approval is refused without `--forget-kept`. A node without that consent takes its readiness back when a night is listed.
- **Tests.** `test_a_change_of_members_ends_no_kept_night_without_consent`.
