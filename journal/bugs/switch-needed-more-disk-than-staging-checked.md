# The switch needed more disk than `upgrade stage` checked

- **Found by** a tester (a model), on real processes.
- **How it showed.** Three banks had 96 MiB free where 92 were asked. All passed the test run, release 6 ended, and those nodes exited at every start with a full disk.
- **Cause.** The switch reads the old archive through a temporary copy of its index, which the check left out. The probe also made such copies before it checked the room.
- **Fix.** The check adds the index's length, holes included, and comes first. Reading the index in place would have saved that room at the switch, but the probe needs the copy anyway, since a running node writes to the index.
- **Test.** `test_the_least_disk_that_staging_takes_holds_both_copies`.
- **Cost.** Staging asks for more free disk: about half as much again for an archive of many small nights.
