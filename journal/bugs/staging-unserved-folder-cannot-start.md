# A folder of release 5 that never served could not start after the switch

- **Found by** a model acting as tester, on real processes.
- **How it showed.** The node said that no member shows a switch to release 6. It took a newcomer whose earlier plan was dropped, a newcomer whose node waited for its roster, or a member that was restored with its old `release` file.
- **Cause.** Release 5 had claimed the archive. Release 6 sought the switch only after that archive's last roster, which was dropped or came after the switch. And a waiting node of release 5 does not look at `release` again when its roster comes.
- **Fix.** An archive with no result and no proven roster is converted if release 6 wrote `roster.json`, so it starts as an empty disk would. Nothing in it is erased. A node waits for its roster in the newest binary, which then runs the roster's release.
- **Tests.** `tests/processes/test_unserved_folders.py`.
