# A kept night was erased for a night that nobody filed for

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** On a tight disk, a rotation erased a kept night for a holiday's session. So did the approval of a night a month away. The simulator lost kept nights in the same way.
- **Cause.** The ledger promised to keep without reserving, and erased for good by the budget and the approvals of the moment.
- **Fix.** Nothing is evicted. [Room is decided at the opening](../room-to-keep.md).
- **Tests.** `test_a_kept_night_makes_way_for_no_other`, `neither_a_larger_night_nor_a_falling_budget_erases_a_kept_one`, `a_night_beyond_the_cap_runs_and_keeps_nothing`.
- **Cost.** A series that keeps for longer than the disk holds now skips new nights, where it lost old ones. A night that is larger than any of late may wait for disk.
