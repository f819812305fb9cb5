# Weighing before decoding

## The problem

Testers (models) ended small nodes in five ways: a publication, a preview, an open night, a finished night and another bank's deposit. Four of them did so again at each start.
The only guard was a document's length, an eighth of the memory. But a short label takes 56 bytes decoded and about 8 encoded, and compiling adds to that.

| Case, on 0.6.0 | Cells | Peak |
| --- | --- | --- |
| Compiling an open night's terms | 3,000,000, short labels | 635 MiB |
| Carrying and checking a publication | 4,000,000, labels of 32 bytes | 1,953 MiB |
| A preview | 4,000,000 in 1,000,000 groups | 1,465 MiB |

## What was chosen

A job's *heft* is twice its encoded length plus what its labels and numbers take decoded. It is counted from the encoding with no allocation. A node works on documents only if three times their heft, and 128 MiB, fit its memory.
That memory is the host's limit, or `memory_mib` if that is less, but never under 512 MiB for that reason. A bank may set `memory_mib` very low to keep nights off its node, and must still read their terms.

Tasks that need only a proposal's readers, filers or cut-off skip its tables, so they work on any node.

## Options

| Option | Why not |
| --- | --- |
| A flat 500 bytes a cell, as the design proposed | Labels may have 256 bytes, and a program may have no cells and long parameters. The heft covers both |
| A smaller limit on the length | It would have to be a sixtieth of the memory, and would refuse long labels that fit easily |
| Casting no vote on a publication that does not fit | Its publisher would wait until its timeout. A vote that does not take it counts for nothing in the ledger, can be replaced, and tells the publisher at once |
| Waiting for a night's memory before checking a review | A night that is stuck would hold up the review that mends it. So only a publication, which nobody has reviewed, is checked in what nights leave |
| Believing one peer that a document is too long | A liar could make a restored node call itself caught up. That takes t+1 peers. The word of all known holders is enough only for the vote, which changes if the document comes |

## Wrong guesses

The heft first had the encoding once. Terms just under the limit of a node of 512 MiB then peaked at 343 MiB with 1,480,000 short labels, but ended it with 270,000 labels of 200 bytes. Those are mostly text, which fetching, storing and hashing each copy.
A publication of 3,500,000 cells, just under the limit of nodes of 1,500 MiB, ended two of three. The listener decoded it beside the check, and now reads only its register. A check also counts a quarter more.

The first limit on a request's body was a third of the memory. A node of 1,200 MiB then peaked at 1,076 MiB before it refused a catalogue, since a body is held about five times before its rows are counted. The limit is now a sixth.

## What it does not cover

The factor is an estimate. A program with short tables and very long arrays is bounded only by the compiler's own limits. Several requests may each pass the test at the same moment.
A node that took part in a night, and was then restarted with far less memory before it had its private outputs, still decodes that night's terms.
