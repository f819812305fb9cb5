# Screens: work only where opened flags call for it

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

The bytes vary by a quarter between two runs of one folder, and 0.5.0 had sent 2,394 MiB for such a night on a calmer machine. We first blamed the books, which was wrong. We suspect lots that are sealed without slow dealers, but have not looked. The target of 1.35 GB, or 1,287 MiB, was met in one run of four.

Among seven banks, five holders make a group widely held, so 6% of the groups are shown, and not 0.5%. In the long night, the evaluation stood still twice for 5 to 10 s, while a lot was made for the next screen.

## Choices within it

| Choice | Why |
| --- | --- |
| The terms hold the screened part of the stock, and not the sure part | A first trial held both totals. That would have halved the kinds of item that fit in the terms, for every session |
| A party's `Want` never lowers its earlier one | The log may order two of its votes either way, and a restarted party has counted less than it once had |
| A value that two screens need takes the wider, if the other is a product with it | The trial computed such a value everywhere. In the long text that was the square of the gross, for every group |
| A gate's depth allows for its late operand | A screen can delay that operand. Two comparisons at one depth share a mask, which is safe only if neither depends on the other |
| Flags from before the seal, such as `counted`, are no screen | Peers are asked for the first steps before the seal, and a correction could still change those flags |
| A filer's pin covers both lengths and any floor | A series crosses 200,000 groups without new terms. The floor is the members' choice, as the limits are |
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
| A secret floor of half the group's limit | It adds a layer, saves nothing, and can be probed by banks and the publisher |
