# A bank's votes were lost if its node missed a change of roster and its backup lacked them

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank voted to cancel an open night, lost its disk, and was restored after a change from a backup older than its approval. Two more votes did not end the night. Its votes to extend or cut off since the backup were lost in the same way.
- **Cause.** The transfer had only a tag of the name, and nothing on cut-offs. [The words that crossed](words-lost-by-a-node-that-missed-the-change.md) were those on the disk.
- **Fix.** The transfer also has each bank's votes on the cut-offs of the sessions that the change dropped. A word is now carried by its tag, and may lack its name. Such a word waits until the desk hears the name, from the ledger or in a command,
  and is then cast unless the new log may have a later word of the bank's. A disk that no engine of the old roster has run on takes its words from the transfers alone, by the same function.
- **What lost.** Names in the transfer: 4,800 of 128 bytes do not fit a message.
- **Tests.** `a_vote_to_cancel_crosses_a_missed_change_although_the_backup_lacks_the_night`, which was expected to fail, `a_vote_to_cancel_crosses_two_changes_and_an_empty_disk_unless_it_was_taken_back`
  and `votes_to_extend_and_to_cut_off_cross_a_missed_change_whatever_the_backup_lacks`.
- **Cost.** The votes on one cut-off take three words' room in the transfer, and get what the words leave: about 10 open nights among 100 banks. An approval that only the lost disk had must still be given again, as after any restore.
