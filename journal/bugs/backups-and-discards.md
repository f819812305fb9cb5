# A backup and a discard disagreed

- **Found by** a model acting as tester.
- **How it showed.** A discarded night that a backup gave back had no records, so the next lost disk discarded it again (row 78). A second of read errors did so too. A backup from its open night undid the discard, and so did a restart while a restored node caught up (row 79).
- **Cause.** The [fix of lost discards](lost-disk-undid-discards.md) guessed whether a result had been fetched anew, from its opening and from what the disk had at its start. No record was made over a blank.
- **Fix.** The disk counts the results that it has held against the records. A later one is discarded again. For an earlier one the bank takes the record of the discard back, and the blanks of a night that it keeps are due again. A discard could instead prove that its maker knew the book's salt, but a restored disk discards without that.
- **Test.** Those on backups in `test_discards.py`, `test_a_restart_while_a_node_catches_up_undoes_no_discard` and `test_a_read_error_discards_no_night_that_a_backup_gave_back`.
- **Cost.** A thief of the bank's present key can, with a lying member, have it discard a result that it has yet to list. That was so only for a night without its book. No thief can any longer do it to a listed one.
