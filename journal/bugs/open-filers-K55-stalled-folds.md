# Stalled folds can cost a filer the cut-off

- **Found by** the design itself: see [packed folds](../packed-folds.md). A model wrote the test.
- **How it shows.** In the simulator two of seven members withhold their rows, and a book comes 15 s before the cut-off. It counts if nothing is packed, and is left out otherwise.
- **Cause.** A packed fold needs 2t + k members, and only a quorum is sure to help. Only a clock shows that the others will not, and the filer must then deal and upload again.
- **Fix.** None, so **it is open.** It is no limit, since a design without packing has no such wait. These were weighed, and not built.

  | Option | Why not |
  | --- | --- |
  | Never pack, or not in the last minutes | Among 100 members a packet has 124 MB in place of 18. The last rush would then miss the cut-off with no fault at all, until those are made fast |
  | Upload every rung at once | The same |
  | Shorter waits near the cut-off | A slow network would then drop every live book, just when there is no time to deal again |
  | A later cut-off for dropped books | Liars could move the cut-off, and a filer could change its figures after it |

- **Test.** `t_faults_cost_no_filer_its_cut_off`, which is expected to fail.
