# An old backup overwrote the folder's roster, and the node never caught up

- **Found by** a model acting as a tester, on real processes. A second one found the case of a bank that had rejoined.
- **How it showed.** A founder restored `data/` from before its peers were all replaced. Its node went back to the first roster, and waited for members that had gone. A bank that had left and rejoined stopped at the roster without it. Both had lost `roster.json`.
- **Cause.** The start wrote the archive's lineage over `roster.json` and `history.json`, and relied on peers to pass each succession on again.
- **Fix.** If the folder's history proves later terms, the node follows those, passes any roster that it holds no key of, and leaves both files alone until it has arrived.
- **Test.** `a_backup_follows_the_folders_history_when_no_member_of_its_roster_is_left`, `a_bank_that_has_rejoined_restores_a_backup_from_its_first_membership`.
- **Cost.** None.
