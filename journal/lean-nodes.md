# Lean nodes, and whether a run fits one machine

## The problem

A hundred nodes of the default night take about 96 GB of memory and 66 GB of disk. The lab asked for 80 GiB of disk, since it counted every book and every spare, and so it refused runs that fit.

## The decision

`lab night --lean` gives the nodes lots of 16 MiB, two at a time, and puts finished items on the disk at once. A lot whose items stay in memory keeps its dealings on the disk, and those are four times as large.
It is the lab's alone, since the stock takes longer and no bank needs the saving. A trial among ten banks measured the three changes only together: memory fell from 864 to 435 MB and disk from 508 to 270, and the stock took 53 s for 36.

The lab now checks the fit by an estimate of a healthy run, in `program/src/healthy.rs`, and reports that beside what it measured. Approval still goes by the reserve.

| MiB a node, on a busy machine, one run each | Memory | Estimated | Disk | Estimated |
| --- | --- | --- | --- | --- |
| 7 banks, 200,000 cells, `--lean` | 417 | 410 | 272 | 279 |
| 100 banks, 200,000 cells, `--lean`, later and on an idle machine | 659 | 709 | 397 | 391 |
| 4 banks, 800,000 cells | 2,063 | 2,421 | 1,899 | 2,122 |
| 7 banks, 160,000 cells in 40,000 groups, cold | 1,432 | 1,313 | 1,170 | About 1,200, calculated |
| 7 banks, 1,000,000 cells in 250,000 groups, cold | 2,438 | 1,846 | 2,258 | About 2,460, calculated |

## Wrong guesses

A cold run's disk was first taken from its reserve, with every screen full. That gave 2,408 and 3,519 MiB for the last two rows. It now counts only the sure stock, and half the room for lots that several kinds share.
That formula was fitted to those two runs, and has met no other.
