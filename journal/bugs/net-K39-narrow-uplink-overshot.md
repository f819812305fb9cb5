# A narrow uplink's budget sometimes stayed too high, or leapt far past it

- **Found by** the test `a_narrow_uplink_is_learnt_and_peers_are_told`, which failed in 1 to 3 runs of 100, also in 0.2.0.
- **How it showed.** On 10 Mbit/s, over 5% of the packets were lost, or the budget stood at 16 Mbit/s. We traced every report and decision in some 4,000 runs, and read those that failed.
- **Causes, and the fix of each.**

  | Cause | Fix |
  | --- | --- |
  | A full queue that dropped 3 to 5% gave no assessment for seconds, as that loss was neither usual nor beyond doubt. | After 200 such frames the queue counts by itself. |
  | Frames that were clear before the queue had filled proved a rate that was too high. | A troubled link's clear frames do not count. |
  | A rate just above the true one passes its trial, and the next step doubled. | Steps are at most a fifth until the budget is twice what was last delivered. |
  | The queue that was left after a deep cut put the search off by 4 s. | It no longer does. |
  | The minimum stood above the true rate, and only heavy loss could lower it. | A standing queue on t+1 links does, if the minimum is above what was delivered. |
  | Losses from a queue that had just drained were learnt as the path's noise. | The average delay must be calm too. |

- **What failed.** At first the queue counted at once. The small cuts that followed restarted the count of losses each time, so no estimate came, and the test of sounding failed in 2 to 5 runs of 100.
- **Tests.** One for each row, in `rate/tests.rs` and `rate/delay.rs`. The tests on real sockets are unchanged.
- **What is left.** With five of the six fixes the test failed in 1 run of 1,200, for the sixth cause. On a machine with five times as many busy threads as cores, the tests of narrow links still fail in about 1 run of 100,
  old and new side by side. We did not trace those.
- **Cost.** After a false alarm, the budget takes about three more steps to come back.
