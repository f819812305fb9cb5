# Screens and their stock

Marks: **(m)** is measured, and **(c)** is calculated from the plan. Unless a line says otherwise, figures are for 4,000,000 cells in 1,000,000 groups, with a floor, among 100 members.

## The problem

On registers that the lab had not made, nodes waited for stock for 27% of the evaluation, and two screens waited about 20 s each (m).
`tests/speed/registers.py` now writes other shapes. One of those, with 12.5% of its groups notable, ran with 0.6.1 on 25 machines, three of which stalled for half of the time (m).

| Seconds after the cut-off | With all alive | With 8 killed at the cut-off |
| --- | --- | --- |
| Until the screen `notable` is counted | 5 | 27, of which 15 waited for one slow member's stock |
| The cells go on, and the screen's lots begin | 6 | 17 |
| A step waits for those lots, with the cells' last five rounds in it | 13 | 22 |
| The 22 steps after that | 13 | 23 |
| Until the last bank has the result | 40 | 90 |

The lots took 19 s from their order, and twice that where a slow member had to deal. So the cause has three parts.

1. **The head starts were even.** `notable` had the stock for 2.9% of its flags, which even the lab's books exceed threefold. The screen inside it had as much. The sums of squares had 0.86%, although they come last, where nothing can hide a wait.
2. **The order ignored whether the stock was there.** A screen's gates began when the cells' gates had all begun. With stock in hand that was too late, since the chain has 26 rounds. Without, it was too early, and held up the cells' last rounds.
3. **One step was in flight.** A full step took 1.1 s, of which two hops explain 0.55.

## What we built

| Change | Its own gain | Its cost |
| --- | --- | --- |
| **Head starts by depth.** A screen with none inside it gets one flag in 64, and each one around it three times as many, within a quarter of the sure stock | No lot is made after the cut-off up to 13.5% notable groups and 1.6% sums of squares, where the bounds were 2.9 and 0.86% (c) | 169 MiB more stock ahead, or 1.3 GB sent. The lab's books had made 0.5 GB of that after the cut-off. With no floor it is 23 MiB less (c) |
| **A screen with stock goes first, and one without is put off** until all other work has run out | With stock, 26 rounds in place of 32, and the chain's first 17 travel with the cells. Without, the cells' last six rounds run during the wait, and not after it (c) | None that we know |
| **The step in flight is cut into four** | A round takes the hops or the computing, and not their sum. That is about 0.3 s in each of 17 rounds (c) | Three times as many steps. No more stock is in flight, but it lies beyond the last checkpoint. So a least window gives about a fifth less in each round of lots, which matters only where their trips take longer than their bytes (c) |
| **Fewer saved wires** in a window that holds all the stock | Two saves in place of five or six, at 0.2 to 0.4 s of disk each (c, m). In the simulator, 3 in place of 7 (m) | A restart replays up to 512 MiB of stock in place of 139 |

Screens share most kinds of item, so one that passes more than its own head start may use those of later screens. They are then made again while it runs.
Which screens are put off follows from the plan and the counts, so every party has the same steps. Votes for stock are as they were: t+1 must name it, and the terms bound it.

The plan's `REVISION` stays, although a plan with screens now opens other steps. It is in the fingerprint that filers check, and they deal what they did. The new pace gives these plans another `method`, which members compare.

## Among 100 machines

One night ran with these changes, and with those for slow members (m). Its register was the shape `corporate`, of whose groups 16% are notable, so that screen was put off. Five members stalled for half of the time, and 33 others were killed at the cut-off.
It was exact, and took 60 s after the cut-off and 313 s in all. The mean node sent 17.8 GB. Nodes waited for openings for 66% of the evaluation, and for stock for under 1%.

The changes were not timed apart, and no old build ran on those machines. So the gains above remain calculated.

## Wrong guesses

- **We expected to need eight full steps in flight,** and the disk for them. But the cells fit in 17 rounds of one step's weight, and the chain has 26. Eight steps would end them after 7, and leave 19 thin rounds to run alone.
- **We suspected that openings wait for slow members.** In 3,000 hops of the run with all alive, the wait for rows after 2t+1 had answered was 8 ms on average, and under 0.15 s in 99% (m). So the openings are unchanged.
- **Short steps were first sent apart,** as in a warm session. Values are taken in the order of sending, so they waited for the long steps before them, and only added steps.

## What lost

None of these was built.

| Idea | Why not |
| --- | --- |
| Run the chain on a sample first, to learn all counts early | The sample needs as many rounds as the whole. So it gains only where two screens both pass more than their head starts. And packed flags would be opened before all their entries are right, which needs a new argument for privacy |
| Order the sums of squares as soon as the nets are counted | It gains six rounds, or 3 s. If half of those groups are concentrated, it wastes more than that (c) |
| Order more for later screens while the first waits | It saves one wait in perhaps a third of such nights, and the lots would slow every round of the chain in all of them |
| Make more while the night waits for books or for its cut-off | It would use 100 idle seconds of that run. But the one who is awaited is the slow bank, and further lots take its processor and its peers'. It also adds to what a slow member must catch up on |
| Start from the last night's counts | It is the right guess for a series, and would also save the unused head starts. It does nothing for a first night, and needs a record of the counts that outlasts a night |

## What still stands in the way

A head start is still a guess. A register beyond it waits for a lot: 10 s of trips, and 14 s for each GB. The cells hide about 12 s of the first such wait, and nothing hides one for the sums of squares (c).

A screen that is put off makes about 45 rounds in place of 26, since its chain then follows the cells (c). With 33 dead each took about 1.3 s, and no engine was busy for half of that (m). More in flight would shorten the cells' 20 rounds there, if the lot came as soon. That needs disk beyond the last checkpoint.
