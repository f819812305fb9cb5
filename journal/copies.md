# Copies of results that few members hold

A newcomer sees no result from before its time, so a result's holders only grow fewer. Each bank sealed such results for itself. That did nothing for a bank that was away at the change, or for a reader.

Each holder now also leaves a *copy* among the records, encrypted to the last cards of the night's members and to the night's readers. Nobody vouches for it: whoever opens one checks its certificate and its annex, and otherwise tries the next.

| Option | Why it lost |
| --- | --- |
| Newcomers hold old results in clear | By far the simplest, but it shows them old catalogues and totals |
| One ciphertext for all, with a certified digest | It would save most of the disk. But nobody can certify it for a released version's results once t or fewer holders remain |
| Each bank seals every result from the start | Every member would hold n times all results, also if no roster ever changes. A bank that missed the night still has nothing |
| Newcomers hold only the parts, which are padded | A reader also needs the terms and the outcome |
| Seal copies with age | Cards and readers have Ristretto keys, and no member knows another's recovery key |

**When.** Holders are the banks with a book in that night, and they are few at twice the greater t of the two rosters. That follows from the certificate and the rosters, so no passing outage starts it.

**Keys.** A copy is wrapped again only when its maker leaves, as until then that serves the result itself. A bank keeps its old key until it has tried the copies, and seals its own record of each such result.

**Discards.** A bank's copy shrinks to the certificate, and it erases the bodies of the others' copies. Its stamp says so, or a lost disk would bring the result back. A leaver's copies stay with the members that cannot open them. A bank that has discarded a result counts as holding its copies, or one discard would let a single absent member stop every change.

So once other members have discarded a result, its last holder may make no copy, or find nobody to keep one. A bank that is away can then lose it when that holder leaves. Copies do not make a result outlast its discards: that bank would lose it just so if the holder lost its disk, with no change of roster. The manual says to [keep results](../docs/reference/capacity.md#keeping-results) for longer than a member could be away. This was reasoned, not run.

**Cost.** Such a result takes two records for each holder, where it took one. A change waits for a quorum to store them. Copies leave no job out, since a reader needs one night alone, so about a hundred nights of 200,000 cells take 1 GiB. That figure is an estimate.

**Room.** Each node caps each bank's copies by its own disk. One that has refused a copy says so in its next request to that bank, and so is not counted as a holder. A change that takes holders away waits for a quorum that has room. Liars can now fill up to a twelfth of a node's disk with copies.

| Option | Why it lost |
| --- | --- |
| A fixed cap of 1 GiB, and beyond it a wait for absent members | It was built first. Readers' parts were lost past the cap, and a change needed more than a quorum |
| No cap on what t+1 members vouch for | Honest holders could then fill a small disk, and stop its node |
| A cap in the ledger, from the disk budget | The budget is a quorum's, so one liar could fill a smaller member's disk |
| Leave the job out of most copies | It moves the cap, and does not say what happens there |
