# The first bugs of 0.6.0: what 0.6.1 mends, and what it leaves

Testers of 0.6.0 had shown 120 bugs on real processes. Version 0.6.1 mends those that need no new rule or stored format, so that it shares a roster with 0.6.0. All testers and readers here are models. [The bugs' index](bugs/README.md#of-version-060-and-of-its-fixes) has each bug.

## Still open

[The known issues](../docs/reference/known-issues.md) have the list. Five of its rows have no test: 216, 241, 250, 261 and 281. The tests of 209 and 260 check only an estimate. These smaller things have neither a row nor a test.

| Area | What remains |
| --- | --- |
| Layouts | If 0.6.0 replaces an order's layout after a lost disk, a repeated `submit` still takes the new one. A layout of 0.6.0 from a dated sheet takes any dated sheet |
| Filers | Eight leads, such as six waiting jobs that hold up a correction, and a holiday that leaves the last night's files in `--out` |
| Consent | An approval by hand under 0.6.0 is not judged again. Some harmless queries now need `--allow-unaggregated` |
| Damage | The header of the archive's index, its `owner` file and a sector that stays unreadable still stop a node. A renamed bank loses its results with its disk |
| Orders | If the disk is lost before an order has reached the others, `schedule set` at the same revision says to wait for good. Its message names the way out, a higher revision |
| The audit log | A change whose line came late gets a second one at the next start. A backup brings back an older policy with no warning |
| The manual | About half of its 36 contradictions were mended or reworded. The others were not gone through |
| Tests and limits | [A second reader](review-of-0-6-1.md) found three tests that are still weaker than before, and three rows of the limits that are bugs |
| Slow members | Not begun |

## Misses

- **Sound files are refused more often than by 0.6.0:** 77 of 3,000 random books with titles and notes, where it refused none. All are lists of plain names with a line like `Entity,4711` outside the table.
- **Some unchanged jobs stop at the upgrade** until one step is taken: layouts that ignore a numbered column, orders for programs that need consent, and filers' folders that never named a floor.
- **A dead bank no longer fills the others' disks only because `approve` asks for more:** 899 MiB in place of 430, for 40,000 cells among four. On the old figure the night stalls, and no node ends.
- **A node that cannot afford a night still submits no book.** It now says so at once, and the manual's promise is withdrawn.
- The new checks of histories are tests of real processes, and no part of `lab history`, whose recorder cannot move the clock.

## What the testers found

| Testers | New bugs | Of the worst rank |
| --- | --- | --- |
| Three of 0.6.0: the core with a record of requests, the clients, and the operator's tools | 22 | 2 |
| Six of the fixes | 27 | 14 |

The record had 371 nights and queries, 276 faults and 18 changes of roster, with no wrong figure and no lost receipt. A record of the mended build had 103 nights and queries, and passed its 7,001 checks.

Three of the fixes had brought bugs of the worst rank. A layout ignored any new numbered column. A read that failed once made a node erase sound shares. Two refused confirmations let one person act alone. Each is mended, with a test. Two more split a roster of both versions, and [were undone](nights-keep-their-own.md#past-holidays).

## What the fixes cost

Four nodes ran `lab night --generate` on loopback, on one machine with 32 cores, three times for each version in turn. The figures are medians, with their ranges.

| Seconds | 0.6.0 | 0.6.1 |
| --- | --- | --- |
| A night of 400,000 cells | 7.37 (7.15 to 8.49) | 7.69 (7.49 to 7.74) |
| Of that, after the cut-off | 0.357 (0.355 to 0.377) | 0.419 (0.414 to 0.509) |
| A night of 500 cells | 0.395 (0.381 to 0.448) | 0.437 (0.397 to 0.505) |
| `check` of 1,000,000 rows | 1.25 (1.12 to 1.40) | 1.26 (1.18 to 1.53) |

The time after the cut-off is a miss. It is lost before the seal, where nodes wait longer for the disk. The index's mirror is the likely cause, but was not timed alone. Reading 30,000 secret keys takes 24 to 37% longer. More banks, slow disks, filers and gateways were not timed.

## Not run, and not read a second time

- Most new tests ran once or twice before the full checks, and not three times under load. Some were never seen to fail without their fix, above all those of records and damage, and the Rust tests of the page and the audit log.
- The testers' 122 scripts ran on the final code, 24 at a time and without their controls, and 108 held. Nine show open bugs: known issues 230, 302, 280, 203 and 212, and the four of slow members. Three need steps that the product now refuses, and one was cut off. One filer's job had no receipt within 60 s, for a cause that was not found, and its script held when it ran alone.
- The last full checks failed two tests of the page. After their fixes, only the tests of Rust that use the page and the checks of links ran again.
- No tester saw the fixes of what the testers of the fixes had found, nor those of the page.
- A series ran among nodes of both versions, which went forth and back. No cluster was used.
