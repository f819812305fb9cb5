# A backup without an approval cast a `cutoff` that the bank had withdrawn

> Outdated by [decisions](../decisions.md).

- **Found by** a model, by reading.
- **How it showed.** A bank ran `cutoff` for a night that it had not approved. A change of roster dropped the night, and the node was backed up. The bank approved the night and withdrew, which drops that vote. After the restore, two more `cutoff`s closed the night without its book.
- **Cause.** A later word in the log ended the disk's vote on the cut-off only along with an approval.
- **Fix.** It ends that vote in any case. The node then takes up those that the log still has.
- **Tests.** `a_backup_does_not_cast_a_word_on_the_cut_off_that_the_bank_has_withdrawn`.
- **Cost.** None.
