# Where results live

> **Since then.** The wait for an earlier roster's results no longer ends after 20 s. It
> [lasts while any member may have them](bugs/rosters-absentee-loses-results-in-steps.md). The rest holds.

## Problem

The engine kept its roster's results, and a handover copied them to the archive and erased the store.
Four faults came of that:

- A bank that was away across a handover lost its receipt and a result that counted it.
- A restored node fetched one result at a time: 100 s for 58 nights.
- Damage lay hidden until a peer's fetch, or the copy at a handover, read it and stopped the node.
- Private outputs were unpadded at each read, by compiling the program again. Another release could not.

## Options

1. Keep the copy, and add a second exchange in the node for past rosters and repairs. That is two ways to
   fetch a result, and the second would be outside the simulator.
2. Copy all history into each new engine's disk. A handover then costs gigabytes after a few years.
3. **Let the engine write results straight into the archive.** Its disk routes the tables under `archive/`
   there. A handover copies only receipts, and one chain type fetches, serves and mends for any roster.

The third gives up one atomic commit. The order makes up for it: the archive's new entries, then the
engine's own disk, then the archive's removals. So the engine's disk never names what the archive lacks.
The first design removed in the first step too, and a crash could then leave an approval without its
proposal.

## Many at a time

A window of separate requests would let each liar that is asked park a document of 256 MiB for each place
in the window. One request for "as many whole results as fit 16 MiB, at most 32" has one bound. In the
simulator, with links of up to 100 ms, a wiped party has 40 results 0.22 s after it is active.

A bank's client sees results in order across rosters, so newer ones are held back while an earlier
roster's are arriving. That wait ends after 20 s without progress: the earlier members may all have left.

## From the last opening to the client

Timed inside one of four nodes on loopback, with 200,000 cells at the default level. The machine was
heavily loaded, so these are upper bounds from one run.

| Step | Time | On the path |
| --- | --- | --- |
| Encode and hash the outcome | 3.6 ms | Yes |
| Commit it, before signing | 6 ms | Yes. A signer must hold what it signed, since shares are then erased. |
| The signatures | One hop | Yes. They are asked for ahead. |
| Commit the certificate, and note the time | 27 ms for both | The first. |
| Erase the session's shares | 278 ms | No longer. It shared the certificate's commit. |

Also taken off the path:

- The status was published at most every 50 ms, and then only after another sync, for the result's
  summary. A new result is now shown at once, and the time of delivery is saved afterwards. It is still
  read only when the certificate is durable.
- A timed cut-off was seen by a clock in whole seconds, so an idle engine woke up to 1 s late (calculated).
- A party that the evaluation had left behind waited 2 s for its own outcome, although peers stop
  answering once they hold the certificate. It now fetches a certified outcome at once. Among seven
  simulated parties, one that hears no opening had its result 0.60 s after the first, and has it after 0.20 s.
  The price is a needless download of the outcome when its own evaluation ends first.

## The scrub

It runs in the node and not the engine, whose timers must all end for the simulator to finish. A damaged
value that peers also hold is dropped where it is read, and the disk carries on. Damage in the index still
stops the node, since nothing in that file can be trusted.
