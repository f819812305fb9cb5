# Private chains

## The problem

A block held up to 160 KiB of votes, and a party needs a block's whole history before it can use it. A review by a model had liars
keep quiet, and then fill their empty slots with another chain for each party. Each party signed a block on its own
chain before anyone saw a fork, and those honest blocks could then be fetched only at the rate allowed for forks. With
33 liars of 100 and three full blocks each, one vote took 805 s. A pull also listed only the oldest 100,000 blocks that
the asker held, so a pile of forks made every answer a repeat, and the log stopped for good.

The cost has three factors: the size of a block, the length of a chain, and the number of victims.

## Size

| Option | Why not, or why |
| --- | --- |
| Take a block without its votes only from a proven forker | A liar need not fork. It can send full blocks to one party alone, which must then serve 5 MB a round to 66 others (calculated). |
| A pointer means "I hold its votes", and the rule supports only what it holds | The proof of progress needs honest blocks to be supported whatever the scheduler delays. It would take a second commit rule, for anchors. |
| All votes apart, ordered on t+1 pointers | Every vote takes a round longer. |
| **1 KiB in the block, and the rest in parcels that are ordered on t+1 pledges** | The commit rule is untouched, and small votes lose nothing. |

Parcels also replaced the signed bundles that others carried for slow parties, so there is one mechanism where there
would have been two. A pledge by pointing costs no bytes. Spelling each out would be 40n² bytes a party for a wave of
votes (calculated).

The price, on the model of the standard WAN with 100 parties: votes of 3,000 bytes take 1.44 s (median) where they took
1.33. Votes of 100 bytes take 1.18, by the changes in [the commit rule's entry](log-commit-rule.md).

A parcel with t+1 pledges may have one honest holder, which must then serve everyone. I first let 512 KiB of those be
ordered in each step. That is 3.4 MB a second for each asker, against a quota of 1.3 (calculated), so liars could have
made the order fall ever further behind. The ration is now 16 KiB a step for each pledge past t. Parcels with a quorum
of pledges, as nearly all honest ones have, are not rationed. Liars can still add a fetch to every commit.

I first let an author have 6 parcels in flight, and 3 in the simulator. A parcel waits five or six rounds, so an author
that voted steadily stalled, and a simulated night with three such authors took 6 to 14 s over eight seeds. With 8 it
took 5 to 10 s, and with all votes in blocks 5 to 7 s. The default is 10. I first blamed the order of votes within a
commit, and changing that did not help.

On 100 machines, a night with 33 such liars was exact and took 69 s, against 29 s without them. The log took 3.8 s of
CPU a node, and the nodes sent twice the bytes. The liars' votes all went in parcels, and a block spelled out only 10
pledges for 33 authors that each sent a parcel a round. So their votes queued, as those of 33 slow honest banks would. A
block now has room for t+1 pledges, and pledges at once for an author that it does not point at. I have not repeated
that night since.

## Length

Small blocks are not enough: 33 × 67 chains of 144 are 318,000 signatures for each party to check (calculated).

| Option | Why not, or why |
| --- | --- |
| Need no history below the order's window | A party then holds blocks that it cannot prove to a laggard, and I found no short argument that a needed laggard always gets on. |
| Refuse to point at a block that brings more than k late ones | Lateness differs from party to party. Liars aim at the edge, and the victim's honest block is then refused by the rest. |
| **Point at it only when needed, after 100 ms for each late block past two** | There is no edge, and it is a local choice that safety cannot depend on. |

One honest vote, on a model network with delays of 1 to 20 ms, with 33 liars of 100 and another chain for each of the 67
others. These were measured before the order took two steps a round.

| Blocks in each chain | Time | Sent by each party |
| --- | --- | --- |
| 3, before, with one victim | 805 s | |
| 3 | 1.6 s | 9 MB |
| 5 | 0.6 s | 16 MB |
| 40 | 0.6 s | 86 KB: no party points at them |

The model does not count CPU. Chains of 5 are 11,000 signatures for each party, about half a second, and the liars are
then ignored for 128 s. That number grows as n², and I did not run it at 256.

## Pulls

A pull now names a range of (round, digest), lists all that the asker holds in it, and ends the range early if the list
would be too long. The answer says where it stopped. So each pull moves on, whatever is held or cannot be used.

## A slow engine

Commits reached the engine through a queue with no bound. The log already asks for a snapshot after 16 MiB of votes, so
it now pauses while two are owed. That needs no new input, and the simulator reaches it.
