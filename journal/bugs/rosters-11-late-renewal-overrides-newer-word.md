# After a change of roster, a late renewal overrode what the bank had said since

- **Found by** a model acting as a tester, on real processes, with one member down.
- **How it showed.** A bank came back, approved corrected terms and filed. A minute later its node approved the old terms again, and erased the book.
- **Cause.** A task renewed the last roster's approvals once the old results had come or were given up, while the node already took commands.
- **Fix.** That task is gone. A roster that ends saves all of the bank's words on each name: approval, extension, cut-off and cancellation. The next desk takes them over once, when its ledger is current and before any command. It needs no results for that, as the transfer says which names are used. A word loses to a different one of the bank's in the new log, since it then comes from a backup.
- **Test.** `what_a_bank_says_after_a_change_is_not_overridden_by_what_it_said_before`. The tester's script replaces two of four members, which is now refused. It passed on a build without that refusal.
- **Cost.** None. Figures are still not carried.
