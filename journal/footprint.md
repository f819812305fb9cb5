# Estimating what a job takes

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

One estimate is known to be low. A million comparisons of 42 bits at 4 banks are put at 938 MiB. They peaked at 1,689 and 1,722, and at
1,695 and 1,854 under the second release, on loopback. That is beyond approval's margin of a half.
The job makes about 1.7 GB of stock, so the cap on lots in the making is the likely cause. It was not traced.
