# A member whose log is too slow, and 256 members

## The problem

A night of 20,000 cells among 256 members, two or three to a four-core machine, was stopped after 390 s with 233 books in. Several honest logs were 40 to 180 rounds behind, and one member's approval
was not ordered for four minutes. A restarted member took 80 s to catch up, and then had no receipt for nearly three minutes. A model acting as a tester showed the first part among 16 real processes, by giving one
log's thread a third of the time that it needs.

There were four causes, of which I found [the worst](bugs/baggage-took-seconds-among-256.md) last. A laggard [could neither skip nor vote](bugs/slow-log-shut-a-bank-out.md). A restarted member [drowned in parcels that it had asked for too often](bugs/restarted-member-drowned-in-parcels.md). And a round among 256 cost
two to four times its signatures, at up to 1,024 blocks a second.

Unless they say otherwise, the figures here are from one shared machine.

## What a member does that cannot keep up

| Option | Verdict |
| --- | --- |
| The log waits for a member that says that it is behind | No. One liar would set the pace. If t+1 say so, one of them is in every quorum, and the log waits anyway |
| The driver looks ahead in its queue | Not built. The driver would have to know the log's messages, and the crate's tests could not reach it |
| Blocks that a turn has no time for become orphans | Not built. A peer has room for 48, so a member would fetch again most of what it had been sent |
| **A turn checks 2n blocks, and the rest wait in the log** | Kept. The driver then empties its queue before every turn. Reading a message costs a small part of checking a block |
| A laggard takes commits on the word of t+1 peers, and no blocks | Not built. It would see each commit within seconds, and not one snapshot later. But its delivery would run ahead of its order, which every rule about restarts assumes it never does |

Each of the following was left out in turn from the finished code, in `tests/overwork.rs`. That has ten parties, rounds of 50 ms, and one party that can check a third of the blocks.

| Left out | What then happens |
| --- | --- |
| The limit on a turn | The tests of its lag and of its restart fail |
| The same limit within a pull's answer or a stretch | Beside one liar that sends it no blocks, it is 102 rounds behind and says 2, and its votes wait. I had first thought that answers were too rare to matter |
| No plea while it is overworked | Its own pleas put off the snapshots that it needs |
| Votes go straight as parcels | They are not ordered in time. With it, each is within 1.5 s |
| Peers say which parcels they have ordered | After each skip it sends its votes again: 251 for about 70 |
| Skipped blocks serve as stumps | After each skip it has to fetch the blocks again, for their hints |
| An overworked newcomer makes blocks | It never catches up after a restart |

My first rule for the plea was to make none after a second of overwork. But a lag of 16 rounds came sooner, and that one plea put the first snapshot off by 120 rounds. So it also makes none in a turn that has left blocks over.

Among the 16 real processes the slow bank had no receipt after 45 s. It now has one after 7 s, and calls itself `active`.

## A round's cost

`round_costs` feeds one party the blocks of made-up peers, since a whole cluster of 256 takes too long. The machine's speed varied by half, so the cost is given in multiples of the time that the round's signatures took just then, which was 16 to 21 ms among 256.
Each row adds to those above it. The methods of `PartySet` were marked for inlining, in place of the release's link-time optimisation.

| Among 256 | Votes in blocks | All send parcels | Answering a pull from 48 rounds back |
| --- | --- | --- | --- |
| Before | 2.38 | 3.77 | 43 ms |
| The commit rule and the walks go by sets of authors | 1.79 | 3.14 | 24 ms |
| Less copying to resolve, export and encode a block | 1.60 | 2.75 | 17 ms |
| Pledges in one small map for each author | 1.65 | 2.50 | 19 ms |

Among 100 the first two columns went from 1.59 and 2.20 to 1.34 and 1.83. Among 16 they are as before, within the noise. With twins, or with five forkers among 16, the old and the new rule gave the same latencies to the last digit.

The shortest round was 2n ms, but at most 250. Without that cap it is 512 ms among 256, where the wide-area network takes about 300. That alone cuts the log's share of a core by two fifths, and makes a vote take about 0.7 s longer (calculated).
Together, a log in which all send parcels takes about 10% of a core, where it took 25%. Nothing changes up to 125 members.

| Not done | Why |
| --- | --- |
| Batched signature checks | The library's batch accepts crafted signatures that its strict check refuses, so honest members could disagree on a block. A rule with the cofactor would agree, but needs another library, and blocks come only a few to a turn |
| No check of a block that t+1 authors point at | A block's name would have to cover its signature. It helps only a laggard, and by half at most |
| A cheaper digest of the parents | Hashing them is under a tenth of a round |
| Fewer walks over all peers in each turn | They were under 3% of the profile, with a turn for every four messages |

Signatures are now 40 to 60% of a round. They stand in the way of any large further gain.

## A restart

`restart_costs` starts a party 128 rounds after the last snapshot, with half a core and round trips of 450 ms, while 255 others send a parcel of 2 kB in every round. It ends once the party lags by eight rounds.

| Rounds of 300 ms | Level after | Fetched |
| --- | --- | --- |
| Before | Not within 90 s, and losing ground | 1,762 MB |
| Cheaper rounds alone | 32 s | 1,085 MB |
| And the longer wait for parcels | 24 s | 109 MB |
| Cheaper rounds and the limit on a turn, without that wait | 28 s | 167 MB |
| All three | 24 s | 114 MB |
| All three, with rounds of 512 ms and 66 rounds to check | 9 s | 47 MB |
| The same with a quarter of a core | 22 s | 59 MB |

The last two rows are the worst case of today's settings. A snapshot now comes after 12,800 slots if that is sooner than 128 rounds, so after 50 rounds among 256, and a party keeps the 16 before it.
That is a snapshot every 26 s, where 128 of the longer rounds would take 66 s, and 128 of the shorter took 38.

I had guessed that the pulls were to blame, since each made a healthy peer walk n² parents for every round. They were 2% of the bytes.

## On 100 machines

With all of the above but the limit within answers, the night among 256 was run once more. 223 banks had a receipt 40 s after the approval, and the last after about 115 s. The result came after 211 s.
But 44 honest members took up to 110 s more to deliver it, and the run was cut with one left.

One node's profile showed what my benchmarks had missed: [weighing baggage](bugs/baggage-took-seconds-among-256.md) took n³ steps for each round in which a member had made no block. I had read that code and judged it cheap. My own rule that a
hurrying member makes no block added to those rounds. The fix makes that step a hundred times as fast, and I have not seen the night with it.

## The engine

I profiled a small simulated night among 25, 50 and 100, and looked for functions whose time for one party grew faster than n. In the engine there were none above 0.15% of the samples.
The founding has some, its curve arithmetic and the digests of its dealings, but it runs once for a roster. That night had the simulator's tiny limits, so it says little about long books.

## What is left

- An overworked member sees the ledger only at snapshots, so each step of its bank that needs an answer takes up to 26 s among 256. Liars that claim to lag can stretch that to 131 s. Its votes are ordered at once all the same.
- A laggard keeps only ten parcels of each author that it has not yet ordered, and fetches the others again.
- That the restarted member's three minutes without a receipt were its log's lag is inferred from the benchmarks, and was not traced on those machines.
