# With a member down, a correction found no room on a disk of just the estimate

- **Found by** a model acting as a tester of the fixes, on real processes.
- **How it showed.** Four disks of 1.02 estimates held one night. One member was killed, and another corrected its book. It got no receipt, and the draft was certified. Among seven with two killed, three of five corrections hung at 1.1, in one run.
- **Cause.** A dealer seeds those that it knows to be gone. If a member dies just then, each node must also hold a fragment of its shares. The estimate had room for one correction's shares, and for no fragment.
- **The same elsewhere.** A draft can have such fragments too, and keeps them until the night ends. So t fragments for one correction would not have been enough.
- **Fix.** The estimate has all that the ledger can name of the banks' books: a draft and a correction of each, with t fragments for every one. A correction is always taken while its session is within that estimate.
- **Test.** `a_correction_has_room_for_the_fragment_of_a_member_that_dies_meanwhile`. On real processes the case depends on whom the dealer seeds: it showed in 1 of 8 runs before the fix, and in none of 12 after it.
- **Cost.** The estimate has 3n to 4n books, where it had n+1. A job that is all books asks for 2.2 times the disk among 4 banks, and nearly four times among 100. No more is written.
- **What that did to the tests.** Many size a disk by the estimate, and so now have more room. Two were scaled to it, one measured peak is now compared without that room, and `nights_with_twice_the_books_that_a_disk_holds_run_within_it` puts the earlier pressure on the larger disk.
- **Not taken.** Room for t+1 corrections, which is a third less. It needs an order of taking that keeps each one's fragments free, and that no guess about who is gone can upset.
