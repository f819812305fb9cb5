# Test rigs, names and dead code in release 7

A model's review of 0.5.0 found rigs that repeat each other, types that share a name, and files with several jobs. It proposed five steps, which were to remove about 12,000 lines.

## What each step removed

The figures are lines apart from tests. Only the first step made the product shorter.

| Step | Mechanisms that went | Guess | Outcome |
| --- | --- | --- | --- |
| 1. [Old releases](old-releases.md) | Flag days, the trial, the import of orders, and thirteen migrations | 4,200 fewer | 4,118 fewer |
| 2. [Orders in the engine](orders-in-the-engine.md) | The node's polling loop, and the simulator's imitation of it | 700 fewer, with the next row | 960 more |
| 2. [One entry for each night](one-entry-for-each-night.md) | The collections `carried` and `extended`, and their reconciling at a switch | | 116 more |
| 3. [One record for each book](book-record-and-verdict.md) | Three kinds of note, a second commit, and the clients' own verdicts | 900 fewer | 620 more |
| 4. One store for documents | It was not built | 1,000 fewer | None |
| 5. [Pinned layouts](pinned-layouts.md) | The check of a cell's first and last row, and a list of currencies | 2,000 fewer | 1,500 more |

## The rigs

| Rig | Proposed | Done |
| --- | --- | --- |
| `tests/commands` | Merge it into `tests/processes` | Its tests of clocks moved, and its own library for shifting a clock went |
| `node/tests/consortium` | Keep only what needs hooks, raw HTTP or a browser | No test went. Four wrappers of a member became one `Tap`, and six spellings of the clearing job became one |
| `tests/processes` | Keep it | The exit codes are defined once, in `codes.py`. Steps that several tests spelled out became functions |

The rest of `tests/commands` stays. Three of its files deal packets, sign tables or read limits through the Rust crates, so its `Desk` would stay in any case, and moving the other tests would remove no mechanism.
Its relay stands behind `[addresses]`, which it thereby tests, where the relay of the process tests stands at the cards' addresses.

To find tests that repeat each other, we ranked the pairs of 377 Rust and 584 Python tests by the words of their names, and read six close pairs. In none was one test as strict as the other: the Python one also checks a command's
exit code or another fault, and the Rust one checks more of the answer. The other pairs were not read, so the review's verdict on that rig is not carried out.

These tests went from `tests/commands`. Each has a successor of the same name in `tests/processes/test_clocks.py`, with the same steps, waits and assertions.

| Test | How its successor differs |
| --- | --- |
| `clocks::a_wrong_clock_neither_discards_a_result_nor_approves_a_later_night` | It has that rig's catalogue and books |
| `clocks::an_order_joins_an_open_night_however_long_that_has_waited` | It also asserts that the clock has moved |
| `drift::a_clock_that_drifts_is_noticed_while_the_link_stays_up` | In no way |

## Where the process tests' time goes

They take about 12,300 s of processor time. The guess was that founding a consortium, or polling with a new process each time, is the cost. These figures are for four nodes of a debug build, on a busy machine.

| Step | Processor time |
| --- | --- |
| One start of a node, also a restart | 1.3 s |
| The founding, beyond those starts | About 0.1 s a node |
| A small night | 0.7 s a node |
| One `status` | 0.02 s |

So a start costs about twice as much as a night, and a shared, founded consortium would save next to nothing. Nearly all of a start is the rehearsal that gives the rulebook: `upgrade probe` takes 1.3 s, 0.8 s in an optimised build, and took 0.45 s in 0.5.0.
The portable matrix kernel has 41% of it. Two other ways to write its inner product were no faster in a small trial. A switch that skips the rehearsal was rejected, since the tests would then run another start than a bank does.

## Names

The rule is now that no two types of one crate share a name, and about 75 were renamed for it. Across crates names still repeat, as each crate has its own view of a `Book` or a `Night`. These stay within a crate.

| Name | Why |
| --- | --- |
| `Command`, `Motion`, `Request`, `Topic` and `Vote` | Each part has its own, and is named with it, as in `avss::Motion` |
| `Batch`, `Draft`, `Entry`, `Listed`, `Posted`, `Saved` and `Version` in `protocol`, and `Reply` in `net` | They are encoded, and the golden formats pin such names |
| `Draft`, `Finding` and `Input` in `avss`, and `Sender` in `net` | They are not renamed yet |
| The frozen types in `released.rs` | Each keeps the name of the type that it was |

## Dead code

The compiler does not see a public function that no other crate calls. Counting words found two. Marking every public function and constant as deprecated for one `cargo check`, and listing those that drew no warning, found ten more.
All twelve went. That method wrongly names a function that only a derived `Display` calls. It does not see unread fields.

## Duplicates

Since 0.5.0, `duplicates` found 41 pairs that were not marked as boilerplate. Five were logic written twice, all in tests, and are mended. One pair of set-ups in `test_layouts.py` is still alike in shape. In the product there are only a trait's or a handler's signature, a struct's fields, and two commands' arguments.
