# Copies of results that few members hold

A newcomer sees no result from before its time, so a result's holders only grow fewer. Each bank sealed such results for itself. That did nothing for a bank that was away at the change, or for a reader.

Each holder now also leaves a *copy* among the records, encrypted to the cards of the remaining members and to the night's readers. Nobody vouches for it: whoever opens one checks its certificate and its annex, and otherwise tries the next.

| Option | Why it lost |
| --- | --- |
| Newcomers hold old results in clear | By far the simplest, but it shows them old catalogues and totals |
| One ciphertext for all, with a certified digest | It would save most of the disk. But nobody can certify it for a released version's results once t or fewer holders remain |
| Each bank seals every result from the start | Every member would hold n times all results, also if no roster ever changes. A bank that missed the night still has nothing |
| Newcomers hold only the parts, which are padded | A reader also needs the terms and the outcome |
| Seal copies with age | Cards and readers have Ristretto keys, and no member knows another's recovery key |

**When.** Holders are the banks with a book in that night, and they are few at twice the greater t of the two rosters. That follows from the certificate and the rosters, so no passing outage starts it.

**Keys.** A copy is wrapped again only when its maker leaves, as until then that serves the result itself. A bank keeps its old key until it has tried the copies, and seals its own record of each such result.

**Discards.** A bank's copy shrinks to the certificate, and it erases the bodies of the others' copies. Its stamp says so, or a lost disk would bring the result back. A leaver's copies stay with the members that cannot open them.

**Cost.** Such a result takes two records for each holder, where it took one. A change waits for a quorum to store them. Copies leave no job out, since a reader needs one night alone, so about a hundred nights of 200,000 cells fill their cap. That figure is an estimate.
