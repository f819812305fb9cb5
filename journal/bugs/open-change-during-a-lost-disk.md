# A change of members while a bank's disk was dead lost its old results

- **Found by** a tester (a model), on real processes.
- **How it showed.** Three of a first roster's four banks remained. One lost its disk, and while it was down a change removed the other two. That roster's results were then gone.
- **Cause.** A bank sealed results only for itself, and only once it saw their holders grow few.
- **Fix.** Each holder leaves [copies](../copies.md) for the others before it is ready for such a change.
- **Test.** `test_a_change_of_members_during_a_lost_disk_loses_no_old_result`.
