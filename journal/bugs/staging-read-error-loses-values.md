# A passing read error during an upgrade lost sound values

- **Found by** a model acting as tester, by reading.
- **How it showed.** Reads failed while the node copied its archive. It started, and its report lacked the bank's positions and its `set-aside` warning. A result that no peer held would have been gone.
- **Cause.** A value that cannot be read counts as absent until the next start. The copy left it out, and the old archive was then erased.
- **Fix.** Such a read fails the copy, and the probe before the vote. The old archive stays, and the next start copies it again. So it does if a migration cannot read the new copy. A wrong checksum is still passed over. Keeping the old archive for later tries lost, since a discard could not erase its secrets.
- **Test.** `test_a_read_error_during_the_switch_loses_nothing`.
- **Cost.** A sector that stays unreadable keeps the bank from staging, or its node from starting after the switch, until the folder is on a sound disk or restored.
