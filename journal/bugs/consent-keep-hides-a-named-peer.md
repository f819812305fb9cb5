# A keep and a query showed one named bank's figure

**Found by** a model that tested the new rule for consent, on real processes.

**How it showed.** A night kept `sum(x * (owes[peer = 2] == 0))`, and a query showed it. Neither had a warning.

**Cause.** A description has no bit for a choice along `peer` among a bank's own inputs, and a `keep` never needed consent.

**Fix.** A night that keeps such an array needs consent itself. So does a session that reads it, which the node tells from the program in the night's description, also for a night of 0.6.0.

**Test.** `a_night_needs_consent_to_keep_what_names_a_peer` and `test_a_query_needs_consent_for_an_array_that_names_a_peer`.

**Cost.** An order that reads decodes each night's description once more before it approves.
