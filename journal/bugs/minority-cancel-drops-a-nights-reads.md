# Too few votes to cancel, and a new key, blanked open queries

- **Found by** a tester (a model), on real processes.
- **How it showed.** Two of a night's three approvers voted to cancel it, and a key was rotated. The night opened again and was kept, but had no reads, and its queries were blank.
- **Cause.** It stayed listed only while t+1 approved it and had not voted to cancel. Yet such votes do not keep it from opening again.
- **Fix.** It also stays while a quorum stands by its terms.
- **Tests.** `test_too_few_votes_to_cancel_cost_a_dropped_night_no_read`.
