# A backup and a discard disagree

- **Found by** a tester (a model), on real processes.
- **How it showed.** A night was discarded, and taken back from a backup. A second of read errors then discarded it for good. It also had no records. And a backup from its open night undid the discard.
- **Cause.** The [fix of lost discards](lost-disk-undid-discards.md) took a lacking opening to mean that the result had been fetched again, and one that is there to mean that it had not. No record is made over a blank.
- **Fix.** A result that the disk had at its start is never discarded by that record. The other two **are open,** as rows 78 and 79. A backup from an open night looks like a bank that was away while a thief signed the discard.
- **Test.** `test_a_read_error_discards_no_night_that_a_backup_gave_back`, and the rows' expected failures.
