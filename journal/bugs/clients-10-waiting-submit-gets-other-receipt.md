# A waiting `submit` exited 0 with another book's receipt

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A job was out of touch while the roster changed and another book was filed. Both were version 1, and the job saved the other's receipt.
- **Cause.** Versions started again with each roster, and clients polled by name and version.
- **Fix.** Versions go on across rosters, and after a lost disk from those in the log. One that never reached the log can still be given out twice. So a submission has an id, from its salted label, and both clients check it when they poll.
- **Test.** `keys_and_versions_outlast_changes_of_roster_and_of_the_banks_own_key`, `a_client_gets_no_receipt_for_a_version_that_a_lost_disk_gave_out_again`.
- **Cost.** A client of the bare API must compare the id itself.
