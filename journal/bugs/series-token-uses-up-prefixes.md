# An `approve` token could use up the bank's prefixes

**Found by** a tester (a model), by reading.

**How it showed.** After 4,096 orders that were set and cleared, the owner could name no new series.

**Cause.** The ledger keeps each for good, and tokens and the owner drew on the same.

**Fix.** A token gets no new prefix once half are used.

**Test.** `a_token_leaves_the_owner_half_of_the_prefixes`.
