# A bank that had just voted to extend a night gave it up at once

- **Found by** a model acting as a tester, on real processes, with the WAN's delay.
- **How it showed.** A bank ran `extend` and then `roster approve`. The roster changed within seconds, and the bank's receipt was void.
- **Cause.** The task that gave nights up read the bank's extension from the ledger, where it had not yet arrived.
- **Fix.** That task no longer exists: see [record/10](record-10-roster-change-voids-receipts.md).
- **Test.** `a_successor_waits_for_a_receipt_until_a_quorum_cancels_its_session`, in which a member that votes for a roster says nothing about any session for days.
- **Cost.** As there.
