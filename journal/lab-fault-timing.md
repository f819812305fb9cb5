# How the lab's faults hit their moment

## The problem

A scenario says "kill this bank in mid-evaluation". The obvious way is to poll the node's status from
the lab and strike when it says `evaluating`. But a test night is short. With 4 banks, 30,000
multiplications in 6 layers and no delay, the time from the cut-off to the last delivery was 0.05 to
0.29 s over 20 runs, with a median of 0.10 s. A fault that comes late tests nothing, and the run
still passes.

## Options

| Option | Result |
| --- | --- |
| Poll the status from outside | The lab's progress display does poll. In those 20 runs its timeline saw the phase `evaluating` 0 times. It waits for delivery in polls of 250 ms, but the node refreshes its status only 20 times a second, so faster polling could not name a layer either. Not built as a trigger. |
| Slow the test down until polling works | Not built. It makes every test longer, and a faster engine would silently break it again. |
| Fault points inside the engine | Not built. Test code would live in the protocol, and in every real node. |
| A wrapper round the engine, in the lab's own node process | Kept. |

After each turn the wrapper compares the engine's status with the wires that the lab has armed. When
one trips, it tells the lab and blocks, before the turn is saved or sent. The lab kills, pauses or
cuts off the node, and then lets it go. A node with no wire armed pays for one lock per turn.

On the same small circuit, all 42 pairs of 6 faults (crash, restart with each of three disks, late,
pause) and 7 moments fired. Because each bank trips on its own progress, the same code works across
hosts with no messages between them. Only an outage and `output` need the shared agenda.

## What had to be added

- **Lies need the opposite timing.** A wire trips after a turn, but a lie must be on before the turn
  that tells it. So lies start just ahead: with the approval, the submission or the last layer.
- **`after_s` can outlast a run.** A delayed fault now strikes at the latest when its node has
  computed the result.
- **`fired` for a lie comes from the node**, when it has really sent something false. This caught a
  wrong assumption. The fault tests ran at level `cells`, taken to be the hardest. Then that level
  stopped needing any stock, and `bad-preprocessing` reported `fired: false` in every run. Had `fired`
  meant "switched on", the restart tests would have gone on passing with no preprocessing to
  interrupt. They now run at level `groups`.
