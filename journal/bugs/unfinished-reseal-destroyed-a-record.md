# A disk that was lost during `recover --reseal` destroyed a confirmed record at every peer

- **Found by** a tester (a model), on real processes.
- **How it showed.** A record of 300,000 positions had three pieces. The disk went after the first piece under the new key had left, and neither key brought any position back.
- **Cause.** A peer erased all of a record's old version at the first piece of the new one.
- **Fix.** A party that has a whole record sets the pieces of the next version aside until it has them all. They lie in the roster's store, which 0.6.0 ignores, and count towards the bank's cap. A peer that still runs 0.6.0 erases as before, and a tester (a model) showed that one such peer handed the torn version to the restored bank. So a bank also sets aside each long record of its own until that is whole. A version that is too long for the node's memory, or would pass the cap, replaces the old one piece by piece. The bank could instead have sent each long record twice, first under a spare name. That would suit such peers, but doubles the transfer and cannot cover copies.
- **Test.** `a_long_record_stays_whole_until_all_of_its_next_version_has_come`, `a_restored_bank_takes_its_whole_record_after_part_of_a_later_version` and `pieces_that_wait_for_the_rest_of_their_version_stay_within_the_cap`.
- **Cost.** A peer writes a replaced record of over 1 MiB twice.
