# A night that does not fit beside another's books waits for an operator

**Still open.** `a_night_that_overtakes_another_runs_on_a_disk_for_one` shows it, and is expected to fail.

**Found by** reading, and then shown on real processes by a model acting as a tester.

**How it shows.** A node with disk for little more than one night has acked the books of one. Another needs its disk first. The node refuses those books, so that night waits if it cannot do without the node.

**Cause.** Acked shares stand behind receipts, and cannot be given back. Nothing tells which night comes first if their cut-offs are manual, or if the bank approves the earlier one later or never.

**Tried.** [Keeping disk for approved nights with earlier cut-offs](core-waiting-books-stall-another-night.md) mends the usual case. Taking the books regardless, as earlier versions did, fills the disk and stops the node.

**What is left to try.** Drop the later night's shares as if they were lost, and have them repaired. That spends one of the t faults that its receipts may bear.
