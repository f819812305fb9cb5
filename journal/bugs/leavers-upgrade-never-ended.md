# A removed bank that had missed two rosters kept its book and its shares after an upgrade

- **Found by** a model as tester, on real processes.
- **How it showed.** A bank went down under 0.2.0 after its receipt. The others rotated a key, removed it and upgraded. On the new release it got its results, but its old store stayed, it wrote no `roster.json` or `history.json`, and `verify` failed in its folder. A bank that had left under the first release got no history either.
- **Cause.** A leaver ended its trial only if the earlier release had a store of its last roster. This one never served that roster, and the first release kept no store for a leaver. Nothing else ends a leaver's trial.
- **Fix.** Every leaver ends its trial, and then writes its roster and its history at once. Those used to wait for the next start.
- **Also.** Its `status` named the upgrade that it had derived itself as the successor. That roster may never have served. It now names the roster that removed it.
- **What lost.** To ask whether any roster has an earlier store. That leaves out the first release's leavers.
- **Tests.** `a_leaver_that_missed_two_rosters_and_an_upgrade_erases_its_old_store_and_writes_its_history`.
- **Cost.** A bank that left under the first release cannot go back to it, once it has started this one. Other leavers never could.
