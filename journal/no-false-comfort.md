# A report gives no false comfort

## The problem

A trial of 0.3.0 on four real nodes found five ways in which a report said less than was so.

| Story | The report said |
| --- | --- |
| The only holder of a breach misses two nights | No row on the second, and "new" on its return |
| The catalogue moves a breaching cell out of its group | The group is "cured" |
| A correction misses the cut-off | Nothing, once another night has run |
| A night falls back, and four banks set 3,600.00 aside against a limit of 1,000.00 | "0 groups and 0 cells" |
| Changes are asked for, with no night before | "No rows." |

The first two come from comparing only the alerts of two nights. The next two are facts that no result records.

## What a breach is held against

| Option | Why not |
| --- | --- |
| Walk back through the results at each report | It reads a result for each night of the absence. Among filers somebody is always absent, so the walk has no end |
| Strike each absentee off once it has counted on any later night | Two holders that breach only together, and are away in turn, would cure it. This was the first plan, and is now a test |
| One set of awaited contributors for all open breaches | A bank that is away for a month would keep every later breach unconfirmed too |
| **Each report passes on its unconfirmed breaches, by the night on which they last showed** | Chosen |

A *sighting* has that night's contributors, limits and a digest of each group's cells. After a lost disk the reports are made again, from the last night on which everybody counted.
A contributor that has left the roster or the register is not waited for, or its breaches would stay for ever. One that stays registered and never files does keep them, and the notes name it.

## Positions apart from the comparison

`--group` needs the bank's cells that are within their limits, and 0.3.0 had erased those. Keeping them only for groups in breach would fail a trend that leads up to one. So the node keeps
the whole book that counted, by name and without its zeros. That is less than the catalogue, which each result already stores. The price is that a `read` token reads the book. `keep_positions = false` still keeps nothing.

With the positions in a table of their own, the rest of a report follows from the results. So the upgrade only takes the positions and the name of the night before out of old reports, and erases them. (Without that name, the second release's reports lost their comparisons, which a recorded folder showed.) They are made again when read, under today's rules.
That replaced three tables and the code that reworked old reports at run time. It loses one thing: the comparison of the oldest kept night with one that has been discarded.

## Warnings

The node notes rows that are set aside, a book that is refused after the seal, and the terms on which a night would have fallen back. It holds the notes against the certificate when the report is read, so a draft's rows raise nothing.
A fallback cannot be told from the result: most nights rightly have last night's tables. The ledger drops rival approvals when a night opens, so a follower that was down until then cannot know.

A CSV has no place for notes. Comment lines break parsers, and a new column would be empty in just the file that matters, the one with no rows. So a warning is a row, under the same header.
