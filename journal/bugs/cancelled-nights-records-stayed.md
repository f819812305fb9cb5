# A night that was cancelled in a bank's absence kept its records

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After a change of roster they stayed under the retired recovery key, and every later `recover` exited 4.
- **Cause.** Only the present roster's ended nights were discarded.
- **Fix.** Once the bank has all of an earlier roster's certificates, it discards the secrets of every other night of that roster.
- **Test.** `test_a_night_that_was_cancelled_in_a_banks_absence_leaves_no_record`.
