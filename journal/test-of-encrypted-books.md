# Encrypted books on real nodes, as filers use them

A model that wrote none of [encrypted books](encrypted-books.md) tested them from the manual. It ran 16 node processes on one busy machine, with the real commands, and compared each night with its own sums in plain integers.
A reader's nets gave it every cell, and it checked every cell's alert too. Each night below ran to its end once, and all were exact. No book with a receipt was lost, and no command reported success for a book that was not the accepted one.

## When a book is encrypted

These are the lengths tried on either side of the change, by the approval summary among 16 members.

| Level | Cells in a group | Plain at | Encrypted at |
| --- | --- | --- | --- |
| `groups` and `cells` | 100 | 4,000 cells | 5,000 |
| `groups` | 4 | 1,000 | 2,000 |
| `groups` | 1 | 500 | 1,000 |
| `alerts` | 100 | 8,000 | 12,000 |

## What was tried

| Night | What happened |
| --- | --- |
| Repeats, four revisions and a fifth, a book at the largest gross and one just over, and a figure in every cell | Each exit code was the manual's. `filer verify` took the counted figures, and refused others |
| A filer's folder from backups before its first book, after it, and after its correction | No old folder undid a correction. One that lacked the accepted draft exited 2, and said which folder to use |
| Five carriers killed during an upload or just after it, in first books and corrections | Each filer exited 5, and its repeat had a receipt within 5 s |
| Those five back with no disk as the only carriers, and then five others dead through the cut-off | Corrections went on. A query on the kept night was exact |
| Twelve filers with up to four revisions each, some killed in mid-command, while five members at a time were killed, paused or wiped. Five more were killed at the cut-off. One night was cold with a floor, and one warm and kept | All 86 commands that were not killed exited 0, the slowest in 15 s. Every `concentrated` was right, and empty where the floor says |
| All 16 killed three times during corrections, five of them returning with an old disk | Each waiting command got its receipt within 17 s |
| An open night with drafts, as the roster fell to 15 members | It reopened with plain books, and those filers filed the same or other figures. The earlier night's proofs still came |
| A program of 9,000 figures of up to 10^15 and their squares, with corrections and five members dead | Both totals were exact |
| A staged switch from 0.5.1, with filers of 0.5.0, a publisher's series and a kept night | Old receipts verified, and their proofs and reports came. Drafts of release 6 hindered no filing. `filer night` then got its proof beside five lost disks, and exited 4 where a correction had replaced its book |

## What it found

- After the switch, `filer night` in a folder of 0.5.0 exited 2. The folder still ran release 6, which has no such command, until a `filer submit` moved it.
- Filers of 0.5.0 could not parse the new offer, and followed the switch only when their time had run out. That had been found already, and with its fix they followed at once.
- Two refusals had a misplaced comma, which is mended.
- A lone filer's correction takes about 20 s on healthy nodes, and 3 s once three filers have filed. That is the cutter's wait for company, which counts filers and not books.

## What was not tried

Lying members, cheating filers, delay and loss, more than 16 members, more than 9,000 cells, a tight disk or spool, a new key, and the Python class. No series grew across the length at which books are encrypted. Nothing here tests secrecy.
The switch ran on a build from soon after encrypted books were merged, and the other nights on one from about that merge. Neither had the later change that cuts tranches sooner.
