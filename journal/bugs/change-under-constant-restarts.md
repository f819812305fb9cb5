# A change of roster under constant restarts took ten times as long as in 0.2.0

- **Found by** the full checks. `a_consortium_is_founded_and_changed_with_members_away_and_under_kills` ran into its limit of 300 s under load, and on two cores.
- **How it showed.** Two of eight members are away, so the other six are all needed. One of those is killed about three times a second until the roster has changed.
  With 0.2.0 the two changes took 8 to 21 kills together, and with this release 116 to 278.
- **Causes, and the fix of each.** We merged the nodes' logs, and profiled one start.

  | Cause | Fix |
  | --- | --- |
  | A member cast no vote in a founding until [its wait](../../docs/internals/log.md#the-wait-at-every-start) in the throwaway log was over. Those 20 rounds need all six, and each kill began them again. | It votes at once. No such vote can contradict a lost one. The rounds that it may sign are the same as before. |
  | A start tests the processor twice, one test after the other. That took about 170 ms. | Both run at once. |
  | TLS's library then seeded its generator during the first handshake, for about 80 ms. So a node was away for most of the gap between two kills. | It is seeded from the start, beside those tests. |

- **Measured** on two cores of a machine under a load of about 250, with the folders in memory. Before, the first change took 160 kills, and the second had not ended after 120 more. Now both together took 11 to 75, in nine runs.
- **Wrong guesses.** We had blamed the wait alone. No timeout and no back-off played a part: links come up within a handshake, and rounds go on at once.
- **Left as it is.** The wait in the serving log, which a restore needs. Its rounds keep their pace of 2 ms for each member, as a liar that could lift that could keep every node busy.
- **Test.** `a_bare_quorum_founds_though_no_member_runs_for_as_long_as_the_logs_wait` fails without the first fix. The other two have only the test above.
- **What is left.** A start syncs the disk about 20 times. While other work saturated the disk, a start took a second, so the six were hardly ever up together, and the test still ran out of time.
  On two cores and the real disk, under a load of about 80, it passed twice within 56 s.
- **Cost.** Two more threads at a start. A latecomer may make a sharing that is no longer needed.
