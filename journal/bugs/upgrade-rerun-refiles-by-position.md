# After an upgrade and a change of members, `approve --from` booked each debt to another bank

A node [no longer files saved figures](rerun-files-a-backups-draft.md) at all.

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A bank owed the third member 700.00 in an interrupted netting night. The second member was replaced, and the rerun certified the debt for the fourth.

**Cause.** The saved figures are flat, and an input over `peer` goes by position.

**Fix.** Figures over the members are filed again only if the consortium has never had other members. Otherwise the approval says that the bank must submit anew.

**Test.** `a_rerun_files_no_figures_by_the_positions_of_members_that_have_changed`.

**Costs and misses.** Mapping by name was rejected, as a debt to a bank that has left has no place. A consortium that changed members long before the upgrade must submit such books anew too.
