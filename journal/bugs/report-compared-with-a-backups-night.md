# A backup's night stood in for a discarded one, and a breach was `cured`

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank restored a backup that was older than its last discard. The next night's report was compared with the backup's night, and called a breach cured whose bank was only absent.
- **Cause.** The search for the night before passed over any result that was gone. With a night before, the noted unconfirmed breaches were not used.
- **Fix.** The search ends at a result that is gone. The report then rests on its notes.
- **Cost.** If that result was no clearing night, the report has no night before although it could have.
- **Test.** `test_a_backups_night_does_not_stand_in_for_a_later_one_that_is_discarded`.
