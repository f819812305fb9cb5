# Asking for a lot at its worst ended the nights of an order that had run

- **Found by** a tester (a model), on real processes, before the change was released.
- **How it showed.** On disks of three times a night's usual need, two banks installed the fix, and the next night had no quorum. Sound publications were held for review too.
- **Cause.** An order's night is a new approval, and so was held to the larger figure. So was the check of a publication, on a stale reading of the disk.
- **Fix.** Only a new approval by hand asks for it. The node also tells its engine when the host's disk moves under a fixed `disk_mib`, which other banks' shares follow.
- **Test.** `a_lot_at_its_worst_needs_free_space_and_no_larger_offer`. No test covers the renewed reading.
- **Cost.** An order's night on a tight disk may wait for space if a bank fails.
