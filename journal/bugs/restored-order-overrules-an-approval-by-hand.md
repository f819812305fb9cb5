# After a restore, an order cast again an approval that the bank had replaced by hand

- **Found by** two models acting as testers, on real processes.
- **How it showed.** The night opened on terms that only two of four banks stood for, or on a limit that the followed bank had lowered.
- **Cause.** The restored node rightly dropped its old approval. The order then saw none of the bank's, although the log had one, and gave its own as a newer word.
- **Fix.** Where the disk has no approval, the order counts the bank where the log has it. It approves those very terms again, so that the node takes a book, and leaves them only by the usual rules.
- **What failed.** At first the terms were gone with the disk, if the night was not yet due, and the followers fell back. They now fetch the followed member's terms for the next night as soon as it approves them, and give them back. Then the night opened on them before the restored node had them, and its order would not join terms that were not its own. A third tester found that on real processes, where the bank was shut out of its own night. The order now joins terms that the log has the bank's word for.
- **What is left.** Terms that no other node had fetched are lost. The status then asks for them to be approved again, and otherwise the orders fall back from halfway.
- **Tests.** `an_order_does_not_overrule_an_approval_by_hand_that_only_the_log_has`, `a_follower_gives_back_the_terms_that_only_a_lost_disk_had_approved`, `an_order_joins_a_night_that_has_opened_on_terms_that_its_bank_approved_before_a_restore`.
- **Cost.** An order that is set anew after a lost disk no longer replaces tonight's approval. That is as without the loss, and `schedule set` says so.
