# Short stalls of a host sank its budget, and its peers' caps

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A bank of 40 Mbit/s whose packets stood still for 40% of the time kept a budget of 4. Its receipt took over 120 s, and its twin's 24 to 29. A budget that had sunk also stayed down for the evaluation.

**Cause.** A stall troubles every link at once, as a full uplink does. Each one cut the budget or a cap again, and failed the next trial. For a minute after a cut, urgent data counted for no trial.

**Fix.** Links [tell a stall from a narrow path](../stalls.md), and all data counts for trials. That bank now keeps 40 Mbit/s, and its receipt took 37 s beside its twin's 28. Thin links that lose packets in stalls still sink, which is known issue 290.

**Tests.** Those in `crates/net/tests/links/stalls.rs`.

**Cost.** Reports are about 20 bytes longer. On a narrow line, rounds of computation may meet a failed trial every 32 s, and not every 60.
