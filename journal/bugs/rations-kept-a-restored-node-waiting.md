# Rations kept a restored node from catching up

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Beside 48 parked nights, a bank had not caught up 75 s after its only lost disk, with every member up. Nor did one that had lost its disk on several nights running, until the seal. A fifth loss of stock or filers' data in one night was not made good at all.
- **Cause.** The ration of repairs refilled only by seals, which a parked night may never get. The ledger took four losses in a session, and no more.
- **Fix.** Beyond any of these rations, t+1 parties second a repair or a loss of filers' data, after a wait that doubles with each repeat. A loss of stock is taken without limit before the seal, as a quorum's wait for a stall paces that already. After the seal the four stay: each loss may cost an attempt, so one liar and a slow network could otherwise stop the night for ever.
- **Test.** `a_bank_past_its_ration_catches_up_before_the_seal_and_holds_no_night_up`, `one_member_can_be_wiped_beyond_its_ration`, and the two `a_fifth_loss_…` tests, which were expected to fail.
- **Cost.** A new vote. A liar past its ration gets paced repairs before the seal, where it got none. They go last.
