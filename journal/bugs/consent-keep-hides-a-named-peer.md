# A keep and a query showed one named bank's figure

**Found by** a model that tested the new rule for consent, on real processes.

**How it showed.** A night kept `sum(x * (owes[peer = 2] == 0))`, and a query showed it. Neither had a warning.

**Cause.** A description has no bit for a choice along `peer` among a bank's own inputs, and a `keep` never needed consent.

**Fix.** A night that keeps such an array needs the consent itself.

**Test.** `a_night_needs_consent_to_keep_what_names_a_peer`.

**Cost.** A query of such an array that 0.6.0 has kept has no warning, until that night expires or is forgotten.
