# A judge kept each short Δ that it had rebuilt, beyond the ledger's count

- **Found by** the simulator's check of disks, at seed 8 of the mix `kept`.
- **How it showed.** A disk had 21,075 bytes of a night's stock, and its ledger counted 15,406.
- **Cause.** A judge that rebuilt a complainer's short Δ from its fragments saved the whole, for as long as the ledger named that blob. The count has only a fragment of it.
- **Fix.** A judge saves no rebuilt Δ, as was already so for long ones. It decides in the turn in which it has the bytes.
- **Test.** `junk_in_a_blob_is_the_carriers_fault_and_only_a_committed_delta_can_be_the_filers` now looks at the judge's disk. Later changes of timing took the seed past that state.
- **Cost.** A judge that restarts before its vote is ordered fetches the fragments again.
