# A book in the wrong units is not always refused

**Partly fixed.** The README lists what is left, and a test that is expected to fail shows it.

- **Found by** a model's trial of an earlier release.
- **How it showed.** After a lost disk, a book 1,000 times too large got a receipt. Such a book gives itself away in the totals.
- **Cause.** Only the bank's own node knew the size of its last book.
- **Fix.** A node with no measure of its own uses the last result. The root of a group's sum of squares bounds every bank's position in it. A book is refused if most of it lies in groups that show that sum, and is over 20 times those roots.
- **What is left.** The first night has no result. The level `alerts`, a program of one's own and suppressed groups show no sums of squares, and the bound does not catch a book that is too small. A slip of under 20 times, or in a few cells, looks like a day's trading.
- **Why no reader can tell.** A number does not show its unit: 300 in cents is the same file as a larger bank's 300 in dollars, and a slip in one cell is the same file as a new trade. So only a measure from outside the file can tell, and in these cases the node has none. The bank has one, its ledger's net, and `--expect-net` refuses every such slip.
- **What failed, on paper.** The limits bound only the banks' net, so an honest bank's position can be any multiple of them. Refusing every book that has no measure would shut an unattended job out of the night, and a lost disk must not do that. A check of each cell would need the last book kept whole, which `keep_positions = false` forbids, and would refuse most nights of a real book.
  Peers could keep the measure for a lost disk, sealed under the bank's key. A thief of that key would then get each night's gross from them, as with [the positions](open-K16-lost-disk-loses-receipts.md).
- **Tests.** `test_a_slip_of_units_is_refused_after_a_lost_disk`. What is left: `test_a_slip_of_units_is_refused_on_the_first_night`, `test_a_slip_of_units_is_refused_after_a_lost_disk_at_any_level` and `test_a_slip_of_units_in_one_cell_is_refused`.
- **Cost.** A node with no measure reads the last result for each book that it checks.
