# A backup of the old release, restored after the upgrade, took part in a night that the bank had cancelled

**Found by** a model acting as a tester, on real processes.

**How it showed.** Under 0.2.0 a bank approved a night alone, submitted, was backed up, and cancelled. The others opened that name after the upgrade. Once it was restored, the node approved the night and filed the book unasked.

**Cause.** The node resumed such a night unless the log had the bank's `cancel`. The upgrade erases the old log.

**Fix.** A node resumes nothing. [The book](rerun-files-a-backups-draft.md) went first, and the approval follows it. To tell a first conversion from a second would still have trusted a backup that was upgraded only once.

**Test.** `a_bank_that_upgrades_late_joins_the_night_that_it_had_approved_alone_when_told`.

**Cost.** A bank that upgrades late, and has no standing order, approves that night again.
