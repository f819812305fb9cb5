# A roster's fingerprint in `may_interrupt` voided the receipts of nights that it did not list

**Found by** a model acting as a tester, on real processes. Operators had set it for an uncertified result, as advised. The upgrade then also interrupted an open night with four receipts.

**Cause.** The fingerprint released all shares, and not only those of no known session.

**Fix.** Each session that the bank has approved must be listed by its name.

**Test.** `the_rosters_fingerprint_voids_no_receipt_of_a_night_that_has_a_name`.

**Cost.** None.
