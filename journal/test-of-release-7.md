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
