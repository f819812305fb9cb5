# Openings: digests, spares, parity and chunks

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
