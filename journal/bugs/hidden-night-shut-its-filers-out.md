# A night that was hidden before the switch was certified without its filers

- **Found by** a model that tested the fix of [hidden nights](hidden-night-never-opened.md), before its release.
- **How it showed.** An outage hid Monday's night under 0.6.0, and Tuesday's ran. After the switch the banks' books opened Monday's, which was certified at once. Its filer was too late.
- **Cause.** Waiting books open a night for seven days, but only one that the ledger has as missed waits for filers. Banks told only of the nights since the last that opened, and release 7 told of none.
- **Fix.** A bank also tells of an earlier night once t+1 banks have a book waiting for it. It does so before it approves that night.
- **Test.** The project has none yet. The case needs a night that was hidden under release 7.
- **Cost.** One more vote from each bank for such a night.
