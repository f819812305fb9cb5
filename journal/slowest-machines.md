# What the stock waits for on 100 machines

> **Since then.** A [later trace](trips-in-a-flood.md) found that a trip through the log takes 1.2 to 2.3 s while the links are full, and not 3. The rest holds.

## The problem

The default night's stock took 25 s. Its bytes need 7 s, and its trips through the log 10. We believed that the engine was the limit: its disk, its page faults and its dealing window. We mended all three, and the night was
no faster. So we traced every turn, queue, link rate and missing ack on 100 machines.

## What the trace showed

- **The median engine is busy for 6 s.** Two or three machines in a batch need 12 to 17 s for the same work.
- **A lot waited for one ack in 10,000.** Its seal needed every dealing, and a dealing needs every receiver.
- **Healthy links had their rate cut.** There were about 2,000 cuts a night, and 500 of them to under 30 Mbit/s, where they stayed for ten seconds. Nearly all were first cuts, on one reading of a delay of 50 to 130 ms.
  Every node ranks its peers alike, so all sent to the same receiver at once.
- **A trip through the log takes up to 3 s** while the links are full, and 0.9 s when they are not.

## One cause at a time

One run each, on one batch of machines with one build.

| Change | In all, s | The first lot is sealed at | The last is closed at |
| --- | --- | --- | --- |
| None | 40.7, with a second round of lots | 15.8 | 27.5, before that round |
| Each node sends bulk to its peers in a circle of its own | 34.0 | 16.1 | 26.8 |
| The engine's threads yield to the network's and the log's | 33.0 | 14.0 | 25.9 |
| Both, and [direct writes](disk-thread.md) | 33.0 | 14.6 | 26.3 |
| **No cuts of a link's rate** | 28.3 | 12.6 | 21.5 |
| All four | 28.0 | 10.1 | 21.0 |

Only the cuts clearly mattered. A link cannot do without them, so a cut on delay alone must now be confirmed, and a deep one rebounds. Lots [no longer wait](pacing-the-stock.md) for their last dealers and kings.
We kept the circle too. Priorities for threads gained nothing beside the rest, and were dropped.

## Wrong guesses

- That the log's syncs waited behind the engine's. Of all the nodes' syncs in a night, at most 11 took over 0.1 s.
- That everyone sending to one receiver was the whole cause of the cuts. With the circle there were as many. A receiver that is merely busy looks like a queue too.
- That what holds at 7 banks holds at 100. There a lot has 49 acks, and no machine is three times slower than the rest.
