# A cheat's victim can stall if the other holders have been repaired

**Still open.** `repaired_shares_can_be_shown_to_a_cheats_victim` shows the cause, and is expected to fail. The stall itself has not been run.

**Found by** reading, by a model.

**Cause.** A victim gets its shares from t+1 holders whose shares it checks against the header, or by a repair from 2t+1. A repaired holder lacks the dealing's blinding, so its shares [cannot be checked](core-repaired-shares-were-acked.md). With the liars silent, one lost disk can leave too few for either.

**What is left to try.** Repair the blinding with the shares, so that a repaired holder has the dealer's very Δ. That changes the size of every repair's masks, and needs a new argument that they hide the book. It was not tried.
