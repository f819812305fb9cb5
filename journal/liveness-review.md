# A review of liveness

> **Since then.** Part of what it left is mended. A liar has a [ration](log-patient-liars.md) in the log,
> [repairs](spoilt-lots.md#stranded-parties) are rationed over all sessions, and a liar's book
> [no longer holds up a handover](forgotten-words.md#a-liars-book-in-the-way-of-a-handover) for long.

A model made this review, and had written none of the code. It is no proof. The question was: after the stalls that hid
behind caps and windows were fixed, which cap, queue or wait can t liars or absentees still fill?

It read the log, the founding, the ledger, every task of the engine, the node's driver and the handover. It did not
read the transport, the store or the API. Each fault below has a test that was seen to fail without its fix, unless it
says otherwise. The figures are virtual time in those tests, or are marked as calculated.

## Faults that were fixed

| Fault | Cost | Fix |
| --- | --- | --- |
| Each new snapshot cleared a silent source's record, and sources were asked in roster order | A laggard never caught up while the log ran | The peers that have cost the least time go first, also for what a dearer one owes |
| A vote to abandon stopped its author's work | One vote and t deaths stalled a session until an operator acted | Only the ledger's decision, or `hold`, stops the work |
| A restored party asked each peer only once whether it kept a result | It never got past one that was discarded meanwhile | It goes on asking |
| Mending took the four oldest damaged results | Four that nobody kept blocked all others | The newest go first |
| A full ledger dropped a bank's first approval in its list, which the bank then cast again | Two approvals pushed each other out for ever | The bank withdraws one that it has dropped |
| Each true answer renewed a king's wait, which grows with the time spent | 129 s for one question, with 33 liars of 100 | The last t answers share three waits. Now under 12 s |
| The same, for the fragments of a blob | 53 s | The same. Now under 12 s |
| Rows that came just in time lengthened the wait for the next | Up to 20 s a hop (calculated) | Only the first half of the rows can lengthen it |
| Approvals, checkpoints and needs could each be 64 kB | 35 MB in every snapshot, and as much again for each session (calculated) | Terms have at most 4 KiB. Votes name only the session's kinds of stock |
| A request for a horizon could name any place, and each answer was remembered | 1 to 2 GB (calculated) | They all count as repeats |
| Each waiting request for a receipt scanned all results on every turn | 80 ms a turn at 1,000 results (calculated; no test) | An index |

Seeds found four more:

- A trial that outlived the lots before it was never settled, so its liars were not named. 14 seeds of 1,600 showed it.
- A pile of forks was pruned with two snapshots, which at 10 s a round broke the promise of quiet.
- So did the search for an old block's history, which swept on to the newest round.
- A version of 2^32 − 1 in the ledger made its own bank's next submission overflow.

## What they have in common

The earlier stalls were shared windows. Most of these are *waits that an answer renews*, or *records that a fresh start
clears*. A liar need not lie to use either: it gives true answers, each as late as it may. No lie of the lab does that,
so no campaign finds them. For each wait, ask what t parties gain by answering one by one, just in time.

The second kind is anything in the ledger whose size a single vote sets. Every snapshot carries it, and a laggard must
fetch a whole snapshot before the next one replaces it.

## What is left

These were read and calculated, not run, but for the last.

- A liar that files in every night without books keeps it from lapsing, and holds up a handover, until a quorum cancels
  it. Each such session leaves two requests waiting at every peer. From 128 of them on, a night's requests are looked at
  more rarely.
- A liar can fill the log with about 160 kB a round. With 33, a bank needs over 100 Mbit/s to follow it by blocks.
- Liars' pledges stay in every snapshot for 16 rounds: up to 1.4 MB at 100 parties, and 9 MB at 256.
- False repairs are paced, but run for as long as a session is open: up to 80 GB for each node at the default level. One
  that is left open keeps its masks in memory, 8 MB or one input for each liar.
- A proposal or a result is asked of one more peer every 3 s. So t silent peers in a row cost 99 s once, and a source that
  is always just in time costs 3 s for each result.
- Old results are served at the rate of the link, outside the budget for dear answers.
- If more than t members hold a session, up to t have its outcome, and the liars are silent, neither verdict has a quorum.
- Seed 300549 of `crashes` ends 1,747 s after its last fault, of 1,800. With eleven other dice for the network, the same
  scenario misses that limit ten times. It moves all the time: rounds take 10 s, and its small cold window needs 21 lots.
  It has since been [made faster](cold-dealers.md).

## Tests that had been changed

A failing fault test may only be replaced by one as strict. Six were not, and now are:

- The small configuration of the log no longer reached the cap on forks, which hid the fault above.
- The test of a vote to abandon waited for two signers before a death, which hid the stall above.
- A private output's pad had only to exceed 8. The widest of a result must now exceed 2^22.
- A full overflow of requests had 40 turns. It now has the 19 that its period implies.
- No test passed over a scheduled night that the bank had cancelled.
- Kings correct the small teams of `take-turns`. A script now plays teams that they cannot.

Two are still weaker than they were. One reused mask of under four digits cannot be seen on the wire, as chance makes
such values close. And a Δ that is asked for by slot is not compared across restarts, as a slot may see several drafts.
