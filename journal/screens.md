# Screens: work only where opened flags call for it

> **Since then.** Cold plans take [cheaper gates](bytes-of-the-register.md), and that entry accounts for the bytes. [Head starts and the order of the gates](screens-and-their-stock.md) have changed too.

Marks: **(m)** is measured, **(e)** is the estimate of `explain`, and **(c)** is calculated.

## The problem

A credit register has about four cells for each group, and its catalogue lists every firm. In 0.5.0 a group cost as much as 19 cells, so a million groups among 100 members would have sent 85 GB from each node (c).
Two thirds of a group's bytes rounded its sum of squares, and a quarter tested its Herfindahl index. But only one group in 200 of such a register shows any total.

The books have a second problem. `concentrated` is 1 for nine held groups in ten and for no unheld one, so it says little about concentration, and shows who borrows.

## What we built

- **Screens.** The compiler finds the gates whose results count only where opened flags are 1, and the machine runs them only there. `program/src/screens.rs` has the rule.
- **`Rounded`.** `significant … when` becomes one gate that also opens its digits. Only the shown entries are widened for its mask, so books share their squares in 8 digits and not 12.
- **Stock on demand.** The terms name the most stock, and the part of it that is screened. After each count, the parties vote `Want`, and the ledger makes what t+1 have named.
- **The long text,** from 200,000 groups. The cells' alerts screen a group's alert, and one wide test serves both thresholds of the index. With filers, two of the four tests are screened without a floor, and all four with one.
- **The floor under `concentrated`.** Each bank proves its own comparison with the floor, so the screen `notable` costs a test of one digit.

Only cold sessions have screens. A unit test shows that the cold plan of 200,000 cells in 2,000 groups is the same with and without them.

## What each part gains

These are for one of 100 members, at 400,000 cells in 100,000 groups (e). A register among 100 has about 1.4% of its groups with a cell in breach, 9% notable, and 0.5% shown.

| Text | Sure to be sent | With that register (c) | With every flag 1 | Layers |
| --- | --- | --- | --- | --- |
| Short, warm, as in 0.5.0 | 7.5 GB | 7.5 GB | 7.5 GB | 6 |
| Short, with screens | 3.4 GB | 3.4 GB | 8.1 GB | 10 |
| Long | 2.5 GB | 2.5 GB | 8.3 GB | 19 |
| Long, with a floor | 1.7 GB | 1.8 GB | 8.3 GB | 22 |

So a night in which every group is shown costs about a tenth more than before, since `Rounded` widens each entry with a gate. With the floor, a flag that is 1 adds 3.1 kB for a cell in breach, 8.9 kB for a notable group, 7.3 kB for a net and 47 kB for a sum of squares.

## On real nodes

Seven banks ran `lab night --cold` on one machine, and every result equalled plain integers (m). The machine's 32 cores had a load of 70 to 320 from other work. 0.5.0 was a release build, and the new code a development build, so the CPU figures understate the gain. The elapsed times say little.

| Night | Code | MiB sent by a node | CPU s | Memory, MiB | Disk, MiB | Seconds after the cut-off |
| --- | --- | --- | --- | --- | --- | --- |
| 160,000 cells in 40,000 groups | 0.5.0 | 3,118 | 54.8 | 1,892 | 2,394 | 53.6 |
| The same | Screens | 1,473; 1,454 | 29.6; 40.0 | 1,406; 1,457 | 1,220; 1,194 | 9.5; 28.3 |
| Another register of that shape | Screens | 1,265; 1,562 | 30.9; 42.3 | 1,330; 1,456 | 1,163; 1,303 | 14.9; 25.5 |
| The first, with a floor of 1,000,000 | Screens | 748 | 23.7 | 775 | 563 | 20.2 |
| 400,000 cells in 200,000 groups, with that floor | Screens, long text | 1,871 | 72.7 | 1,893 | 1,241 | 39.2 |
| 80,000 cells in 40,000 groups, with that floor, three filers and `wan-liars` | Screens | 1,004 | 33.5 | 1,044 | 726 | 71.8 |
| That without filers, with `wan-restart` | Screens | 476 | 20.3 | 685 | 385 | 45.1 |
| 160,000 cells in 40,000 groups, all in breach and all shown | Screens | 3,211 | 79.1 | 1,451 | 1,827 | 133.8 |

The bytes vary by a quarter between two runs of one folder, and 0.5.0 had sent 2,394 MiB for such a night on a calmer machine. We first blamed the books, which was wrong. See [the bytes of lots](#the-bytes-of-lots).

Among seven banks, five holders make a group widely held, so 6% of the groups are shown, and not 0.5%. In the long night, the evaluation stood still twice for 5 to 10 s, while a lot was made for the next screen.

Sixteen banks ran 70,000 cells in 35,000 groups with a floor, and seven were killed in the evaluation. The night stalled, and ended exactly once two had come back (m).

## Cold by itself

A clearing job whose warm plan would ask over 23 GiB of disk compiles cold. A host with 32 GiB had 23.5 free (m).

| Option | Why, or why not |
| --- | --- |
| Set `cold` in each night's proposal | Every place that makes a proposal would have to compile it first, and its digest would depend on an estimate |
| Decide by the member's own disk | Members would disagree on the plan |
| Do so for every program | A consortium with large disks could no longer run its own program warm |
| **Derive it in the compiler, for the clearing job** | Chosen. Members, filers, `explain` and the lab get it from one place. Such a night compiles twice, in about 3 s together at a million groups (m) |

New terms with a short text cannot be told from those in force, so the rule holds for both. Only the way of running changes.

Among 100, the books' reserve leaves little for a window. We tried three charges for it.

| Charge | Window, with a floor | What was wrong |
| --- | --- | --- |
| All that is sent to make the stock, 7 times its size | The least | A finished lot keeps only its items and some fragments, 1.1 times their size (c) |
| That, sharing half of the room for books' fragments | All of it | No rule kept both from being full at once |
| **That, borrowing the room for corrections and exposures, which the ledger takes back** | 2,151 MiB, of which 1,389 are borrowed; without a floor 3,653 and 2,465 (e) | Thirteen corrections at once, or an exposed cheat, cost the stock that was made ahead |

In the simulator a node's disk peaks at 581 kB, at 767 with corrections, at 765 with a borrowed window, and at 780 with both (m). The rule has not fired on real nodes, as only a large consortium borrows.

## Checkpoints

A cold session saves its wires at every checkpoint. We expected 0.5 GB each time, but flags are already saved in a byte.
On shares of zero, the register's night saves 31 to 163 MiB at a time: 1.5 GiB in all with a floor, and 3.5 without (m). That is below the 10 GB at which we would have changed the format.

## The bytes of lots

A dealer's bytes for one sharing go with 1/(d−t), where d is the number of dealers that the lot is planned for. Among seven that is a fifth for all, and a third for a quorum.
A cold session planned its first 384 MiB for a quorum, and later lots for as many as were in time for the last. On a starved machine that is five, six or seven by chance. This explains the spread (c), though we did not record each lot's dealers.

Now only a session whose stock fits one round plans that for a quorum. Seven banks at 160,000 cells in 40,000 groups had sent 1,368 and 1,398 MiB each at a load of about 100 (m). With the same books they now sent 1,234 MiB, in one run at a load of 500 (m). The target is 1,287.

The estimate for the register among 100, with its flags, is 17.0 GB (c). Nights have sent 20.5 and 22.3 (m), so it is up to 24% low.

## Planted faults

Each was compiled in, and switched on by itself.

| Fault | Caught by |
| --- | --- |
| A value that two screens need takes either | `random_chains_of_screens_…` |
| A condition that is repeated counts as long | `a_short_condition_is_no_screen_…`, `the_usual_night_has_the_same_plan_…` |
| `counted` is a screen | `flags_that_are_known_before_the_seal_…` |
| A gate with no entries is dropped before it is skipped | `a_gate_with_no_entries_…` |
| A restored machine forgets what its counts called for | Nine of the machine's tests, and none of the simulator's |
| The outline is asked before a restored machine has counted | `all_parties_restart_after_each_count` |
| One party's `Want` is enough | `screened_stock_is_made_only_on_an_honest_word_…` |
| Spare items are erased before a later screen | Five of the simulator's nights stall |
| An unreviewed group shows whether it is notable | `every_form_gives_the_plain_results_on_shares` |
| A secret condition is opened, and so screens | `a_secret_condition_screens_nothing`. The simulator has no check for this |
| Items serve twice behind a screen | The simulator's check of masks, in five nights |
| A borrowed window is never given back | Both tests in `narrowing.rs` |
| A gate with no entries is skipped before its late operand has come | **Nothing.** By reading, that frees only a wire which nothing else reads |

## Choices within it

| Choice | Why |
| --- | --- |
| The terms hold the screened part of the stock, and not the sure part | A first trial held both totals. That would have halved the kinds of item that fit in the terms, for every session |
| A party's `Want` never lowers its earlier one | The log may order two of its votes either way, and a restarted party has counted less than it once had |
| A value that two screens need takes the wider, if the other is a product with it | The trial computed such a value everywhere. In the long text that was the square of the gross, for every group |
| A gate's depth allows for its late operand | A screen can delay that operand. Two comparisons at one depth share a mask, which is safe only if neither depends on the other |
| Flags from before the seal, such as `counted`, are no screen | Peers are asked for the first steps before the seal, and a correction could still change those flags |
| A filer's pin covers both lengths | A series crosses 200,000 groups without new terms |
| A filer agrees to each floor | Its pin first covered any floor. But no floor reveals only less than another, not even a higher one: a floor that moves from night to night finds a lone holder's figure. A new folder that names none keeps to that of its first night |
| A floor beside a new publisher keeps the series' job | New terms with a publisher must state one, and any other option of the job starts from the defaults and without tables |
| A new attempt keeps what the screens have called for | The sealed books give the same counts again |
| The summary does not warn of the floor | Its condition admits one holder, which the compiler warns of in any program. Here that is the purpose, so the output's description says it, and a client that refuses warnings can still approve |
| The simulator's check of masks replays the opened values | It used to learn each step's columns from a run on zeros, which counts every screen wrongly |

## What lost

None of these was built.

| Idea | Why not |
| --- | --- |
| Screens in warm sessions | The disk must hold the worst case, 108 GB for a million groups (c), or the session must turn cold midway |
| A second session over kept wires | It needs approvals and a second certificate, and a kept byte reserves 16 |
| Arrays of variable length, or a fixed cap on the entries | The first changes every operation, and the second is not exact |
| Sorting the widely held groups to the front in secret | It needs a shuffle, and shows their number |
| A rough test of the index first | It shows which groups are near the threshold |
| One mask for both tests of the index | They compare different secrets, so the difference would show |
| t+3 holders as the screen of `concentrated` | It shows which condition hid a net, and misses a name with eight lenders |
| A floor under the gross | One bank can shift that threshold, and find the others' gross to 0.1% in ten nights |
| The former window gate for cold sessions, and the groups' nets from the cells' totals | We ran out of time. They would save about 2.2 and 0.9 GB of the register's bytes (c) |
| A secret floor of half the group's limit | It adds a layer, saves nothing, and can be probed by banks and the publisher |

## Against 0.5.0, in turn

Release builds of 866a187b and aaeacc1f ran in turn, three times each, on an otherwise idle machine of 32 cores. All nights were timed and exact (m).

| Night | Figure | 0.5.0 | Now |
| --- | --- | --- | --- |
| Seven banks, 160,000 cells in 40,000 groups, cold, `wan` | After the cut-off, s | 30.1, 29.1, 27.9 | 20.8, 23.9, 20.3 |
| | The mean node sent, MB | 2,425, 2,416, 2,369 | 1,259, 1,258, 1,283 |
| | The busiest node sent, MB | 2,542, 2,638, 2,582 | 1,382, 1,372, 1,426 |
| | CPU, s | 48, 45, 48 | 25, 26, 26 |
| 16 banks, 200,000 cells in 2,000 groups, `wan` | After the cut-off, s | 3.69, 3.01, 3.40 | 3.03, 3.18, 3.15 |
| | The mean node sent, MB | 667, 655, 656 | 657, 667, 659 |
| 100 banks, 5,000 cells, `wan-faulty` | After the cut-off, s | 6.13, 5.75, 6.67 | 5.60, 6.47, 6.47 |
| | The largest node's memory, MB | 188, 190, 190 | 205, 197, 203 |

The mean node meets the target of 1.35 GB, and the busiest misses it by up to 6%. The two other nights are as fast as they were. Among 100 a node takes 7% more memory, for a reason that we have not traced.
