# One lost disk on narrow links had the finished stock thrown away, up to four times

- **Found by** a model acting as a tester, on real processes at 1 Mbit/s.
- **How it showed.** Every member was up, and the restored node was fetching its shares. After 40 s the stock was made anew, and then again.
- **Cause.** A node called itself stranded once the same dealers' shares had been missing for 40 s, although they were arriving. The new attempt then dropped its repair, so it logged its loss again.
- **Fix.** The 40 s start again with each dealing, or part of one, that arrives. They are also longer by the time that the node's own link would need for the shares.
- **A wrong guess.** The first half alone passed a test in the simulator, and failed on real links, where no part of 1 MiB ended within 40 s. The test now has half the rate, at which it failed too.
- **Test.** `shares_that_keep_arriving_for_minutes_cost_no_stock`.
- **Cost.** A dealer that drips its shares can put off new stock until the seal, where the stall replaces it.
- **Left.** Once stock must be made anew, a repair under way starts again, and can taint the new attempt. A node whose link is far wider than a dealer's, or far narrower inwards, may still count as stranded.
