# A change of roster forgot the keys, so a retry undid a correction

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A keyed draft waited for a night that had not opened. The roster changed, a correction got its receipt, and the draft's retry replaced it. Three testers found it.
- **Cause.** Keys and versions lived in one roster's store. Only versions, states and receipts were archived, and only for display.
- **Fix.** A roster that ends leaves its whole lists in `archive/filing`, and the next goes on from them. The list in use stays in the roster's store, where it is committed together with the figures. The node's own table of submissions now serves only earlier releases.
- **Test.** `keys_and_versions_outlast_changes_of_roster_and_of_the_banks_own_key`.
- **Cost.** The 64 submissions of a name are counted across rosters.
