# A slow member does only the work that still counts

Marks: **(m)** is measured, and **(c)** is calculated. Sizes are for the register's night among 100 members, unless a line says otherwise.

## The problem

On 100 machines, a few of whose hosts took half of their time away, the register's night took 691 s in place of 293. In another run three honest banks had no receipt after nine minutes.
When 33 others died at the cut-off, everyone stood at step 0 for 110 s while one slow member caught up on the stock. [Books before stock](books-before-stock.md) had been meant to prevent the first.

A healthy node uses about 2.5 cores for the whole of the books' phase. So a member with half of the time cannot do all that the others do, and must choose.

## The causes

| Cause | How we knew |
| --- | --- |
| The engine read its inputs for 50 ms, and then turned for seconds. Its ledger fell ever further behind, so it dealt, answered and checked for lots that had ended | A tester's script: it saw the full stock 20 to 32 s late (m) |
| Only sessions with long books had bounded turns, and there the checks of lots' dealings were not bounded | Reading |
| A late book held back only the steps of lots, and only while its chores were late. The checks of 99 slips, which take 63 s of a core, and all dealings of new lots went on beside it | Among ten, the slow bank's proof got 43% of its processor time (m) |
| A slow member took up every new lot, and was too late for each. A lot that is already decided needs no dealing, answer, king or check | Reading |
| It caught up on the oldest lots first. But lots make one kind of item after another, the widest first, and step 0 needs a little of every kind | A model that worked on the stock, by reading |
| A Δ that was dispersed was both pulled from its dealer and rebuilt. Rebuilding a book took 2.1 s of the engine's thread, and a product 5 ms, one after another (m) | A benchmark, on a busy machine |
| Nothing shows a slow machine when the seeds of a book are chosen | Among ten, the night opened at 0 s, healthy banks chose at 2 s, and the slow bank approved at 4.5 s (m) |

## The decision

| Change | Why |
| --- | --- |
| The engine takes in all that waits before a turn, and its status dates from those inputs | The network's permits and the log's pause bound that queue already, so the bound on time was not needed |
| Every turn is bounded, in its steps and in its checks of lots | A turn's length is then the most that the ledger can lag |
| A member that has missed three decided lots does nothing for new ones, unless they stand still | It then looks dead to the lots, and all dealers seed it. The restless party's rule already had that way out, and the two now share it |
| It catches up on what the evaluation awaits, then on each kind in step, and last on what is behind a screen. It seeks six lots at once, and not three | The others can begin when it has a few lots |
| A late bank that comes after a quorum of others puts off all else until its book has left | At most t banks can be in that place with a first book, so nobody waits in a circle, and a healthy night keeps its pace |
| That bank still fetches a Δ that is all that a book lacks | It needs no slip by then, and a dispersal would cost that dealer twice the bytes |
| A long book seeds the banks that have yet to approve | Approving is seconds of computing, so it is the one race that is over by then |
| Before the seal, a dispersed Δ is rebuilt only when no piece has come for 10 s | After the seal both race as before, or a dealer could hold the result up with a trickle |
| Blobs are rebuilt side by side, and a long one in bands | With 33 dead, a third of every lot's products must be rebuilt |
| A piece waits up to 2 s for the askers just behind it | See below |

## Measured

The tester's script gives one of four engines 0.12 of a core, and kills another member at the cut-off. These were development builds on a busy machine, one run each (m).

| | The tester's runs of 0.6.0 | Reading first, bounded turns and standing back | With all changes | A member that was dead until then |
| --- | --- | --- | --- | --- |
| It saw the full stock after, s | 20 to 32 | 10 | 5 | |
| Its engine's seconds of a core before the cut-off; after it | 9.8; 5.3 | 5.0; 5.0 | 6.6; 4.1 | 0; 5.8 |

100 machines of four cores ran the register's night once, on the standard WAN. Five banks were stopped for half of the time, and 33 others were killed at the cut-off. It was exact (m).
That build also had changes to the transport, the log and the screens, and no older one ran on those machines. **So no change of this entry was measured by itself at that size,** and neither was what they cost a healthy night.

| | Before, with hosts that stalled by themselves | Now |
| --- | --- | --- |
| The whole night, s | 691 | 313 |
| After the cut-off, with 33 dead, s | 394, with no floor | 60 |
| The median wait for a receipt, s | Not known | 126 |
| The five stalled banks' waits, over that | | 1.5 to 1.6 |
| The slowest bank's, whose host took 36% of its time | Over 3.4 | 1.8 |
| A node's seconds of CPU for its book and the checks of others | 204, in [an earlier run](where-the-time-goes.md#after-chores-thrifty-gates-and-signing-ahead) | 147 |

One stalled bank's readings show the order of its work. Its proof ended at about 120 s. It then sent 54 to 60 MB/s, which is all that half of a link can, with under one core. It caught up on the stock in the next 40 s, before the cut-off.

## Pieces abreast

A piece needs the pads of all t seeded parties, however many ask for it. So it costs 37 to 46 ms for one party, 10 to 15 each for four, 5 to 7 for 16, and 3 to 5 for 67 (m, a development build on a busy machine).
Each receiver begins when it has checked its slip, so they are spread over many seconds, and a dealer made most of its 4,800 pieces for one or two.

A small model of one dealer chose the rule. It has 67 askers whose starts are spread normally, and takes 12 ms for a number and 2.3 for each party. A cell has the seconds of CPU, and those until the last piece has left (c).

| The spread of the starts, s | No wait | Up to 1 s, for 11 parties | Up to 2 s, for 11 | Up to 2 s, for 16 | Up to 3 s, for 16 |
| --- | --- | --- | --- | --- | --- |
| 1, with a dealer at half speed | 33; 90 | 18; 89 | 17; 89 | 15; 89 | 15; 89 |
| 3 | 40; 56 | 21; 53 | 18; 54 | 17; 55 | 16; 54 |
| 10 | 54; 83 | 29; 83 | 23; 83 | 24; 84 | 21; 86 |
| 20 | 60; 130 | 33; 130 | 27; 130 | 27; 130 | 25; 131 |

The book ends no later, since its last asker has nobody behind it. A liar that keeps just behind the last few can make each of their 18 windows wait, which is less than it can already gain by pulling slowly.

## What lost

None of these was built.

| Option | Why not |
| --- | --- |
| Send the book first to the quorum that answers soonest | A book is complete only when every unseeded party has acked or is dispersed for, and those are a quorum already. To leave 33 of them out costs 66 Δ in fragments, where sending to them costs 33 |
| Every bank puts its own book first | All would prove at once with idle links, and then all would wait for each other's checks. The night is bound by its processors, so it gains nothing in all |
| A lower priority for the threads of checks and stock | It does nothing under a quota of processor time, cannot be raised again, and yields to every other process on the host |
| Give the inputs as long as the longest recent turn, as the tester's patch did | It passed the script. But it is one more bound that a slower machine can outgrow |
| Seeded members check no slip unless the quorum is late | It would save 21 s of a core. But acks come over tens of seconds, so most waits would run out |
| The dealer chooses the order of the pieces, so that late askers join in the middle | It needs another request, and gains at most 10 s more than the wait does |
| Catch up on stock while the book only waits for the uplink | On a host that is short of cores, the uplink waits for the processor too |

## Wrong guesses

- The precedence first ended for good when the book had not moved for 10 s. But a late book's slip is the last in every peer's queue, so it would have ended just before the book began to leave. It now only lapses.
- A member that was needed first stood back again as soon as any later lot was made without its dealing. But the lots that were sealed by then could not have had one, and had needed its answers. It now helps until a lot that opened later is made without its dealing.
- A profile among ten showed no function above a fifth of the time, and those were the kernels. The pieces' waste does not show there, as it grows with t.

## What is left

| What stands in the way | The measurement |
| --- | --- |
| A slow bank works on the stock and on other books until it has shown itself late | That stalled bank's engine was busy all the time until 80 s. The engine does not know that the API is reading an approval or a book |
| A bank sends its whole book itself | 5 GB take 81 s at half of the link |
| All long books seed the same banks, if those have yet to approve | The others then take in 100 Δ in place of 67, which is 2.4 GB more (c) |
| The kernels | Among 25, the matrix kernel had 21% of a healthy node's samples, and copying and wiping had 10% (m). Nothing else had over 4% |

Known issue 166 has another cause. A thin link or a first death shows only after the member has dealt, and nothing here sees it sooner.
