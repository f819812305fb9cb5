# A discard erased the receipt's record

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After a discard and a lost disk, `receipt` gave none.
- **Cause.** The receipt's record was blanked with the result's other records.
- **Fix.** It stays. One that was blanked is made again from the disk.
- **Test.** `test_a_receipt_outlasts_a_discard_and_a_lost_disk`.
