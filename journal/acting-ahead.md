# Members no longer act ahead of the log

> Members sign ahead again, with [warrants](warrants.md). They still give no book up.

**Problem.** 0.4.0 saved two trips through the log, by [signing ahead](signing-ahead.md) and by [forgoing books](faulty-nights.md). Each was a word that could not be taken back, given on a guess.
The first [left a night without any verdict](bugs/verdicts-signed-night-could-not-be-abandoned.md), and the second [sealed beside a pending book](bugs/verdicts-book-given-up-before-the-cut-off.md).

| Option | Verdict |
| --- | --- |
| Sign ahead only once a quorum says that it has saved the same outcome | It keeps part of the gain. But a restored signer still cannot vote, so `--not-restored` stays, and with it a way for operators to cause two verdicts |
| Forgo a book only if its bank has been away for minutes | A timer would still give up a book before its cut-off |
| **Remove both** | Chosen. The early seal stays, since it passes no book that is pending |

**Cost.** Seconds after the cut-off in a job's second night, for 16 banks with 200,000 cells on one idle machine of 32 cores. The builds ran in turn, three times each:
`lab night --generate 200000 --banks 16 --scenario SCENARIO --timed --nights 2`. Every result was exact.

| Scenario | 053f4322 | ed7a9ed0 | The median rose by |
| --- | --- | --- | --- |
| `wan` | 2.13, 2.33, 2.48 | 2.94, 2.97, 3.14 | 0.6 |
| `wan-killed`, which kills five at the cut-off | 2.96, 3.02, 3.06 | 3.74, 4.23, 4.46 | 1.2 |

A first night never signed ahead, and took 3.0 to 3.1 s before and 3.0 to 3.4 s after. A night whose book stays pending was not measured.

The same runs near the release, on another such machine:

| Scenario | 053f4322 | 206476d9 | The median rose by |
| --- | --- | --- | --- |
| `wan` | 2.05, 2.06, 2.23 | 3.04, 3.20, 3.53 | 1.1 |
| `wan-killed` | 2.98, 3.10, 3.38 | 3.69, 4.02, 4.03 | 0.9 |

First nights took 2.9 to 3.3 s before, and 3.0 to 3.3 s after. The bytes sent and the CPU differed by under 1%. The largest peak of memory was 807 MiB before, and 831 after.

Three first nights each then compared 053f4322 with b2a8e1f0, on one busy host of 32 cores. These are the medians.

| Night | Seconds after the cut-off | MiB sent by a node | Peak MiB of memory |
| --- | --- | --- | --- |
| 16 banks, 20,000 cells, `wan` | 3.69, then 3.66 | 87.8, then 88.0 | 187, then 187 |
| The same with `wan-killed` | 5.07, then 5.07 | 87.5, then 88.1 | 188, then 185 |
| 100 banks, 5,000 cells, `wan` | 5.69, then 5.20, which is within the noise | 80.8, then 81.3 | 173, then 176 |
