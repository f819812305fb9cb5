# With over 4,096 groups, a bank that left could not store its last positions in groups

- **Found by** a tester (a model), on real processes.
- **How it showed.** After a lost disk, the leaver's position in a breached cell was back, and that in its group was blank.
- **Cause.** Such groups are recorded only after the result. Members take one record of a night from a leaver, and that held only the cells.
- **Fix.** That record now holds the breached groups after the cells. An opened record was already read as a sequence of contents, so 0.6.0 stores and restores it unchanged. A new kind of record would have needed a new release. Members replace no record of a leaver's, so one that 0.6.0 has written cannot be mended: that bank must keep a backup of `data/`.
- **Test.** `test_a_leavers_positions_in_the_groups_of_a_long_catalogue_outlast_a_lost_disk`.
- **Cost.** A leaver's record grows by what a member's record of those groups takes.
