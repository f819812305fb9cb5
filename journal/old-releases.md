# Leaving old releases to a converter

Version 0.5.0 ran every earlier upgrade itself: four flag days, and the staged switch from release 5. Changes of roster or release had caused 220 of the 843 entries in `bugs/`, and each change to the ledger or the archive had to keep all of those paths working.

## The choice

Release 7 converts only a folder that release 6 owns. Every package keeps the binary of release 6 as the *converter*, and `tidewater` runs it for anything older.

| Option | Verdict |
| --- | --- |
| Delete only the live protocols, and keep the migrations of releases 1 to 5 | Rejected. Without a flag day no ledger could ever admit such a folder, so those migrations could have run only after the converter had run the same ones. They would have been dead code |
| Let the converter take the migrations too | Chosen. It is released, it has been tested on every recorded folder, and it can no longer change |
| Have release 7 convert a backup whose consortium has moved on, and use the converter only for flag days | Rejected. It would have kept all the readers of old engines and ledgers for the rarest case, which the converter already handles: it follows the members' notices |

The cost is that a bank with an old folder takes two steps, and that a bug in those migrations now needs a build of the 0.5 branch.

## What went

The figures are lines of Rust outside test files, in the two commits that froze release 6 and deleted the old code. They removed 4,999 lines and added 881, of which 338 are the frozen types of release 6. Test files lost 1,790 lines and gained 347.

| Mechanism | Where it was |
| --- | --- |
| The inheritance: two votes, a request, a task and its part of the ledger | `protocol/inheritance/` |
| The trial, in which the old release could take its folder back, with its guards and `upgrade --check` | `node/handover/upgrade/` |
| Epochs that were not certified yet, and their amendment | `handover/upgrading.rs`, and a case in each of six other files |
| The import of orders and tokens, with the extents that vouched for it | `decisions/imports.rs` |
| The doubts about release 5's series, the hold, and nights that were built again | `series/doubts.rs`, `session/carried.rs` |
| Thirteen migrations, and the readers of four releases' engines and of one's ledger | `crates/upgrade`, which lost 1,572 lines |

What is signed or stored stays readable: evidence, records, the pads and programs of the first two releases, tables that release 5 published, orders under revision 0, and interrupted sessions. The variants that went were in votes and requests, which end with their epoch. Those of a pending decision, which the archive keeps, did not move.

## What was not as expected

- **The import could not go whole.** A new bank used it too, to list the token that `init` makes before any ledger exists. One small vote now does only that.
- **Refusing a hold in the probe would have shut a restored backup out.** The converter starts such a node from release 5's state, which may give it a hold, and no quorum is left to end that. So the probe passes over leftovers once the folder proves that a quorum has switched.
- **A conversion must not fail,** since it runs after the choice. If a held series crosses all the same, it loses its tables and waits for new reviews. To let the unmeasured publication stand, or older tables stand in for it, could have given a wrong night.
- **Release 6's `choose` does not demand a coin,** though its honest nodes wait for one. An assertion in release 7 would have stopped every node after the point of no return. So a state without a coin still leads to a founding, and release 7's own ledger chooses no release without one.
- **A bank that has left never sees its flag day certified.** Its archive ends with a roster that it has only derived. The conversion drops that one, and follows the proven epochs. The converter itself does not follow them from there, so such a bank must name release 7 in its folder. A trial with version 0.3.0's binary showed both.

## The tests

`cargo nextest run` must pass without a released binary, and about thirty Rust tests began with a folder of the first four releases.

| Option | Verdict |
| --- | --- |
| Move them all to real processes | Rejected. Several need hooks, such as a liar or slow requests |
| Record every folder after the converter has run | Rejected. One took up to 835 KB, and there are 25 |
| Record eight, and run the converter on all of them in `test_old_folders.py` | Chosen. The eight take 1.7 MB. A script stood in for release 7, and the tests sign the change again with today's rulebook |

Tests of what only the converter does, such as going back during a trial, went from this branch. They still run on the 0.5 branch.

## The ledger's invariants

`Ledger::check` ran after each commit of a debug build, and never in a release. It now runs at each snapshot in every build, which already visits the whole ledger to encode it. A broken invariant raises `tidewater_ledger_faulty`, and the node goes on. Its cost among 100 members was not measured.
