# Everything bulk is pulled, by tasks that look at the ledger

> **Since then.** The pulled exchange holds. Only a header's digest is now in the log, and
> [a Δ is served before that is ordered](headers-and-dispersal.md), as are [a king's products](pacing-the-stock.md). The reduction keys are
> gone.

## The problem

The engine must survive a crash at any instant, links that drop whatever they hold, peers that flood,
and laggards that arrive many steps late. With pushed messages each of those needs its own code:
buffers for early messages, resends after a reconnect, a recovery path per phase, a quota per kind.
Counting the kinds of request (18) made it plain that this would be where the bugs live.

## Options

| Option | For | Against |
| --- | --- | --- |
| Push, with per-kind buffers and resends | No request traffic. Δ can travel while its header is ordered. | Four mechanisms per kind. Unsolicited bytes must be held. Not built. |
| Async tasks over a simulated executor | The most compact protocol code. | Recovery still needs a second entry into each task. Not built. |
| Pull, with wants renewed on every turn | One mechanism. A restart runs the ordinary code. | A small message per request, and one log trip before a Δ moves. |

We built the third. A task says on each turn what it still wants; a want that nobody repeats is dropped.
Votes work the same way: a task casts one for as long as the ledger lacks it.

Because headers travel only in the log, they need no signature, and two headers from one dealer are
simply ordered. Reduction keys went into the log for the same reason: signed keys would cost each party
67 × 67 signature checks per lot at n = 100, about 0.2 s.

Openings ask one step ahead, so the request costs no round trip there. Since e2e971c a lot's Δs, products and check
answers are asked for ahead of the log too, though they are still served only once it has named them.

## What happened

The first run of the whole engine was exact, at n = 4 and then at n = 100 on the lossy network. All 42
pairs of a fault and a moment that the lab could then make passed at n = 4, with no recovery code written.

## Wrong guesses

- **"A cap on waiting requests is enough."** A review of the code found three holes. A request past the
  cap was dropped and never asked again, which could stall an honest laggard; it is now handed back. All
  waiting requests were polled on every turn, 135,000 of them with 33 flooders; now 256 per peer are. And a
  liar could buy a fresh re-deal of every old lot each 6.4 s; the wait for bulk repeats now doubles to 102 s.
- **"Stall votes can just accumulate."** Votes cast at different times could add up to a quorum, and
  throw away a whole stock. They now name the attempt's count of moves and lapse when it changes.
  Repairs and inputs are not moves, or a liar could hide a real stall behind them.
