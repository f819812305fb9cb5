# The same command gave one bank other terms (K223)

**Found by** a model that reviewed release 7. Another then showed it on real processes.

**How it showed.** A bank had set an order of 200,000 groups under release 6, with no quorum. After the switch all four gave the same command, and its terms differed from the others.

**Cause.** A catalogue took the text of the bank's own order if the tables were the same, and the others got the long text.

**Fix.** Only the terms in force lend their text.

**Test.** `test_a_banks_own_order_does_not_decide_which_text_a_catalogue_gets`.

**Cost.** That bank must set its order again with a higher revision.
