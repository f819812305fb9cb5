# A half-sent record kept `recover` from ever ending

- **Found by** a tester (a model), on real processes.
- **How it showed.** A disk was lost during the first `approve` of a long catalogue. `recover` waited for ever for part of a record, and the order and old positions never came back.
- **Cause.** The node answered that the rest was being fetched, although it had compared its records with a quorum's.
- **Fix.** A restored bank now stores a long record of its own only once that is whole. One that 0.6.0 has stored in part is torn, once the node has compared its records. `recover` passes over torn terms and orders, which belong to commands that never ended, and names any other as lost after all else is back.
- **Test.** `test_a_record_that_was_half_sent_holds_up_no_other`.
- **Cost.** None.
