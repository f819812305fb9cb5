# Several steps in flight

> **Since then.** A step of up to 640 KiB [counts as short](five-hops.md), and wide products go in [lanes](lanes.md). A cold session with screens has [four small steps in flight](screens-and-their-stock.md).

## The problem

The evaluation took one step at a time: compute, send, wait for one or two hops, compute again. Three things made that dear.

| Job | What it waited for |
| --- | --- |
| The default night, once a total needed an index of at most ½ | Six layers for four, so nine hops for seven. Only the 2,000 groups have the longer path, and they sat in the same steps as 200,000 cells |
| 2,000,000 cells | 20 s after the cut-off on 100 machines, of which the links explain 3.3. A step had at most 32 MiB of weight, and each paid two hops |
| The yardstick | Four of its 40 layers drew bundles while nothing travelled, and took 1.3 s in place of 0.65 |

Any cure had to keep three rules. The plan alone fixes which gate takes which item. A checkpoint is one point that every party reaches
alike. And a cold session's window counts along one tape.

## Options

| Option | Verdict |
| --- | --- |
| Steps of 256 MiB, one at a time | Measured earlier at 4 banks: 1,000,000 cells fell from 9.5 s to 5.5. But the links idle while a node computes, and the reverse. It does nothing for the default night. It is `step_bytes` of 256 MiB with `steps_abreast` of 1, so it needs no code of its own |
| Lanes that run freely, each with its own part of the tape | The best on paper under jitter. But stock is no longer used in order, a checkpoint becomes a vector, and a replay must know how the lanes interleaved. Not built |
| **One fixed sequence of moves, with several steps between their sending and their values** | Chosen. Values are taken in the order of sending, so the tape, the checkpoints and the replay stay linear |

The sequence is the *agenda*. It is worked out from sizes alone, apart from the shares. That split paid three more times.

- The outline of steps is exact, and no longer a guess, so senders are always picked for the right size.
- The next step's stock is known, and is read during a hop. Before, it was read ahead only if the last two steps had taken the same.
- A saved machine holds no schedule. It runs the agenda again up to its count of moves, and sends what was in flight once more.

## The head start

A step of up to 256 KiB takes one hop, and a longer one two. So the groups' first layer goes in a step of its own, and their second follows
it while the cells' first is still on its second hop. After that both share steps again.

We first meant to keep the groups apart to the end. But a short step that leaves beside a long one has two hops anyway. Sent whole it costs
nine times the bytes, and every further step is one more chance of a late packet. Where no step can go whole, as at 100 Mbit/s, the head start
neither gains nor loses a hop.

| Hops after the seal, at 100 banks (from the outline, without windows) | 200,000 cells | 2,000,000 cells |
| --- | --- | --- |
| The old rule, one step at a time | 7 | |
| The new rule, one step at a time | 9 | Over 30 |
| With steps in flight and the head start | 7 | At most 14 |
| With the joined flag alone | 8 | |
| With both | 7 | At most 14 |

We expected the head start to save one hop. With six layers it saves two, as the groups' third layer opens 256,000 bytes and so just counts as short.

## Joining a flag to a comparison

`widely_held and 2 * squares <= gross * gross` multiplied two flags, which is a layer. The first is known a layer before the second's tree
ends. The tree's last level tests small numbers for zero, so adding 1 − flag to each gives the product in the same round. It costs one more power
for each test, and a triple: about 0.4 MB a night. That leaves five layers. It adds nothing to the head start at the usual size, but it saves
a hop wherever all steps are short or all are long, and it does not hang on 256,000 being below 262,144.

Two other ways were worked out on paper.

| Way | Why not |
| --- | --- |
| Find `holders ≥ t+3` in one layer, by a polynomial of degree n at eight digits, and add a large multiple of it to the difference | 10 MB at 100 banks, and a degree of 256 has no item |
| Four layers: open each total beside its condition, plus a random multiple of the count of failures | Each of the 38 digits needs its own factor, times the 528 powers of the last level. That is about 240 MB |

## What else changed

- **Bundles** of the next group are drawn after each step has left, as fast as those in hand are used up. The columns are allocated at once, and take
  memory only as they are filled.
- **A warm session's checkpoints count only opened values.** Stock matters to a cold session's window alone. The default night opens 17 MB, so it now
  encodes no checkpoint between its hops, where it encoded two.
- **Work without openings** is cut into moves of 2^24 entries, one a turn. A program near the limit on entries had held every engine for two minutes.
- **A cold session keeps the program's order and one step.** With the longest path first its steps were fuller, so its 16 kept checkpoints held 40 of
  60 lots in the simulator, not 36 of 59. It waits for stock and not for hops, so it had nothing to gain.

## Proofs in two hops

A batch goes whole to everyone if that costs at most 1 MiB. Each bank's proof had that allowance to itself, so at 100 banks a node sent 100 proofs to 99
peers. They now share it. Only a bank that files in the last second pays, with one hop.

## Measured

One dedicated 32-core machine, the standard WAN, data in memory. One build ran each setting in turn, three times, and every result was exact. All have
five layers, and no window gate. Cells give the seconds after the cut-off.

| Setting | 10 banks × 200,000 cells | 4 banks × 1,000,000 cells | Its peak memory, MB |
| --- | --- | --- | --- |
| One step of 32 MiB at a time | 3.97, 3.91, 4.00 | 7.72, 7.77, 7.83 | 2,058 to 2,557 |
| One step of 256 MiB at a time | | 5.99, 5.87, 6.01 | 2,311 to 2,424 |
| **Eight of 32 MiB, with the head start** | **3.66, 3.69, 3.70** | **4.85, 5.06, 4.93** | 2,210 to 2,391 |

So the head start gains its hop, and overlapping gains a second more than larger steps do. The peak is no higher, although up to 1 GiB of stock is in flight.

| With other changes beside it | Before | After |
| --- | --- | --- |
| The default night on 100 machines, six layers | 4.1 to 4.6 s | 3.7 to 4.1 s |
| `wan-killed` on 100 machines, one run each; the second has five layers and windows | 6.38 s, of which 4.5 evaluate | 5.31 s, of which 3.3 |
| 100 banks × 5,000 cells on one machine: sent | 179 MB | 99.4, 100.5, 101.1 MB |

With a third killed, every hop waits for the farthest bank, at 0.40 s, and for the slowest machine's turns. We suspected that rows were asked of
the dead, whose links last the whole evaluation. But they count as silent, and are replaced, before the seal. We changed nothing for that case: its gain is two
hops fewer and shorter turns. Seven hops have a floor of 2.8 s there.

One run each on 100 machines, with windows:

| Job | Before | The median bank | The last bank |
| --- | --- | --- | --- |
| 2,000,000 cells | 20 s | 7.0 s | 10.1 s |
| The yardstick | 32 s | 29.9 s | 31.5 s |

Both times one slow machine was last by itself. In the large night it reached the last step a quarter of a second after its peers had the certificate and had erased
their shares. It then took 3 s to get the outcome from one of them. In the yardstick it was ten layers behind. See [the last bank](#the-last-bank).

We aimed at 30 s for the yardstick, and missed. Its layers take 0.67 s against a floor of 0.57. The four that begin a group fell from 1.3 s to 0.92: they no
longer wait for bundles, but open two operands. More would need one layer's chunks to overlap the next layer's, and the agenda knows only whole arrays.

## The last bank

We read both causes from the logs, which record neither links' rates nor the length of a turn. So each is the likeliest reading, and neither cure has run on 100 machines.

**The large night.** The 3.0 s looked like the wait before a second source is asked. But then the result would have come a round trip and a transfer later still.
So the first source delivered. An outcome takes two bytes an entry, 4.1 MB here, and came over one link, at about 12 Mbit/s. A link starts at 100 Mbit/s and is cut when its
receiver falls behind, so the bank that must fetch is the one with the slowest links.

| Option | Verdict |
| --- | --- |
| Peers serve the last steps a while longer | It puts off the erasure, and helps only a bank that is one step behind |
| Compress the outcome | It helps flags, and no totals |
| Fragments under a signed root | A wrong one would convict its sender. But it changes the verdict, which outlives releases |
| **Stripes from up to 16 signers, beside the whole from one** | Chosen. One wrong or missing stripe costs the gain, and leaves the time as it was. The bank takes in up to twice the outcome |

In the simulator, at 7 banks on throttled links, the whole took 2.2 s. The test requires under 1.3 s with stripes.

**The yardstick.** The outcome is small. The bank delivered it 55 ms after it had rebuilt a checkpoint of 30 MB, 1.5 s after its peers. That is less than a round trip, so it
had asked before, and the rebuilding held its engine up. Now nothing is replayed once the certificate is there. A rebuilding that has begun still takes one long turn.
And that bank replayed more slowly than its peers ran, which we have not cured.

## A second reading

A model that wrote none of this read the agenda, the restore, the checkpoints and the work before the seal. It found no way for an item to mask two values, or for a step to leave before
the seal. That is no audit. It found two lesser faults.

- **Two numbers of the agenda were pinned by nothing.** The size of a task and the count of steps in flight decide which gate takes which item, and are not part of the pace.
  The pinned runs were too small to reach either: both passed with either number changed. A wide gate is now pinned too.
- **Early draws had no bound but a whole group**, and the next group was saved at full length, zeros and all. The allowance's test had been doubled to pass. Now only what is drawn is saved,
  and draws stop at the allowance plus `ahead_bytes`, so the test has its old bound again. With no room ahead, the yardstick would draw 9% of each group while nothing travels. With 32 MiB it
  draws as before. Both figures are calculated.
