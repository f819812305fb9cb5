# Banks whose night had lapsed were told that they were late

- **Found by** a tester (a model), on real processes.
- **How it showed.** On disks for one night, two of four banks submitted in time. After the cut-off a quorum ran another session, so the first lapsed, seconds before a third bank came. The two were told that they had missed the cut-off.
- **Cause.** A waiting book has one state for every way in which its night can close without it.
- **Fix.** The message names the others. The lapse stays, as a [limit](../../docs/reference/limits.md#lost-disks). Such a disk cannot hold the first night's terms beside the second, so one must give way, and nothing shows whether the third bank will come. If the second waited, t liars and one bank that files on a holiday would stop all nights. Sparing every night with t+1 submitters would in time do that on any disk.
- **Tests.** `test_a_punctual_bank_is_told_that_its_night_may_have_lapsed`.
