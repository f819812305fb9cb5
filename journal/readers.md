# Readers of a large result

Each request rendered its own copy of a part, and up to 384 could do so at once. At 2,000,000 cells one reader of the
evidence took a node to 1,163 MiB, and eight took it past its 4 GiB.

| Option | Why it lost or won |
| --- | --- |
| A semaphore, held until the body is sent | It bounds memory, but 64 readers pay for 64 renderings, and one that stops reading blocks all the others. |
| Stream each part as it is rendered | The least memory, but every renderer must be rewritten, and a slow reader holds a thread. |
| Render into a file | It puts private tables and the report on the disk once more for each reader. |
| **One rendering at a time, shared by its readers, and a budget for bytes on their way** | Chosen. It is one layer of the router, so a new part needs no code. |

The body is handed over in copies of 128 KiB. A slice would keep the whole answer alive in the buffer of a connection that
has stopped, and the budget with it.

Peak resident memory of one node, with 64 readers at once of a night of 2,000,000 cells at the level `cells`, half of
them in breach. One run each, on a busy machine. The night itself peaked at 1,835 MiB.

| Part | MB | Peak MiB | Part | MB | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| `tables` | 206 | 1,667 | `private` | 0 | 1,259 |
| `columns` | 131 | 1,375 | `report` | 250 | 1,938 |
| `tables/cells` | 114 | 1,225 | `report.csv` | 99 | 970 |
| `outcome` | 58 | 1,188 | `report.xlsx` | 117 | 1,464 |
| `evidence` | 162 | 1,553 | `evidence`, with 64 unlike queries | 162 | 1,990 |

Twelve parts mixed peaked at 2,225 MiB, but took 380 s. The first design looked for a shared answer only once it had the
turn, and by then the earlier readers of that part had finished. Readers now join a part as they arrive, and the
same mix takes 106 s and 2,000 MiB. The table was measured before that change.
