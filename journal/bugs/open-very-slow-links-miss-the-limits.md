# Runs on very slow links miss the simulator's limits

- **Found by** the simulator, on new seeds at `7924a76d`, with `seeds MIX --largest 7 --count 1 --from N`. All have links of 1.5 s with up to 6 s of jitter. With the limits raised, each ends and keeps every promise.

| Seed | Limit | It needs | What goes on meanwhile |
| --- | --- | --- | --- |
| `kept --handover` 5500026 | 1,800 s after the last fault | 1,953 s | Two cold nights of 1,200 lanes are evaluated |
| `disks --handover` 5500021 | The same | 1,959 s | Not traced |
| `disks` 5550012, and 5600048 and 5600062 at `174a9845` | The same | Up to 2,269 s | Not traced |
| `readers --handover` 5500023 | Quiet within 300 s | About 390 s | Members fetch a record of 43 pieces |
| `restores` 5550057 | The same | About 905 s | Members compare many small records |

- **Cause.** A round of the log takes about 8 s there, and [each window of stock costs six trips](../cold-dealers.md). A comparison of records fetches two full pieces from a peer in each round trip. A simulated piece has 1 KiB, and a real one 1 MiB.
- **Fix.** None. It costs only time, and the limits stay as they are. Fewer trips for a window would mend the first, and a wider window of pieces the last two.
- **Tests.** `long_cold_nights_on_very_slow_links_end_in_time` is expected to fail. Seven of eight dice miss the limit. The records are known issue 170, and [a later seed](open-records-are-compared-again-and-again.md) is their test.
