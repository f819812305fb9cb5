# The standing order is a task of the engine

## The problem

The order was a loop in the node. It polled a copy of the engine's status, and sent commands as a client does. The simulator could not run it, and had an imitation of about 50 lines: it called a night due and approved it.
That knew nothing of cut-offs, clocks, late joins, backups' orders or carried nights. So those rules were tested only on real processes and in real time, and 144 of 843 bugs were in series and orders.

## The choice

`crates/protocol/src/orders` has the rules, unchanged. The node gives the engine its orders as an input, and the peers' clocks with its links. What only a node can do is an `OrderHost` of two functions: one readies it for an approval, which is where `[policy]` refuses, and one says why a job cannot run.

| Question | Chosen | What lost |
| --- | --- | --- |
| What does the order read? | The engine's own status, made for it on that turn | The ledger and the desk directly. The API asks the same questions of the status, such as which order is in force and which nights a query reads. Each would have been written twice |
| When does it run? | On news for it, and otherwise once a second. Without an order, never | On every turn, as other tasks do. A status lists every session, and a busy engine takes thousands of turns a second |
| What became of each `await`? | A chore. The step stops, and is taken again from its start, where it finds the answer | A state for each wait. That is the same code twice, and goes on with what it knew before the wait |
| How many nights at once? | One, the earliest first, as the loop had it | All that are due. Which night gets the disk or the last place would then depend on which chore ends first, and each would hold a long catalogue in memory |
| Who stores an order? | The node, with its layout and its salt, in the format of 0.5.0 | The engine. Its records, its confirmations and its conversions would have moved too, and no rule needs them |
| Who reads a timetable? | The node. The engine gets times and a zone | The engine, which would then carry the database of zones |

## What differs

- After a chore the order decides again. So a night whose cut-off passes while its job is built is now treated as any late night, and the loop approved it. The loop checked again only the order, the cancellation and the room.
- An order's chores share the engine's pool. The loop's had threads of their own.

## What it removed, and what it cost

| Gone | Lines apart from tests |
| --- | --- |
| The loop's polling of a status that could be stale, and its checks that the order, the roster and the bank's word were still the same after each wait | 1,160 fewer in `node` |
| The simulator's imitation | 50 fewer, and 350 more for the host, the faults and the checks of real orders |
| | 2,100 more in `protocol` |

**The move added 960 lines to the product.** The review had hoped for fewer. About 350 are the rounds and the chores, which `async` gave for nothing. The rest is the interface, public types that need their comments, and the node's short forms of the shared questions.

## What searches it

`tidewater-sim orders MIX` takes the liars, the network and the faults that a seed draws for that mix. Half of its runs have a lying publisher. In three of four, a night is open while a member is replaced. Every honest bank must join every night, on one proposal, and none before it is due.
`tidewater-sim series` now runs the real order too, and waits until every bank has joined. Three seeds take 23 s of CPU, and took 14. `crates/sim/tests/nights/orders.rs` has the scripted stories.

Its nights have no books, since the checkers of results know only sessions that a scenario has numbered. So an order that reads kept nights is still tested only on real nodes.

240 seeds found no fault in the rules. That was a wrong guess: we expected some.

These tests of real nodes now repeat a simulated one in their rule. None has been removed, and each also checks a command's output.

| In `crates/node/tests/consortium/orders_restored.rs` | In the simulator's `orders::` |
| --- | --- |
| `an_order_waits_after_a_restore_even_if_its_successor_never_ran`, `an_outdated_order_approves_nothing_near_the_cut_off_either` | `an_order_that_a_backup_brings_back_approves_nothing` |
| `an_order_that_is_older_than_a_cancellation_does_not_approve_that_night_again` | `an_order_undoes_no_cancellation_after_an_old_disk_or_an_empty_one` |
