# Opening, blobs and the reduction's check

> **Since then.** Openings and blobs work as described. The check now has up to 128 rows, in [a ring](stock-in-a-ring.md). Its answers have
> [dealt masks](dealt-masks.md), and so no key exchanges.

Times are for one party at n = 100, measured as in `dealing.md`.

## Opening 32 MB

| Stage, 61 bits | System allocator, one core | mimalloc, one core | mimalloc, 8 threads |
| --- | --- | --- | --- |
| Copy the shares, encode 66 rows, hash 100 | 71 ms | 52 ms | 15 ms |
| Through the first hop (36 rows, the rest digests) | 187 ms | 82 ms | 29 ms |
| Through the second hop | 254 ms | 116 ms | 47 ms |

Half of the first figure was page faults, which we had not expected. With the system allocator told to keep its memory,
the same code took 135 ms. So the allocator matters as much as the code here.

- Errors are located on one private combination of each row, but agreement needs 120 bits of them. With one combination
  in the 61-bit field, 33 liars would pass a wrong row with probability about 2^-55 in each decoding.
- The decoder re-encodes only as many rows as it needs digests to reach 2t+1. A row that matches a digest *is* that
  sender's data, so it is kept. Low parties are tried first, because their rows are the batch itself. So in the second hop
  the rows computed for checking are mostly the result. The price is that a wrong digest that nobody needed goes unseen.
- Coded rows are kept only until they are sent or the opening ends. Encoding one again takes 2 ms.
- Digests outrun rows. So "2t+1 answered and no decoding" is true for a while in a healthy run, and the caller must wait a
  grace before it asks everyone for data.

## Blobs

Coding 4,096 bytes of each shard at a time encodes 8 MB in 12 ms, against 23 ms for whole shards. For 500 kB it is 1.3 ms
against 1.9 ms. Rebuilding even 1,000 bytes takes 0.4 ms, a fixed cost of the library's decoder, so the decoder takes
whole shards: 58 ms for 8 MB, including the re-encoding that detects a bad dispersal.

## Rows in the check

A slice has the number of rows that consumes the fewest random sharings, up to a cap. One item then costs 6 extra
sharings in the 61-bit field, and 100 items cost 58. For 60,000 triples:

| Cap | Extra sharings, 61 bits | Check answer, 61 bits | Check answer, 127 bits | Posted in the log |
| --- | --- | --- | --- | --- |
| **32** | 3,878 | 2.4 to 2.7 ms | 3.5 to 4.0 ms | 1 KiB |
| 64 | 2,132 | 3.2 ms | 4.9 ms | 2 KiB |

A cap of 64 saves 1% of the sharings and half of the check's opening. It doubles each king's posting, which every party
must receive through the log, and costs more arithmetic. We kept 32, but did not compare the two on a slow network.

The random term of `A_k` multiplies a polynomial that vanishes on the rows, instead of being a row at zero. The
distribution is the same. But the extension of the rows stays in the base field, and squares and bits extend once for both
factors.

## Where an answer's time goes

An answer costs 1.5 to 1.8 ms for its 34 Diffie-Hellman exchanges, whatever its length. The product stage adds 40 to 70 ns
for each item in the 61-bit field and 90 to 150 ns in the 127-bit one, nearly all of it the 34 mask streams. The check
stage adds about 15 and 35 ns, and checking a slice costs about 6 ns. So small slices are all curve operations. A member
has since been made to [keep the exchanges](engine-cpu.md#at-100-parties) from the first stage for the second.
