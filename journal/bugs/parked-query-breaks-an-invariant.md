# A parked query's pads broke an invariant of the ledger

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Eight timed nights were open, and a query with a private output was approved. Every node of a build with debug assertions aborted, and again at each start.
- **Cause.** The invariant said that no parked session has a quorum of inputs. The rules count a query's votes to seal as its books, and not its pads. Only those win it a place, since it may have to wait for its night.
- **Fix.** The invariant counts as the rules do.
- **Test.** `a_parked_query_takes_a_quorums_pads_and_is_sealed`.
