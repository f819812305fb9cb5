# One bad sector stopped the node at every start

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A read of an old result failed with EIO. The scrub met it at each start, and the node exited 1.
- **Cause.** Only a wrong checksum counted as damage. Drives, btrfs and ZFS report it as an error of the read.
- **Fix.** EIO, EBADMSG and EUCLEAN count as damage if three reads of a value all give one. Each damaged value is logged. Failed writes and syncs stay final.
- **Test.** `a_bad_sector_is_damage_and_a_passing_error_is_not`.
