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
only 8 subscribers; at n = 100 it is one of 36, with three spares. That case was not measured at full width.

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

Not tried: preprocessing tied to the program, which would open one value per product instead of two.
