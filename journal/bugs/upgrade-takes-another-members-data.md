# At the upgrade, a node took another member's `data/` for its own

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** It served that bank's private row, and marked the folder as its own, so that the true owner was then refused. 0.2.0 refuses such a folder.
- **Cause.** The upgrade reads the old store without asking whose it is.
- **Fix.** Before anything is converted, the member of the store of the folder's roster must be this bank.
- **Tests.** `another_members_data_is_not_upgraded`.
- **Cost.** Data that has no store of that roster, such as a leaver's from an earlier release, is not covered.
