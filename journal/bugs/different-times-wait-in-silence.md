# Banks that approved one roster for different times waited for each other in silence

- **Found by** a tester (a model), on real processes.
- **How it showed.** All had compared the same fingerprint. Each half's `status` said only that it waited for the other.
- **Cause.** A fingerprint names a roster for good, in every certificate, so it cannot cover the time of one attempt to bring that in. Nothing else compared the times.
- **Fix.** `status` and `doctor` name the banks that have approved another time, and the way out. A quorum must still approve one time alike, so no bank is held to a time that it did not see.
- **Tests.** `test_banks_that_approve_different_times_are_told_so`.
