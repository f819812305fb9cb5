# A restored node gave up every old result if one took over a minute to fetch

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** Two of four banks had discarded three results, and a third kept them. The fourth lost its disk and came back behind 1 Mbit/s. After 70 s it marked all three as gone, in the middle of the first download, and never asked again.

**Cause.** Once more than t peers had discarded a result, a fixed timer ran, blind to the transfer. When it fired, everything below the peers' horizon was stored as *discarded*, the same final mark that the bank's own `keep_results` sets.

**Fix.** The timer now restarts with each MiB. When it does fire it gives up on the *peers* that claimed the result, and not on a range of results. What is skipped is stored as *passed over*, and `results/gaps.rs` seeks it in passes for as long as it is missing. Damaged results go through the same passes, which replaced their own mechanism. A replaced key stays until no such result can still come.

**Test.** `a_restored_party_goes_on_without_a_silent_keepers_results_and_gets_them_later` in the simulator. The slow link itself is shown only by the tester's script, which now gets all three results.

**Costs and misses.** A first design kept the jump to the peers' horizon and only made it revocable. One liar that claims the oldest result would then have hidden an honest keeper's in every pass. While a member is dead, a node with such gaps keeps its replaced key. Results that 0.2.0 gave up cannot be told from discarded ones, and stay gone until that node's `data/` is removed.
