# `recover` did not say that a restored node must stage the release

- **Found by** a tester (a model), on real processes.
- **How it showed.** A backup from before `upgrade stage` was restored after the switch. The node stayed outdated, and `recover` said for ever that it had yet to hear a quorum.
- **Cause.** No node follows a switch that its folder has not staged, and the manual said otherwise. `recover` took the node's answer for a passing one.
- **Fix.** `recover` exits 7 and names `upgrade stage`. A folder of release 6 runs that release's `recover`, so this binary asks the node before it hands the command over. The manual is corrected, and asks for a backup after the switch.
- **Test.** `test_a_backup_from_before_the_staging_is_told_to_stage`.
- **Cost.** In a folder of release 6, `recover` waits up to 30 s for a node that is joining before it begins.
