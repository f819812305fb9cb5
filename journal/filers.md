# Filers

*Slow uploads now [go only to make room](filers-held-up.md), and [a crowd's books wait less](filers-rate.md). Shares are now [packed](packed-folds.md).*

## The problem

Thousands of small firms should count in a night without running a node. Treating each as a member's input would keep every book on every
disk until the result (20 GB a node for 10,000 books of 200,000 cells, calculated), and every lost disk would need each book repaired.

## Choice

Members fold books into one masked total, z = T + g, and forget them. A receipt comes only after the fold, so the seal needs no earlier close, and a
lost disk is cured by a fold of no books. [The protocol](../docs/internals/protocol-filers.md) has the rules.

Repairing the wiped member's share of T lost. It leaves out that member's fragments of what slow members still need: at n = 10, with two liars and
two slow members, two wipes in turn leave three honest fragments of the four needed.

## What changed from the first design

| First | Now | Why |
| --- | --- | --- |
| A serial for each carrier's books | A book is fetched by its dealing's id | One counter fewer that a lost disk could repeat |
| The outcome has a field for the seats | They are a reserved last output | No evidence type changes, so there is no migration |
| The receipt names the key | It names the book, whose digest covers the key | The ledger then keeps no key for a seat |
| A complaint's key is optional | Its grounds are a key or a named blob | A blob can be cancelled and dispersed again |
| The context has the whole rulebook | It has the plan and a rehearsed book | Filers need not upgrade for rules that they never meet |
| A cut 20 s after the oldest book | 20 s after the last cut, and 2 s after a book | As few folds, and a lone filer waits for nobody. The 2 s let most complaints be judged before the cut |
| A pass names the member | It names the listener's address | A filer knows that beforehand. A lying carrier could claim another's name |
| Slow uploads go when the listener is full | They always go | One deadline for each connection also bounds slow readers |
| The next carrier after 15 s | After 35 s | A packet may wait 20 s for its fold, and is large |

**A flaw in the design.** A `Hold` for a blob that an ack had cancelled could be ordered after a loss took that ack back and the Δ was dispersed
again. It then counted for a fragment that its author never had. `Hold` now names the newest blob that its author has seen.
A loss must also clear `complete` on half of a correction, and restart the carrier's chase and each holder's consignment.

Rejected: dropping every incomplete book at a loss, which lets liars' false losses drop honest books; a vote by which a carrier drops its own book, which
would be unrationed; and judging only from blobs, which would leave a cheat with more than t victims unjudged.

## Costs

One book of 200,000 cells for 100 members and 10,000 seats, on one thread of a busy machine in the dev profile
(`cargo run -p tidewater-protocol --example book`).

| | |
| --- | --- |
| The filer checks the terms; deals and checks its book | 25 ms; 0.92 s |
| A member checks its Δ; reads it, queries the proof and adds it | 3.1 ms; 13.4 ms |
| One Δ; the docket; z | 2,050,448; 41,154; 1,696,000 bytes |

## Evidence

Of 38 faults planted in the rules, one at a time, the tests missed three. Two now have tests. The third, a chase that is not restarted after a loss, has none: a kept
chase votes its dispersal again, so that restart may be needless.

Whole nights on one busy 32-core machine, in the dev profile, one run each. All were exact.

| Members × filers × cells | Conditions | In all | After the cut-off | Sent; memory, a node |
| --- | --- | --- | --- | --- |
| 7 × 100 × 200,000 | `wan` | 52 s | 3.3 s | 632 MiB; 776 MiB |
| 10 × 500 × 2,000 | 50 cheats. A lying carrier, a wiped member and a dead one | 53 s | 0.1 s | 112 MiB; 184 MiB |
| 31 × 2,000 × 2,000 | 200 cheats. 4 lying carriers, 3 wiped members and 3 dead | 130 s | 0.5 s | 417 MiB; 211 MiB |

With cheats, the time is mostly waiting: a filer gives a lying carrier 35 s, and the lab runs 512 filers at once. On the `wan`, seven carriers took
about 1.5 small books a second each, as four places and a book's trips through the log allow. [A hundred members](night.md#the-final-protocol) ran later.
