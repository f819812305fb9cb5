# A restore on a narrow link can have the stock made several times

**Still open.** `a_repair_outlasts_the_attempt_that_its_loss_has_tainted` shows the cause, and is expected to fail.

**Found by** a model acting as a tester, on real processes. [The usual trigger is fixed](core-one-lost-disk-remakes-the-stock.md).

**Cause.** A new attempt drops every repair under way. The node still lacks its book's shares, so it logs its loss again, which taints the new attempt. Its four losses for a session bound the repeats.

**Considered.** Keeping repairs across attempts. A repair can itself be stuck, if its holders lose their masks while the dealers are away, and by reading only a new attempt then replaces it. So that would trade lost time for a stall.

**What is left to try.** Let a party give up its own stuck repair, and then keep the others.
