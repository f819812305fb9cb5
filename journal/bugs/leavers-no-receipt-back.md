# A bank that had left got no receipt back after a lost disk

- **Found by** two models as testers, on real processes.
- **How it showed.** A removed bank started with no `data/`. Its results came back, and `receipt` said that each receipt was lost, although four members held copies.
- **Cause.** A leaver's turn did not seek copies, and the members served it none. Its last roster also passed for the one in service, which signs receipts again.
- **Fix.** A leaver seeks its own receipts, of its last roster too. A member serves it the copy at its own place in each of its rosters, and no other.
- **What stays.** Earlier releases kept no copies, so members have none for a bank that left under one. Only its backup gives those back.
- **Tests.** `a_leaver_gets_the_receipts_of_all_its_rosters_back_after_a_lost_disk`.
- **Cost.** Whoever has a leaver's last key can fetch its receipts, as well as its results. A receipt has no figure.
