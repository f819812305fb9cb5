# Openings: digests, spares, parity and chunks

> **Since then.** Digests, spares, chunks and whole batches hold. The evaluation now has [several steps in flight](steps-in-flight.md), and a
> warm session's checkpoints count only opened values.

## The problem

After the cut-off the yardstick does nothing but open 2.5 million values, 40 times in a row. Sending every
row in both hops costs 12 elements per multiplication, and each hop waits for its last needed packet.

## Full data, digests, and parity

All three were built. Each run is `lab circuit --banks 22 --multiplications 10000000 --layers 8`, once, on 16
busy cores with the data in memory. The layers are as wide as the yardstick's. Cells give the seconds after the
cut-off, then the bytes sent per multiplication with preprocessing.

| Design | Commit | `wan` | `wan-crashed` | `wan-pauses` |
| --- | --- | --- | --- | --- |
| Digests, one spare, parity | 9586de3 | **10.0** / 77 | **11.7** / 107 | 18.4 / 83 |
| Full data, parity | 351403b | 13.3 / 136 | 13.0 / 134 | **13.8** / 139 |
| Digests, one spare, no parity | f822035 | 21.9 / 73 | 28.3 / 102 | 27.1 / 74 |

Parity matters most: for 5% more bytes it halves the time. Full data breaks the budget of 120 bytes, and is
slower unless banks pause. We kept the first.

## Pauses

We guessed that one spare would cover one paused bank. But a 2 s pause spans two layers, and the bank then needs
a few more to catch up, so several are out at once. A receiver that has to ask for more now takes up to three more
spares for a while (650c94c). In one pair of runs that cut `wan-pauses` from 19.1 to 15.8 s, and the bytes without
faults stayed at 77. Pauses still add 30 to 60% at n = 22, against a target of 10%. A paused bank is then one of
only 8 subscribers; at n = 100 it is one of 36, with three spares, and pauses add about 5%.

### A wrong guess: laggards that never catch up

Peers drop an opening once a quorum has passed its checkpoint, and a laggard then rebuilds each stretch from fragments. We reckoned that this
took longer than a layer, so that paused banks would pile up. Commit c3f73d2 keeps the second hop of six more steps, asks four steps ahead when
overtaken, and skips the first hop and its encoding. Cells give the seconds after the cut-off under `wan-pauses`. The two sides ran alternately.

| Banks, multiplications, layers | Machines | `wan` | Without | With |
| --- | --- | --- | --- | --- |
| 100, 5 million, 20 | One, dedicated | 24.2 to 28.2 | 28.9, 25.7, 25.7 | 29.2, 25.7, 25.7 |
| 34, 15 million, 12 | One, dedicated | 16.0 to 17.2 | 20.9, 19.1, 20.5 | 21.4, 20.8, 18.9 |
| 25, 20 million, 16 | One, dedicated | 15.2 to 15.9 | 21.1, 20.2, 20.9 | 20.5, 21.0, 19.5 |
| 100, 50 million, 40 | 100 | 32.8 | 34.2 | 34.7 |

In the last two rows, "without" is a later commit with the two constants turned off. Nothing was gained anywhere, so the change was reverted. The cost
follows the number of spares: about 30% with one, and 5% with three. A small consortium that expects pauses would pay a row per hop for each further spare.

Asking everyone as soon as 2t+1 have answered, which was the first plan, would undo the saving: digests outrun rows, so
that is true in most healthy hops. A receiver waits half a second plus twice its usual wait for data.

## Chunks, reading ahead and small checkpoints

On ten 4-core machines the first version took 59.5 s for 40 layers, 1.45 s each, of which two hops explain 0.6. A debug
log at n = 100 showed that the rest was serial: read the stock, encode, send, decode, send, decode. It also showed
a layer of 8 s, where a checkpoint encoded 140 MB at once.

Commit 743c7c8 cuts a wide step into three chunks, reads the next step's stock while the network is busy, and
checkpoints every layer while saving the wires only now and then. At n = 7 with 12 such layers, the time after the
cut-off fell from 16.8 to 12.3 s (one run each, on one busy machine; the later build also keeps freed memory longer).
Narrow layers gain nothing: 100 banks with 125,000 products a layer stayed at 38 s.

[Bundles](shared-masks.md) then cut the values that the yardstick opens by 44%. On 100 machines most of its layers take 0.65 to 0.70 s, against 0.57 for
two hops. Cutting those layers into three chunks instead of two, with six lots dealt at once instead of eight, gained nothing: 33.4 s against 32.8, once each.

## Narrow steps, on the ring

On the ring the default night opened 17 MB in six steps, and three of them were under 200 kB. Its time after the cut-off was then
nearly all hops: on 100 machines, 1.23 s for the seal, twelve hops of 0.335 s, and one more for the certificate. A hop's floor is
0.283 s, the delay of the 67th sender. All figures below are from 100 banks on 100 four-core machines, one run each unless two are given.

| Commit | Change | After the cut-off |
| --- | --- | --- |
| `0c73242` | The ring, with proofs and totals before the seal | 6.01 and 5.97 s |
| `c011859` | Whole batches, senders chosen by delay, more spares, and the first step computed during the seal | 4.39 and 4.39 s |
| `88182a7` | [Four layers](comparisons.md) in place of six | 3.83 and 3.83 s |

The second row's changes landed together. Debug logs tell their gains apart:

- **A short batch is also sent whole.** A receiver asks t peers and spares for all their shares, and the rest for a digest of them. It decodes
  in one hop, while the two-hop relay runs beside it for any receiver whose links are too thin. Each of the three short steps fell from 0.67
  to 0.30 s, so this is 1.1 s of the 1.6. It sends 6 MB a step. We first meant the parties to agree on one form for each step. But that would need
  the log, and one thin bank could then force the slow form on all.
- **Rows come from near peers.** A hop waits for the 67th answer anyway, so a peer that is nearer than that has time to spare for a row. With 36 random senders the
  hop had waited for the 33rd of those, which is about the 90th by delay. Asking only the nearest overloads them in wide steps, so each peer now gets as many rows as it can
  deliver by one common deadline. A hop of the 2.8 MB step fell from 0.335 to 0.297 s. The cost is uneven load: in the yardstick the nearest bank sends
  4.1 GB and the farthest 1.8.
- **The first step is computed while the log orders the seal**, and is thrown away if a correction lands first. That hides under 0.1 s, going by the machine's own timing. Our first version then
  freed the step's stock as used, and stalled after a late filing. The simulator found it.

Senders are picked two steps ahead, before a step's size is known. The first guess was the size of the step before, which is wrong by a factor of 7 to 18 in
this job. The compiled plan now gives an outline of all steps.

### Not built: opening before the seal

All steps but the last open only masked values, so they could run before the seal, which would leave 1.8 s. But two honest parties may hold different sets of
inputs then, and their shares under one mask would show how the totals differ. Only the log can tie a mask to a set of inputs. It could do that early, when all
banks have filed. One correction at the last second would then burn the stock, and cost 15 s to save 2.

### A wrong guess: learnt patience

With 33 faults the first run on the ring took 12.1 s after the cut-off, and three of its hops took 1.2, 1.9 and 2.6 s. A receiver waited for missing rows twice as long as rows had
lately taken, and it had learnt that figure from the checks of stock, whose rows queue behind bulk. A step now waits 0.12 s beyond its rows' time on the links (`a82d511`). The next
run took 5.7 s, and no hop over 0.42 s.

### With a third killed at the cut-off

Then every hop needs all 67 that are left, and its floor is 0.40 s. The first runs took 8.8 and 7.9 s, against 4.4 without faults. We suspected lost packets, as one among 4,422
messages now holds everyone up. Logs from all nodes showed small messages on time, and a few long rows 0.5 to 0.8 s late. Rows for the dead were taking a third of each uplink until their links timed out.
With those sent last, and four layers, it took 6.2 s against 3.8.

### The yardstick

The ring does nothing for it, and its first run afterwards was slower than before: 37.9 s after the cut-off, against 33.3.

| Commit | Change | After the cut-off | What the log showed |
| --- | --- | --- | --- |
| `412a29c` | Senders by delay, and the shorter wait | 33.0 s | Layers of 0.67 s. Four that draw bundles took 1.3 s, and one stood still for 0.77 s |
| `88182a7` | Wires saved at every 32nd checkpoint, not every 8th. Senders planned for all of a step's chunks | 31.9 s | The standstill was gone, and layers took 0.65 s |
| `eea6971` | The next stock read from disk during a hop, and a seal that is 0.3 s quicker | 29.8 s | |

We had blamed the standstill on erasing stock. It came at the eighth checkpoint, where the live wires were saved. The price of saving less often is that a restart replays up to 768 MiB of openings, not 192.
