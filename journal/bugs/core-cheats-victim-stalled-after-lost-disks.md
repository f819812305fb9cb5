# A cheat's victim could stall if the other holders had been repaired

- **Found by** reading, by a model. The stall itself was never run.
- **Cause.** A victim gets its shares from t+1 holders whose shares it checks against the header, or by a repair from 2t+1. A repaired holder lacked the dealing's blinding, so its shares [could not be checked](core-repaired-shares-were-acked.md). With the liars silent, one lost disk could leave too few for either.
- **Fix.** The header has h = g + Σ θ·f, and a repaired holder has its shares of every f. So it solves for its share of the blinding g, and has the dealer's very Δ again. Nothing more is sent.
- **Test.** `repaired_shares_can_be_shown_to_a_cheats_victim`, which was an expected failure. It also shows that other shares still fail.
- **Wrong guess.** We had thought that the blinding must be repaired too, under larger masks.
- **Cost.** One linear check for each repaired book.
