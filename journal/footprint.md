# Estimating what a job takes

> **Since then.** The bytes sent count [whole steps and packed books](cliffs.md#the-estimate).
> Approval asks for [twice the estimate, and for what liars can queue](memory-under-liars.md). A cold session with several kinds of stock [counts more disk](cold-sessions.md#they-did-not-explain-it).
> Long books have [bounds of their own](long-books-in-pieces.md#what-approval-asks). The disk has [room for corrections and fragments](bugs/disks-correction-beside-a-dead-member.md), and with filers [books and lots count together](bugs/disks-memory-of-long-books-beside-filers.md).

## The problem

A 13-line program with eight arrays of 2^26 entries was summarised as "1 values opened in 1 layers". It then killed every node
at each start. Counts of multiplications and openings say nothing of arrays that are only held, and nothing in bytes.

## What is exact, and what is fitted

The plan gives these exactly: the bytes of an input, of each opening and of the stock, and the most that a result can take. The
arrays held at once come from walking the nodes in the order of their layers, freeing each after its last reader.

The rest is a few factors, fitted to lab nights. The first guess counted each byte once, and had 64 MiB as the least. It put a tiny
night at 69 MB of memory against 135 measured, and 7 banks with 40,000 cells at 207 against 413. Lots and inputs are held in
several forms on their way, so both now count two and a half times, and lots up to a cap.

Each cell is estimated / measured, in MB, for one run. All but the last two rows ran on one busy machine with four threads a node.
The runs marked * were not used for fitting.

| Banks, cells, level | Memory | Disk | Sent |
| --- | --- | --- | --- |
| 4, 200, `groups` | 137 / 145 | 1 / 2 | 3 / 2 |
| 7, 100,000, `groups` * | 945 / 628 | 330 / 298 | 360 / 325 |
| 10, 300,000, `cells` * | 351 / 379 | 154 / 87 | 79 / 88 |
| 22, 20,000, `alerts` * | 294 / 262 | 68 / 65 | 78 / 97 |
| 4, 200,000, `groups` | 977 / 940 | 648 / 497 | 707 / 506 |
| The same again | 977 / 1,245 | 648 / 828 | 707 / 648 |
| 100, 200,000, `groups`, on 100 machines | 1,400 / 994 | 905 / 644 | 910 / 871 |
| 100, 200,000, `cells`, on 100 machines | 1,400 / 1,500 | 775 / | 562 / |

So memory is within about a half either way, and two runs of one job differed by a third. That is enough to tell a job that needs
gigabytes from one that does not. Faults, corrections and liars add to all three figures.

## Wrong both ways

A cold session was refused for a warm one's disk: 3,820 MiB for 100 million multiplications, where it peaked at 790. Its stock and
opened values now count only up to the windows and the 32 checkpoints that it keeps, which gives about 1,130 MiB.

Memory was low for a large catalogue. At 2,000,000 cells and the level `cells` the estimate was 1.2 GB, and four nodes peaked at 1.47
to 1.92 GB; another run reached 2.09. The job itself had been left out, and now counts three times. That gives 1.6 GB, against
peaks of 1.62 to 1.96 in a further run. Since a node that passes its
limit is killed, approval also leaves a third of the limit free.

## Steps in flight

An evaluation now keeps up to eight steps in flight. One layer of 16 million products at 4 banks opens 244 MiB. Its nodes peaked at
1,663, 1,718 and 1,778 MiB, against 1,295, 1,282 and 1,280 for the second release, which had one step. The two also differ in their
allocators. That is about twice what the further steps open, so a warm session's estimate has that term, for its widest layer. Taking all that a job opens
charged long, narrow circuits for steps that they never have in flight. The term counts only against
the peak of the evaluation, and a large night's peak is still that of its filing.

## Lots in flight

A million comparisons of 42 bits at 4 banks were put at 938 MiB, and peaked at 1,689 to 1,932. That is beyond approval's margin of a half.
Varying their number showed two errors that had hidden each other at the size of a night. Lots counted two and a half times what is sent to make
them, and a node holds about once that. And they were capped at 768 MiB, while the ledger opens up to 18 lots of 64 MiB, each held twice while it is dealt.
The cap is now those 2,304 MiB, and a test ties it to the ledger's limits. Jobs of more than 18 lots have only 12 in flight, yet peak as high.
So the cap fits the runs, but its parts were not traced in a heap profile.

Raising the cap alone would have put 2,000,000 cells at 5,860 MiB against 3,383 measured, because the terms were added. Books go before lots on
the link, the evaluation comes last, and all reuse one pool. The estimate now takes the largest of the three and a quarter of the next. The quarter is fitted.

One cap of 1,152 MiB for cold sessions fitted the comparisons, but put a cold circuit at 1,400 against 702. That has one kind of stock, and so one
window. A cold session's lots now count three times each window, which is fitted to those two runs.

Memory is in MiB. Rows of 100 banks ran on 100 machines on the standard WAN. The others ran once on loopback, on one busy machine with four threads a node.
The runs marked * were not used for fitting.

| Job | Banks | Before | Now | Measured |
| --- | --- | --- | --- | --- |
| 100,000 comparisons | 4 | 566 | 321 | 334 |
| 250,000 | 4 | 906 | 612 | 620 |
| 500,000 | 4 | 917 | 1,051 | 879 |
| 1,000,000 | 4 | 938 | 1,914 | 1,932 |
| 2,000,000 | 4 | 999 | 2,550 | 2,254 |
| 4,000,000 * | 4 | | 2,591 | 2,737 |
| 10 million products in 40 layers | 4 | 918 | 517 | 446 |
| 50 million | 4 | 1,010 | 1,822 | 1,599 |
| 50 million | 100 | 1,049 | 1,861 | 1,736 |
| 200,000 cells | 4 | 960 | 642 | 620 |
| 200,000 cells * | 16 | 990 | 657 | 654 |
| 200,000 cells | 100 | 1,313 | 709 | 732 and 789 |
| 1,000,000 cells * | 4 | | 2,443 | 2,370 |
| 2,000,000 cells | 100 | 4,324 | 4,132 | 3,383 |
| 200,000 cells at the level `cells` * | 16 | | 360 | 278 |
| 2,000,000 cells at that level * | 4 | | 1,510 | 969 |

The last row is the worst, at half too high. It has almost no stock, so its error lies in the terms for books and results.

The margin for faults is smaller than it was. Approval asks for 1,064 MiB for the default night of 100 banks, where it asked for 1,970. An earlier
build took up to 1,002 MiB with faults, and up to 1,618 with 33 liars. A node at the very limit that approval allows may not outlast those.

## Filers

A carrier deals four packets at once and receives as much from the others, so memory stops growing at four filers for each bank. The disk has the
spool, up to its default size, and the shares of one full tranche. Each cell is estimated / measured.

| Banks × filers × cells | Memory, MiB | Disk, MiB | Sent, MB |
| --- | --- | --- | --- |
| 100 × 2,000 × 200,000, before | 1,314 / 1,494 | 735 / 4,129 | 756 / 4,018 |
| The same now | 1,741 / 1,494 | 4,636 / 4,129 | 4,006 / 4,018 |
| 4 × 200 × 200,000 | 673 / 644 | 1,154 / 1,047 | 887 / 722 |
| 10 × 600 × 50,000 * | 269 / 267 | 583 / 456 | 476 / 453 |

A plan does not know who listens, so every bank is taken to carry an equal share. One of only a few carriers sends more and may fill its spool.
A bank that carries nothing is still asked for the disk of its share.
