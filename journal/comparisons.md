# Comparisons

## The problem

At the default disclosure level every cell has a secret alert, abs(net) > limit. With 200,000 cells that is nearly all
of the night's preprocessing. Each layer of it is also an opening across the WAN.

## The form of an alert

These are `Plan::cost` for one cell of 100 banks, where the net needs 62 bits. The layers include one for the proofs
and one for the output.

| Written as | Triples | Squares | Random bits | Layers |
| --- | --- | --- | --- | --- |
| `max(net, -net) > limit`: the absolute value first | 1 | 176 | 254 | 15 |
| `net * net > limit * limit`: one comparison, twice as wide | 0 | 178 | 127 | 10 |
| `abs(net) > limit`, compiled to two comparisons under one mask | 0 | 145 | 127 | 8 |
| For scale, `net > limit` | 0 | 88 | 127 | 8 |

The compiler rewrites `abs(v) > limit` to the third form. The second comparison costs only 57 squares, because it
shares the mask and the products of the mask's pairs of bits.

## Inside one comparison

- **The tree covers only the range's bits.** The mask is a whole field element, so the masked sum can wrap. The
  textbook answer compares all 127 bits. But if the value lies in the lower half of the field, the sum wrapped exactly
  when the mask's top bit is set and the opened value's is not. That is linear, and it enters the tree as one more leaf.
- **Squares, not triples.** Every product in the tree is of two bits, and then 2xy = (x + y)² − x − y. A square takes
  one opened value and two random sharings, against two and three for a triple.
- **Leaves of two bits.** One product per pair makes every function of that pair linear. It does not depend on the
  opened value, so it runs in the same layer as that opening. By count, leaves of three bits would need 156 products
  for an alert and leaves of four over 220, against 145, so neither was built.
- **Division is the same gate.** The gate gives ⌊w / 2^k⌋, and a division is a product with a public reciprocal
  followed by that.

A statistical mask of k + 40 bits would save about a fifth of the random bits. We kept the full mask, so that privacy
does not rest on the range analysis being right.

## Memory

Running each level of the tree across all cells would hold every mask at once: 200,000 × 127 × 16 bytes, or 406 MB,
before any leaves. So a wide gate runs in pieces, and pieces under way go before new ones. Steps stay full, and the
half-done work stays within a few steps. With steps of 32 MiB the default night takes 29 steps, and the whole `costs`
example, with its 100 cleartext books, peaks at 450 MB.

## Depth against count

A maximum along an axis is a knockout, with a comparison's depth for every round. For an auction among 100 banks:

| Way | Preprocessed items | Layers |
| --- | --- | --- |
| Two knockouts, for the best bid and the second | 37,900 | 114 |
| Rank every pair at once | 1,295,200 | 14 |

At over a second a layer, the example ranks every pair. `max(v, axis)` stays a knockout, because pairs grow with the
square of the axis.
