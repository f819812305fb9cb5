# A lost disk undid the bank's discards

- **Found by** a tester (a model), on real processes.
- **How it showed.** After `recover`, every discarded result was served again for a whole new term. Its report had lost its warnings, and called a breach `cured`.
- **Cause.** Only the disk knew of a discard, while the notes' records went with it.
- **Fix.** A discard leaves a record, which no floor drops. A node that has fetched such a result discards it again. It passes that record over if the disk has had the result all along, so a thief of the key erases nothing by it, and a backup goes by its own term.
- **Test.** `test_a_discard_outlasts_a_floor_and_a_lost_disk`.
