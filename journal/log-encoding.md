# What a block costs

The figures for the processor are outdated by [log-slow-members](log-slow-members.md).

## Size

At n = 100, a digest for each parent is 3,200 bytes, or three packets, sent to 99 parties in every round. Instead a
block has one byte per party, saying how many rounds back that parent lies, and one hash over all the parents' digests.
The receiver guesses that each parent is the first block that it got in that slot, and the hash tells it if it was
right. An empty block is about 260 bytes. With light load, a node sends 27 KB a round.

Commit bf883be writes the lags in unary, as nearly all are 1 or 2. With 67 ones and 33 twos they take 18 bytes instead of 101.
Half a byte each would take 51. Signatures still lead the log's profile, and unions of bit sets take 14%.

The price comes with forks. A sender adds unsigned *hints*, full digests, for slots that it knows to be forked. If it
does not know, the hash fails and the receiver must pull. A pull lists salted 8-byte fingerprints of what the asker has,
and the answer comes oldest first, so a long history needs no buffer. I rejected asking for missing parents by digest:
it walks down one round trip per round and must hold all that it passes.

## Loss

A party cannot use a round's blocks until it has all their parents. So one lost packet stalls it for a round trip, and
with 33 dead it stalls everyone. Median simulated latency at n = 100 with 1% loss:

| | 0 dead | 33 dead | 33 dead, votes of 8 KB |
|---|---|---|---|
| Each block sent once | 1.96 s | 3.37 s | |
| Sent twice, 10 ms apart (commit 24bb541) | 1.42 s | 1.89 s | 4.10 s |
| **Sent once, with two parity packets from the transport** | **1.33 s** | **1.49 s** | **1.58 s** |

A second copy does little for a block of six packets, since each copy must arrive whole. Parity belongs in the
transport, which has it, so the log no longer repeats anything.

## CPU

The aim was 6 ms per node and round at n = 100. The first version took 18 ms with the simulator's own work included. In
its profile, the commit rule's heap-allocated bit sets took 17%, and scanning for waiting blocks took over 10%. Inline bit
sets and a compact table of digests, with a release build, brought it to 8.6 to 12 ms. With 33 dead it is 4.7 to 7 ms.
The spread is from other load on the machine, which was never idle. So the aim is missed when all 100 are up.

Over half of what is left is 99 Ed25519 checks. I kept them. The link proves who sent a block, but not that a third
party can check it, and a party that points at an unsigned block makes its own block useless to everyone else. Batch
verification accepts some crafted signatures that the strict single check refuses, and parties must agree on which
blocks are valid.

At n = 256 the commit rule was 55% of the log's profile and the signatures 22%. Its sets had spilled to the heap, it
united sets that were already full, and it counted ratifications of blocks that were already taken. Without those it is
14% against 52%, so a round costs 1.9 times its signatures where it cost 4.5. What is left of it still grows as n² for
each party and round, as do the acks in the votes.

## A party that stalls

On 100 machines with 256 banks, most saw the seal after 2.7 s and a few after 10 to 19 s. I did not catch it in the
act, but reading gave a cause that a model test then showed. A party that has stalled reads its peers one after
another, and kept only 8 blocks from each while their history was missing. It had to pull the rest, 512 KiB a round
trip, which was about the rate at which blocks full of votes were made. Blocks are now small, so it keeps 48.

## Disk

Blocks are written in one segment when a party sends its own block or reports a commit. Writing each on arrival would
mean up to 100 syncs a round.

## Fetching from forkers

With 3 of 100 parties running twice, a node sends 149 KB a round instead of 27 KB. I guessed that this was wasted
fetching from authors that nobody points at, and tried to put it off until their period ends. Honest parties' latency,
as median / 90th percentile, from one seed:

| | n = 100, 3 twins | n = 31, 10 twins |
|---|---|---|
| **Fetch at once** | **1.36 / 1.64 s** | 2.93 / 4.48 s |
| Fetch after the period | 1.68 / 6.02 s | 1.99 / 3.59 s |

It helped with many twins and hurt with few, and in that case traffic rose to 222 KB. Probably everyone then needs the
forker's whole chain at the same moment. I kept fetching at once, and have not traced where the extra bytes go.
