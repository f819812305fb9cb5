# A night that was built again at the switch lost its extension

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Four banks extended a due night, and a publication came before the switch from 0.4.0. The night sealed at its first cut-off, without the late bank.
- **Cause.** [Building it again](series-switch-keeps-a-due-nights-tables.md) changed its digest, and the votes named the old one.
- **Fix.** The switch notes a quorum's extension of such a night for whichever terms it opens on. To keep the night's old tables lost: only the publication in force is measured, so nothing shows that an older one is sound.
- **Test.** `test_a_night_that_is_built_again_keeps_its_extension`.
- **Still open.** [Votes that were short of a quorum](open-series-rebuilt-nights.md).
