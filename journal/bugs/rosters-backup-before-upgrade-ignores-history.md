# A backup from before the upgrade did not follow the folder's history

- **Found by** a model acting as a tester of this round's fixes, on real processes.
- **How it showed.** A bank restored a `data/` of release 3 after the upgrade and three replacements. It waited for ever for members that had left.
- **Cause.** The node derived the upgrade again, and waited for its peers to say that it was certified. It read the folder's history only for later rosters, although that holds the upgrade's succession too.
- **Fix.** At its start the node checks the history's terms as it would a peer's, and so finds the upgrade certified. It then follows the later rosters like any other backup.
- **Test.** `a_backup_from_before_the_upgrade_follows_the_history_when_its_peers_have_left`.
- **Cost.** None.
