# With few old members left, a node said `caught-up` before its old receipts were back

- **Found by** a model acting as a tester. It is a case that [an earlier fix](books-caught-up-before-the-versions.md) missed.
- **How it showed.** Two of four founders were replaced. The other two lost their disks in turn, the second as soon as the first had caught up. On links of 300 ms both lost 8 of 40 receipts for good.
- **Cause.** The node waited only while more than t peers owed it an answer, and here it had only one to ask. Nor did it wait for its copies of the others' receipts.
- **Fix.** It also waits while any peer with a link owes an answer on a receipt of an earlier roster, its own or that peer's. A dead member has no link, and so holds nothing up.
  A peer may keep its link and never answer, so the wait ends after 60 graces in which no batch of 32 was settled.
- **Not chosen.** Waiting for every old member, which one dead member would block. Counting the present roster's copies, which would take `caught-up` away for a moment after a result.
- **What failed.** The first version also waited for the receipts of a result that an upgrade had left late. Their owners lack that result and never answer, so its holder took a minute to catch up at each start.
  `a_certificate_that_one_member_holds_is_inherited_if_it_votes_in_time_and_else_is_late` showed that. Late results are now left out of this wait.
- **Test.** `a_node_waits_for_its_only_old_peer_unless_that_is_dead`. No test runs the 60 graces out.
- **Cost.** After a lost disk or an upgrade, `caught-up` and `latest` wait for the slowest linked member: a round trip for each 32 results, and up to 60 graces for each 32 beside a liar. A member that comes back
  and owes copies takes `caught-up` away until it has answered.
- **Limit.** An only holder that is down, or silent for that long, is not waited for. It then counts as faulty, and its disk is needed until the node has heard from it.
