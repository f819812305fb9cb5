# After the upgrade, a node took another member's old backup for its own

- **Found by** a model acting as a tester, on real processes, and by another that read the check.
- **How it showed.** A bank was restored from the backup that another had made before the upgrade. It caught up, and gave that bank's private outputs as its own.
- **Cause.** The upgrade had a check of its own, which looked only at the store of the roster in `roster.json`. A backup from before any change has no such store. A store or a key that could not be read passed too.
- **Fix.** That check is gone. The conversion writes the member's name into the archive, from the newest store that the backup has, and fails if it cannot read that. The check that every start makes then serves. It now also covers a folder whose bank has left.
- **Tests.** `another_members_backup_from_before_the_upgrade_is_refused_after_it`, `data_whose_member_cannot_be_read_is_not_upgraded` and `another_members_data_is_not_upgraded`.
- **Cost.** The refusal comes after the archive is copied. The earlier release's files are still unchanged.
