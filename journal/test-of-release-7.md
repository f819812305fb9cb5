# An outside test of release 7, with liars, a publisher and the switch from 0.5.0

A model that wrote none of this code followed the manual, and then ran real nodes under faults. It used an optimised build from before the round's last fixes, on one machine whose load was up to ten times its cores. No confirmed book was lost, and no result was wrong. One night never opened, although the manual said that it would.

## Reading the manual

The tester had read only the README, the tutorial, the concepts and the guides. It did the first task of the operator, the analyst, the filer, the supervisor and the secretariat, on loopback and without the packages. Each worked as written. The files and tests that the contributor's pages name exist.

It had to read 13 sentences twice, and found none of those pages false. The lines are those before the rewrite.

| Where | What was unclear |
| --- | --- |
| `README.md` 40 | Whose catalogue "its catalogue" is |
| `README.md` 44 | A *run* is a measurement here, and a computation six lines earlier |
| `concepts/disclosure.md` 28 | Whether "at most ½" defines dominating or its absence |
| `guides/filing.md` 51 | "Long and short rows" read as the rows' length |
| `guides/filers.md` 9 and `guides/timetables.md` 18 | The prefix has a hyphen in one, and none in the other |
| `guides/publishers.md` 7, 30 and 60 | "Its" status; reviews before they are explained; changes that are "complete" |
| `guides/consortium.md` 5 | What it means to "list the filers" |
| `guides/listeners.md` 3 | "That bank" had nothing to refer to |
| `guides/control.md` 5 | "Could then" seemed to follow from giving no token |
| `guides/members.md` 42 | "Then" read as a time, and meant "without those files" |

The checker later found two faults in the reference. It left out that `sum_squares` is also hidden if the banks alone are concentrated. And its sentence on outages was false, as described below.

## The promises

- Results are exact, the same for every bank and reader, and in one order. Each covers a quorum, names the books that it holds, and verifies as a chain.
- A book with a receipt counts, unless its sender's higher revision does. Exit code 0 after the result means that this book counted, and 4 that it did not.
- A bank's proof opens the book that counted and no other. A report has the sender's own positions.
- A node that is being restored never gives a stale receipt, and never denies a receipt or a result. `recover` ends, and standing orders last.
- A reader's nets are exact, and a publication that is in force is used.
- Every night finishes, and changes of roster and of release come. No honest bank is convicted, and no honest node exits.

A record of requests and answers cannot show secrecy, so that was not checked.

## The runs

Seven banks, four or five filers, a reader and a publisher used only the documented commands. Links had delays of 10 to 70 ms and lost 0.5% of packets. One series had a cut-off each minute, at the level `groups`, with a published catalogue of 16,000 cells and 1.8 MB. Another had one every two minutes, at the level `cells`, with such a catalogue in its orders. Corrections came up to 0.7 s before the cut-off.

Each book states its revision in a cell of its own, so the reader's nets show which revision counted. The checker works out every table from the recorded books, in plain integers. After each run it spoils the record in seven ways, such as one cent in a net, and must notice each.

| In five runs of twelve nights | Count |
| --- | --- |
| Nights with an exact result | 59 of 60 |
| Books counted | 541, of which 120 were corrections, 44 of them filers' |
| Commands that submitted a book, with repeats | 1,362 of honest banks, and 1,058 of filers |
| Publications, and a reader's fetches | 35 and 78 |
| Kills of one node, and of more than t at once | 35 and 16 |
| Pauses, cut links and slow or hanging disks | 18, 37 and 19 |
| Empty and old disks | 18 and 16 |
| Periods in which one of the lab's liars told its lie | 48, of 21 kinds. One run had two liars |
| Banks replaced, keys rotated, and staged switches from 0.5.0 | 5, 3 and 2 |

In each switch one bank staged only afterwards, and one filer kept the client of 0.5.0 until it exited 7.

## What did not hold

**A night that no bank has approved by its cut-off never opens.** The switch's test run took 80 s, and so covered the whole minute in which one night could be approved. Four banks that are all down for that minute show the same, with 0.5.1 too. A standing order only joins a missed night that another bank has approved. The manual had said so until it was rewritten, and now does again. A quorum can approve it by hand with a new cut-off, and it then took a book. A daily series meets this only if all banks are down for the 12 hours before a cut-off. `night` and `submit` said "try again shortly" for seven days, and `status` did not name that night. They [now name the step](daily-job.md#a-night-that-no-bank-approved).

Two things cost only time.

- When more than t nodes were killed in a test run, the others reported that it had failed. But two healthy nodes stayed in it, out of reach, and were still there after three minutes. The manual allows ten.
- Most results came within 10 s of the cut-off. In two runs some took up to 110 s, while the machine was at its busiest and a liar, a restore and a cut link overlapped. The run cannot tell those causes apart.

## The tester's own mistakes

- It killed nodes during the test run, which makes them fail it, as the manual says. That run was given up, and now only a cut link strikes then.
- It gave `filer night` and `--out` to clients of release 6, which lack them.
- With t liars no disk may be lost, and its list of faults then jammed. That run had only three faults beside its lies, and the checker said that it proved too little.
- In the two slow runs the last repeats of old jobs were cut off at the time limit, and were reported as breaches. Those repeats now stop earlier.

## Not tried

Secrecy, power cuts that drop unsynced writes, TLS, gateways, kept nights, programs of one's own and books long enough for pieces. Nobody lied before the switch, as no lab of release 6 was at hand. No filer, reader or publisher cheated. After the switch the clients ran `tidewater`, and not `tidewater-outsider`.

## The repeat after the last fixes

Another model that wrote none of the code repeated the test on the optimised binaries of a72931c3. Every promise that the checker covers held.

### The manual again

It read only the README, the tutorial, the concepts and the guides. The first tasks of the operator, the analyst, the filer, the supervisor and the secretariat worked as written, on loopback and without the packages. What the contributor's guide names exists.

It had to read 13 sentences twice. Three of those were also inexact or left out a case. The nine in the guides are rewritten, and the lines are those before that.

| Where | What was wrong |
| --- | --- |
| `README.md` 38 | A *run* is a computation here, and a measurement six lines later |
| `README.md` 48 | Cells, groups and a floor come before any explanation, in a row of four clauses |
| `README.md` 53 | Inexact: the run in which a third died had 27 arrivals a second, and not 18 |
| `README.md` 57 | "Each further limit that is checked" |
| `guides/filing.md` 73 | Whose name "its name" is |
| `guides/publishers.md` 7 and 30 | "Those" read as the missing books; "after each review" meant between two |
| `guides/publishers.md` 48 | Left out a case: a first night took tables that came into force a minute before its cut-off |
| `guides/large-catalogues.md` 21 and 23 | An "archive" that no guide explains; "200 MiB more" than what |
| `guides/members.md` 42 | "It" changed from the newcomer to the command, and back |
| `guides/timetables.md` 18 | A filer's prefix has a hyphen, and this one has none |
| `guides/timetables.md` 58 | Left out a case: a night that no bank approved stays shut |

### What the checker covers

Its arithmetic is its own, and it holds the record to each promise in [the list above](#the-promises). Reading it showed these gaps. A second script went over the same record for the first four.

| Gap | In this run |
| --- | --- |
| A daily job that got a receipt and later exits 4 passes, unless a sampled `receipt` saw it | All 18 filers' jobs that timed out with a receipt counted. A bank's job does not say that it has one, so for those there are only the samples |
| "No honest bank is convicted" looks only for that word in the jobs' messages | No result marked an honest bank as anything but counted or absent. At the end, nodes accused only the liar |
| After 25 s the recorder runs `cutoff`, which could hide a night that does not seal by itself | It did so for one night, which had sealed by itself 7 s earlier |
| Failures of `schedule set`, `schedule review` and the approvals are not judged | None failed at an honest bank |
| It bounds the banks that are left out by t, as the manual does, and not by the number that really are faulty | Six honest books were left out. Each was begun less than 28 s before its cut-off |
| It compares the order of results only at the end, and trusts the product's `verify` for signatures | Not checked further |
| It calls a night that no bank approved a breach, although that is by design | There was none |

### The run

It ran once, with the new seed 1511, and took 550 s. Other tests held the machine's load at 40 times its cores at the start, and at 3 times at the end. One consortium switched from 0.5.0 and replaced a bank. The other replaced a bank and rotated a key. This time the clients ran `tidewater-outsider` throughout.

| In two consortia of twelve nights | Count |
| --- | --- |
| Nights with an exact result | 24 of 24 |
| Books counted | 225, of which 57 were corrections |
| Kills of one node, and of more than t at once | 20 and 9 |
| Pauses, cut links and slow or hanging disks | 10, 20 and 9 |
| Empty and old disks | 10 and 9, and every restore ended |
| Periods in which a liar told its lie | 18 |
| Planted faults that the checker noticed | 14 of 14 |

Results came 1 to 23 s after the cut-off, but for one that took 53 s. That night got its quorum of books late, and then met an empty disk, a kill of more than t nodes and a pause. Of 736 requests for a receipt, 20 had no answer within 5 s, which the checker allows because it pauses nodes.

### A second reading of `LostDeposit`

This is the vote with which [a holder takes its word back](deposits.md#safety). The reader did not build it or run its tests.

- **It is safe.** The vote removes only its author's name, and only before the deposit is secure. A holder without the tables has not caught up, so it is among the t if a quorum forms before its vote is ordered. Over t of that quorum are then honest and have the tables.
- **It keeps nobody from catching up for ever.** The wait ends with the member's own vote, which needs no other holder. If the deposit becomes secure first, an honest holder has it. A closed ledger takes no vote, but the change of roster does not wait for the member, and the next ledger takes it. A liar that gives and withdraws its word is only one more peer to ask.
- **The changed test is as strict, but three unchanged checks had become weaker.** They asked a holder on an empty disk whether it was current, and such a member now never is. So nothing showed any more that a deposit stays secure through two changes of roster. They now ask a member that is no holder.
