# A member that restored a backup from before two rotations said that it had left

- **Found by** a model acting as a tester, on real processes. The last release exits in that case.
- **How it showed.** The bank put back today's key and `roster.json`, an old `data/` and that day's key, and no `history.json`. Its node said that the bank had left, and no later start worked.
- **Cause.** The node wrote the backup's roster over the newer `roster.json`. Its peers then led it to the middle roster, whose key was erased.
- **Fix.** A `roster.json` that may be later than all the archive's rosters is not overwritten. At a roster whose key is gone, the node starts from that file as an empty disk does, keeps its results, and asks its peers for the rosters between.
- **Test.** `a_backup_from_before_two_rotations_needs_no_history`.
- **Cost.** The backup's approvals are dropped, since no transfer has checked them.
