# After a restore a report lost `late-correction`, with no `damaged-notes`

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The backup had the draft's note and not the refused correction's, or the draft was submitted again on an empty disk. The report then had no warning.
- **Cause.** Only a missing note of the counted book showed that notes were lost.
- **Fix.** The disk's notes are held against the bank's records, whose serials the node knows without the recovery key. It knows those once it has caught up.
- **Cost.** Only `recover` ends the warning, and no longer the same book again.
- **Test.** `test_a_late_correction_is_not_lost_in_silence`.
