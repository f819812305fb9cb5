# One bank's long tables killed another bank's small node at every start

- **Found by** a tester (a model), on real processes.
- **How it showed.** A node of 512 MiB aborted while it fetched a deposit of 246 MB.
- **Cause.** Only one of three ways to fetch a document minded the memory.
- **Fix.** The limit is in `Pursuit::answer`, which all three use. A node catches up without a deposit that is too long for it, and logs that.
- **Test.** `a_member_catches_up_without_a_quorums_deposit_that_is_too_long_for_its_memory`.
- **Cost.** Such a node is no holder of that deposit.
