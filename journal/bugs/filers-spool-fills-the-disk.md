# Honest filers' packets filled a member's disk, and stopped its node

**Found by** a model acting as a tester, with 64 filers and a member whose 110 MiB had passed the check of means.

**Cause.** The spool was bounded only by `spool_mib`, 8 GiB by default, whatever the disk had.

**Fix.** Each upload measures the free disk. Packets get half of what is left once the nights with filers have their estimates (`listener/space.rs`). Since an estimate may be high, one packet at a time passes
while it is under an eighth of the free disk.

**Test.** `packets_leave_the_disk_that_the_nights_need_whatever_the_spool_may_hold`.

**Cost.** On a small disk filers wait, or turn to another member. Sessions without filers are covered only by the other half.
