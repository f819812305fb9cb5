# Members no longer act ahead of the log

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

A first night never signed ahead, and took 3.0 to 3.1 s before and 3.0 to 3.4 s after. A night whose book stays pending was not measured, nor were the fixes after ed7a9ed0.
