# Everything around a register's night

> **Since then.** Nights and orders [share their catalogue](shared-chunks.md), and a review does its work once. A test run [also tries the true night](release-8-switch.md#a-long-night-in-the-test-run).

## Problem

A register has 4,000,000 cells in 1,000,000 groups. The night itself has [screens](screens.md) and pieces, but all that reads its result was written for 2,000 groups.

- A report saved a line for every group. Each request decoded all of them under the archive's lock, looked each up by name in the bank's positions, and sorted them, also for a page of 15 rows.
- A workbook of 200,000 cells took 1.9 s of CPU, and since 0.5.0 its readers could not share one, because a report depends on who asks. So 64 downloads took 194 s.
- A reader could get only all cells' nets, and 4 MiB of them.
- An upgrade's test run had ten minutes for a night at its true size.

`tests/speed/interfaces.py` now times each interface of any binary. All figures here are its single runs among four nodes, on a machine whose 32 cores had a load of 70 to 280. So the node's CPU
time means more than the wall time, and both are higher than on an idle machine. The builds were optimised, without LTO. The register's identifiers had 20 to 23 random characters, in random order.

## The report

| Option | Verdict |
| --- | --- |
| Keep the decoded report in memory | No. It takes 200 MB, and warnings, recovered positions and an earlier night that comes back would each have to invalidate it |
| **Save only the lines that are or were in breach, and make the others from the result** | Chosen. The table's layout stays, and a report of release 6 is trimmed when it is read. It also saves about 40 MB of each night's archive (calculated) |
| Make all wanted lines, and then sort them | No. A search for one letter finds millions of cells. Lines now stream through a buffer of twice the page's end |
| Save the positions by place, and not by name | Not built. It would save 18 MB a night here, and 140 MB for a book that holds every cell, but each lookup would need the result. Their names now share one string in memory, and get a hash index after 20,000 lookups |

A cure names its line by place, and peers' records hold such places from release 6. The k-th smallest place is the k-th cured line under either numbering, so no format had to change.

## The workbook

| 200,000 cells | 0.4.2, partly unoptimised | 0.5.0 | Now |
| --- | --- | --- | --- |
| One workbook, the node's CPU in seconds | 2.0 | 2.0 | 0.32 |
| 64 at once, the same | 132 | 117 | 0.90 |
| 64 at once, seconds | 185 | 238 | 1.4 |

Two changes did this.

- **Writing the sheets directly** gained a factor of six. `rust_xlsxwriter` would have needed about a minute for a register (calculated). The file is a tenth larger. Calamine and openpyxl read it back; Excel was not at hand.
- **Readers that wait together share one rendering**, if they have the same right to the bank's positions. By the CPU time, 64 readers took three renderings. One who asks after a rendering has begun waits for the next, so nobody gets an answer from before their request.

The regression was first put down to 0.5.0, but 0.4.2 has it too. A workbook has its own turn, so that a page does not wait for it.

## The register

| Step | Seconds | The node's CPU | Its memory, MiB |
| --- | --- | --- | --- |
| `report`, and the page's first view | 0.15; 0.6 | 0.14 | |
| A page of all groups, in any order; the last page | 0.6 to 0.7; 1.5 | 0.6; 1.5 | |
| A search for one group; for one letter among all cells | 0.3; 1.8 | 0.3; 1.8 | |
| `result --out`; `verify` | 5.3; 6.0 | 3.4 | 3,380 |
| `receipt --proof`; `verify --book` | 4.2; 7.7 | 1.6 | |
| The workbook, of 192 MiB | 7.4 | 8.8 | 3,498 |
| Python's `result`; its report of every group | 4.0; 9.5 | 3.9; 1.4 | |
| `reader fetch` of the groups' nets; its `verify` | 5.1; 5.7 | 0.8 | |
| `publish`, the first; with a new cell, until it is in force | 47; 73 | 3; 28 | 4,587 |
| `schedule review`; `schedule show` | 64; 13 | 26; 13 | 2,231 |
| `night`, with the night itself | 308 | 250 | 6,027 |
| From an empty disk until caught up; `recover` | 6.5; 0.1 | 7.9 | 2,526 |
| `upgrade stage`; the test run and the switch | 10; 29 | | 2,533 |

During the night another request waited 1.9 s at most, during the restore 1.0 s, and during the commands that read a result 0.1 s. Results and terms are now decoded outside the archive's lock.

**The slowest is whatever builds and compiles the job**: a publication's check, a review, an approval and `schedule show`. Merging and measuring catalogues by place, in place of ten maps of whole rows, took
a publication's check at 200,000 cells from 1.5 s of CPU to 0.5, and a review from 1.8 to 0.7. A profile then showed a sixth of `layout new` in a tree that counted each group's cells. That is now a sort, which came after the table's run.
What is left is four passes over the catalogue's text, and two compilations, since a night is found to be cold by compiling it warm.

## The archive

A night left 207 MiB in the largest bank's archive: by its files' sizes, about 160 are terms, 24 the outcome and the rest positions. A publication takes 139 MiB, and all of a series' take 1 GiB at most. Among 100 banks, their records of
about 22,000 breaches add 24 MB a night (calculated). So thirty nights take 7.8 GiB (calculated from one), which just fits beside 24. It does not fit with longer identifiers, or if the bank holds most cells.

The terms repeat the catalogue every night. Sharing its labels between nights would save over half of a night's archive, and is the next thing to build. It was left because some twenty places read, serve and mend a proposal as one value.

A standing order's record holds the order's tables, and every member stores every bank's. With a fixed register among 100 banks that is 14 GB on each node. Such an order is now refused. A record that named its tables by digest
would be better, but until a quorum has given the same terms, nothing else holds them.

## Readers

With t dealers absent, a reader's part is t+1 times its outputs, and travels as one message. So one reader's outputs are limited to 448 MiB / (t+1), which is 13 MiB among 100. A million guarded nets take 10.
Adding all of that part to approval's memory refused the register on 16 GiB. Only the pads are dealt beside the books, so only they are added now. A published register with such a reader asks 15.6 GiB of memory and 24.1 GiB of disk among 100.
It has run only among four.

## The test run

| Option | Verdict |
| --- | --- |
| Derive the time from the job | No. The old release sets the time, and the approvals lapse after half an hour |
| **Keep 250,000 cells and 40,000 groups, with the same text, and run it cold** | Chosen. That still reaches screens. It does not reach pieces, nor show that the true night fits, which the probe's estimate must |
