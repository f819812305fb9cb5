# One dead or paused bank filled the others' disks, which ended their nodes

- **Found by** a tester (a model), on real processes.
- **How it showed.** With the 441 MiB that approval asked, a healthy node stopped with `No space left on device`, and again after a restart.
- **Cause.** A node took every lot that the ledger opened. A lot that is planned for a quorum takes three times as much as a healthy one, and a single one can pass the whole reserve. Any write that found no space was fatal.
- **Fix.** A node takes lots as they fit, approval asks for one lot at its worst, and a write waits for space. See [asking for disk](../asking-for-disk.md).
- **Test.** `test_a_night_with_a_dead_bank_ends_on_the_disk_that_approval_asks`, `test_a_full_disk_stalls_a_node_in_each_phase_until_there_is_space` and `test_a_node_that_waits_for_space_stops_when_it_is_told_to`.
- **Cost.** That night now asks for 899 MiB of free space. On a tight disk its lots are made one at a time.
