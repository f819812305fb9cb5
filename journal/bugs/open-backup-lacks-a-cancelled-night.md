# A vote to cancel is lost if the node missed a change of roster and its backup never knew the night

- **Found by** a model acting as a tester, on real processes.
- **How it shows.** A bank votes to cancel an open night, loses its disk, and is restored after a change from a backup older than its approval. Two more votes do not end the night. Its votes to extend or cut off since the backup are lost in the same way.
- **Cause.** The transfer has only a tag of the name, and [the words that cross](words-lost-by-a-node-that-missed-the-change.md) are those on the disk. The bank's standing orders do pass over that night.
- **Why it is open.** The desk could match each session that opens against the transfers' tags, and vote. It must then know that the bank has not approved the name since, on a disk that is also lost, or it would void receipts on a word that was taken back. There was no time to build and test that.
- **Test.** `a_vote_to_cancel_crosses_a_missed_change_although_the_backup_lacks_the_night`, expected to fail.
