# A reseal succeeded while one disk had the only copy

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With its peers away, `recover --reseal` exited 0. After a lost disk the new key opened nothing.
- **Cause.** It waited only for its own engine. A book's resealed records also went in the lane whose holders nobody counts.
- **Fix.** It answers `pending` until a quorum has stored all. Every later version of a record goes in the counted lane.
- **Test.** `test_a_reseal_waits_for_a_quorum`.
