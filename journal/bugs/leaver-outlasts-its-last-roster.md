# A leaver got nothing once the members of its last roster had gone

- **Found by** a model acting as tester, on real processes.
- **How it showed.** A bank filed, went down and was removed. The other three were replaced too. It never got that result, and `receipt` refused the receipt on its own disk. `doctor` advised to stop the node.
- **Cause.** A leaver has links only under its last roster, and only that roster's members answered there. It also refused copies that were signed with a key from after its time, and any copy of its last roster's results, as if a ledger would still bring those. And `receipt` asked only which book counts, which needs the result.
- **Fix.** Today's members answer under that roster as *stand-ins*, in the places of those that have gone, and with their present keys. The places follow from the two rosters alone. The leaver saves the later epochs, from notices or from `roster follow`, which now gives the whole history. It dials the stand-ins too, and takes the later keys' records. If nobody answers, `receipt` gives what it has, and says that it cannot tell whether that book counted. `doctor` says to keep the node running while results are awaited.
- **What lost.** A roster of today's members and the leaver, with a client of its own. It would repeat the fetching of records, with its rations. To give a stand-in the place of a member that stays would hide results that need no copy yet.
- **Tests.** `test_a_bank_that_is_removed_while_away_outlasts_its_last_roster` and `test_a_leaver_without_its_last_result_keeps_its_receipt`.
- **Cost.** A newcomer runs an idle thread for each earlier roster that dropped a bank, as a founder does. A leaver's last key fetches its records and copies from newcomers too. A leaver that knows no running node needs a member's history, as nothing else can tell it an address.
